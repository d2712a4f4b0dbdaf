package quillstone.checker.fault;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import quillstone.checker.fault.Status.StuckException;
import quillstone.checker.load.Endpoint;

/** What an operator does on purpose, with the commands that the manual gives for it. */
record PlannedWork(LocalCluster cluster, Status status, Strikes strikes) {
  private static final String REPAIR_AFTER = "placement.repair_after_seconds";

  /** The rack is away for several times as long as a node may be. */
  void keepAway(List<String> rack) throws IOException, InterruptedException, StuckException {
    Map<Integer, Set<String>> before = status.placement();
    set(REPAIR_AFTER, "2");
    strikes.kill(rack);
    Thread.sleep(5000);
    strikes.holdUntilServed(rack);
    set(REPAIR_AFTER, "null");
    Map<Integer, Set<String>> after = cluster.statusWithout(rack).placement();
    cluster.start(rack);
    if (!after.equals(before)) {
      throw new StuckException("replicas left an absent rack: " + before + " became " + after);
    }
  }

  /** Nothing leads it but {@code may-stop} and each node's own probe. */
  void rollOntoEmptyDisks(List<String> nodes, Disks disks)
      throws IOException, InterruptedException, StuckException {
    for (String node : nodes) {
      cluster.operate("may-stop", "--wait-seconds", "240", node);
      strikes.announce(List.of(node));
      cluster.stop(node);
      disks.empty(node);
      cluster.start(List.of(node));
      Status own = cluster.statusWithout(cluster.others(node));
      Status.awaitEndOf(
          () ->
              own.getFromAny("/").isMissingNode()
                  ? Optional.of(node + " is not ready")
                  : Optional.empty());
    }
  }

  private void set(String name, String value) throws InterruptedException, StuckException {
    String body = "{\"persistent\":{\"%s\":%s}}".formatted(name, value);
    status.awaitAccepted(new Endpoint.Call("PUT", "/_cluster/settings", body));
  }
}
