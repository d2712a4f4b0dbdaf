package quillstone.checker.fault;

import static quillstone.checker.history.Promise.COMMANDS_APPLY_ONCE;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quillstone.checker.fault.Status.StuckException;
import quillstone.checker.history.Event;
import quillstone.checker.history.Event.Breach;
import quillstone.checker.load.Endpoint.Call;

/** A paused controller wakes with an operator's command in its socket that was later undone. */
record OldCommands(LocalCluster cluster, Strikes strikes, Consumer<Event> history) {
  private static final String PATH = "/_cluster/settings";

  /** A command that takes over 100 ms is sent to every controller. An election takes longer. */
  private static final int HICCUP_MILLIS = 200;

  void run(String leader) throws IOException, InterruptedException, StuckException {
    List<String> follower =
        cluster.names(node -> node.isController() && !node.name().equals(leader)).subList(0, 1);
    Status others = cluster.statusWithout(List.of(leader, follower.getFirst()));
    strikes.announce(follower);
    cluster.signal("STOP", follower);
    cluster.signal("STOP", List.of(leader));
    // The load names a timeout in every search, so this changes none of its answers.
    var first = CompletableFuture.supplyAsync(() -> others.askAny(setTimeout("\"251ms\"")));
    Thread.sleep(HICCUP_MILLIS);
    cluster.signal("CONT", List.of(leader));
    // Without a 200 the command may take effect later.
    boolean acknowledged = !first.join().isMissingNode();
    others.awaitAccepted(setTimeout("null"));
    cluster.signal("CONT", follower);
    strikes.holdUntilServed(List.of());
    String settings = others.getFromAny(PATH).toString();
    if (acknowledged && settings.contains("251")) {
      history.accept(new Breach(COMMANDS_APPLY_ONCE, "a setting that was reset is " + settings));
    }
    others.awaitAccepted(setTimeout("null"));
  }

  private static Call setTimeout(String value) {
    return new Call(
        "PUT", PATH, "{\"persistent\":{\"search.default_search_timeout\":%s}}".formatted(value));
  }
}
