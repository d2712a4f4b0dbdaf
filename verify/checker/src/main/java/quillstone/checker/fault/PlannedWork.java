package quillstone.checker.fault;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import quillstone.checker.fault.Status.StuckException;
import quillstone.checker.history.Event;
import quillstone.checker.load.Endpoint;

/** What an operator does on purpose, with the commands that the manual gives for it. */
record PlannedWork(LocalCluster cluster, Status status, Strikes strikes) {
  private static final String REPLACE_AFTER = "placement.replace_controller_after_seconds";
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
    status.awaitHealthy();
    for (String node : rack) {
      List<String> copied = wholeShardsCopiedBy(node);
      if (!copied.isEmpty()) {
        throw new StuckException(node + " copied more than it had missed: " + copied);
      }
    }
  }

  private List<String> wholeShardsCopiedBy(String node) {
    return new Endpoint(cluster.node(node).http())
        .send(new Endpoint.Call("GET", "/metrics", ""), Event.PATIENCE)
        .body()
        .lines()
        .filter(line -> line.matches("quillstone_replica_imported_shards_total [1-9].*"))
        .toList();
  }

  /** Nothing leads it but {@code may-stop} and each node's own probe. */
  void rollOntoEmptyDisks(List<String> nodes, Disks disks)
      throws IOException, InterruptedException, StuckException {
    for (String node : nodes) {
      cluster.operate("may-stop", "--wait-seconds", "240", node);
      strikes.announcePlanned(List.of(node));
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

  void changeControllers() throws IOException, InterruptedException, StuckException {
    List<String> founders = cluster.names(LocalCluster.Node::isController);
    List<String> spares = spares(3);
    strikes.announcePlanned(List.of());
    choose(Stream.concat(founders.stream(), spares.stream()).limit(5).toList());
    choose(spares);
    strikes.holdUntilServed(List.of());
    choose(founders);
  }

  void loseToASpare(String lost) throws IOException, InterruptedException, StuckException {
    List<String> founders = cluster.names(LocalCluster.Node::isController);
    String spare = spares(cluster.names(PlannedWork::isSpare).size() + 1).getLast();
    set(REPLACE_AFTER, "3");
    strikes.kill(List.of(lost));
    Status.awaitEndOf(
        () ->
            stateOf(spare).equals("voter") && !stateOf(lost).equals("leaving")
                ? Optional.empty()
                : Optional.of(spare + " does not vote"));
    set(REPLACE_AFTER, "null");
    cluster.start(List.of(lost));
    status.awaitHealthy();
    strikes.announcePlanned(List.of());
    choose(founders);
  }

  /** Each has a rack of its own, so that no other fault takes it for a data node. */
  private List<String> spares(int count) throws IOException, InterruptedException, StuckException {
    while (cluster.names(PlannedWork::isSpare).size() < count) {
      cluster.operate("cluster", "add-node", "--spare", "--rack", "spare" + cluster.all().size());
      String added = cluster.all().getLast();
      Status.awaitEndOf(
          () ->
              stateOf(added).isEmpty() ? Optional.of(added + " has not joined") : Optional.empty());
    }
    return cluster.names(PlannedWork::isSpare).subList(0, count);
  }

  private static boolean isSpare(LocalCluster.Node node) {
    return node.roles().equals(List.of("controller"));
  }

  private String stateOf(String controller) {
    return status
        .getFromAny("/_cluster/controllers")
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("name").asText().equals(controller))
        .map(node -> node.path("state").asText())
        .findAny()
        .orElse("");
  }

  private void choose(List<String> controllers) throws IOException, InterruptedException {
    cluster.operate(
        Stream.concat(Stream.of("controllers", "set"), controllers.stream())
            .toArray(String[]::new));
  }

  private void set(String name, String value) throws InterruptedException, StuckException {
    String body = "{\"persistent\":{\"%s\":%s}}".formatted(name, value);
    status.awaitAccepted(new Endpoint.Call("PUT", "/_cluster/settings", body));
  }
}
