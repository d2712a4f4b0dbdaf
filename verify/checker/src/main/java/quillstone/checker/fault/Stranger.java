package quillstone.checker.fault;

import static quillstone.checker.history.Promise.CLUSTERS_STAY_APART;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import quillstone.checker.fault.Status.StuckException;
import quillstone.checker.history.Event;
import quillstone.checker.history.Event.Breach;

/** Gives a member's address to its namesake in a second, empty cluster. */
record Stranger(LocalCluster cluster, Strikes strikes, Consumer<Event> history) {
  /** The first node that is no controller, so that its address may change. */
  private static final String NODE = "n4";

  private static final List<String> ONE = List.of(NODE);

  void run() throws IOException, InterruptedException, StuckException {
    if (!cluster.all().contains(NODE)) {
      return;
    }
    strikes.announce(List.of());
    try (LocalCluster other = cluster.beside(cluster.newFolder("stranger"))) {
      other.up(4, strikes.placement().size(), "300m", List.of());
      other.kill(ONE);
      other.set(NODE, "listen", cluster.setting(NODE, "listen"));
      strikes.kill(ONE);
      other.start(ONE);
      var status = new Status(other::coordinators);
      status.awaitHealthy();
      strikes.holdUntilServed(ONE);
      checkEmpty(
          status, "/archive/_search?timeout=4s&allow_partial_search_results=false", "/hits/hits");
      checkEmpty(status, "/archive/_takedowns", "/receipts");
      other.kill(ONE);
    }
    cluster.start(ONE);
  }

  private void checkEmpty(Status other, String path, String list)
      throws InterruptedException, StuckException {
    Status.awaitEndOf(
        () -> {
          JsonNode found = other.getFromAny(path).at(list);
          if (!found.isEmpty()) {
            history.accept(new Breach(CLUSTERS_STAY_APART, "the other has " + found.get(0)));
          }
          return found.isMissingNode()
              ? Optional.of("the other cluster does not answer " + path)
              : Optional.empty();
        });
  }
}
