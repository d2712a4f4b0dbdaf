package quillstone.checker.fault;

import static quillstone.checker.history.Promise.ABANDONED_NEVER_BEGINS;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import quillstone.checker.fault.Status.StuckException;
import quillstone.checker.history.Event;
import quillstone.checker.history.Event.Breach;
import quillstone.checker.load.Endpoint.Call;

/** Clients give up on a paused coordinator, send their puts to another, and then delete them. */
record HangUps(LocalCluster cluster, Strikes strikes, Consumer<Event> history) {
  private static final Duration PATIENCE = Duration.ofMillis(300);

  /** The larger ones end in the client's own socket, which goes on sending once it is closed. */
  private static final List<Integer> BODY_BYTES = List.of(10, 20_000, 150_000, 300_000);

  void run(String paused) throws IOException, InterruptedException, StuckException {
    Status others = cluster.statusWithout(List.of(paused));
    String prefix = "abandoned-" + System.currentTimeMillis() + "-";
    var ids = new ArrayList<String>();
    strikes.announce(List.of(paused));
    cluster.signal("STOP", List.of(paused));
    Thread.sleep(200); // A signal takes a moment to reach every thread.
    for (int bytes : BODY_BYTES) {
      String source = "{\"body\":\"%s\"}".formatted("late ".repeat(bytes / 5));
      for (boolean inBulk : List.of(false, true)) {
        String id = prefix + ids.size();
        ids.add(id);
        String put = "{\"index\":{\"_id\":\"%s\"}}\n%s\n".formatted(id, source);
        cluster.abandon(
            paused,
            inBulk
                ? new Call("POST", "/archive/_bulk?timeout=1m", put)
                : new Call("PUT", "/archive/_doc/" + id + "?timeout=1m", source),
            PATIENCE);
        others.awaitBulk(put);
        others.awaitBulk("{\"delete\":{\"_id\":\"%s\"}}\n".formatted(id));
      }
    }
    cluster.signal("CONT", List.of(paused));
    strikes.holdUntilServed(List.of());
    for (String id : ids) {
      Status.awaitEndOf(() -> judge(others, id));
    }
  }

  private Optional<String> judge(Status status, String id) {
    JsonNode found =
        status
            .askAny(new Call("POST", "/archive/_mget", "{\"ids\":[\"%s\"]}".formatted(id)))
            .at("/docs/0/found");
    if (found.asBoolean()) {
      history.accept(new Breach(ABANDONED_NEVER_BEGINS, id + " is back after its delete"));
    }
    return found.isBoolean() ? Optional.empty() : Optional.of(id + " cannot be read");
  }
}
