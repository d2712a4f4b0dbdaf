package quillstone.checker.fault;

import static java.util.function.Predicate.not;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import quillstone.checker.fault.Status.StuckException;
import quillstone.checker.history.Event;
import quillstone.checker.history.Event.Phase;

/**
 * The steps that one fault is made of. Each tells the history whom it strikes.
 *
 * @param placement the nodes of each shard, or nothing if replicas may be moving
 */
record Strikes(
    String phase,
    LocalCluster cluster,
    Map<Integer, Set<String>> placement,
    Random random,
    Consumer<Event> history) {
  static final Map<String, ?> LAG = Map.of("kind", "lag");

  Strikes whileReplicasMove() {
    return new Strikes(phase, cluster, Map.of(), random, history);
  }

  Map<String, ?> cut(String node, String direction) {
    return Map.of("kind", "cut", "peers", cluster.others(node), "direction", direction);
  }

  /** Leaves the node lagging, and returns once it has missed many writes. */
  void makeStale(String node) throws IOException, InterruptedException {
    announce(List.of(node));
    cluster.inject(node, LAG);
    Thread.sleep(2000);
  }

  void inject(List<String> nodes, Map<String, ?> fault)
      throws IOException, InterruptedException, StuckException {
    List<String> struck = nodes.equals(cluster.all()) ? List.of() : nodes;
    announce(struck);
    for (String node : nodes) {
      cluster.inject(node, fault);
    }
    holdUntilServed(struck);
    cluster.clearFaults(nodes);
  }

  void pause(List<String> nodes) throws IOException, InterruptedException, StuckException {
    announce(nodes);
    cluster.signal("STOP", nodes);
    holdDown(nodes);
    cluster.signal("CONT", nodes);
  }

  void restart(List<String> nodes) throws IOException, InterruptedException, StuckException {
    kill(nodes);
    holdDown(nodes);
    cluster.start(nodes);
  }

  void restartInTwoSteps(List<String> first, List<String> later)
      throws IOException, InterruptedException {
    kill(cluster.names(node -> first.contains(node.name()) || later.contains(node.name())));
    cluster.start(first);
    announce(later);
    Thread.sleep(12_000);
    cluster.start(later);
  }

  void kill(List<String> nodes) throws IOException, InterruptedException {
    announce(nodes);
    cluster.kill(nodes);
  }

  /** Waits, and tells the judge which shards lack a majority for that time. */
  private void holdDown(List<String> down) throws InterruptedException, StuckException {
    List<Integer> withoutMajority = withoutMajority(down);
    if (withoutMajority.isEmpty()) {
      holdUntilServed(down);
      return;
    }
    Thread.sleep(200); // A signal takes a moment to reach every thread.
    announce(down, withoutMajority);
    hold();
    announce(down);
  }

  private List<Integer> withoutMajority(List<String> struck) {
    return placement.entrySet().stream()
        .filter(shard -> shard.getValue().stream().filter(not(struck::contains)).count() < 2)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** If the fault spares every majority, it lasts until the others have served all shards. */
  void holdUntilServed(List<String> struck) throws InterruptedException, StuckException {
    hold();
    if (!placement.isEmpty() && withoutMajority(struck).isEmpty() && sparesControllers(struck)) {
      Status others = cluster.statusWithout(struck);
      others.awaitCompleteSearch();
      others.awaitAcknowledgedWrites(placement.size());
    }
  }

  boolean sparesControllers(List<String> struck) {
    return struck.stream().filter(name -> cluster.node(name).isController()).count() < 2;
  }

  void hold() throws InterruptedException {
    Thread.sleep(3000 + random.nextInt(3000));
  }

  void announce(List<String> struck) {
    announce(struck, List.of());
  }

  /** From here on every other node must answer each search in full, and fail no write. */
  void announcePlanned(List<String> stopping) {
    history.accept(new Phase(phase, System.currentTimeMillis(), urlsOf(stopping), List.of(), true));
  }

  private void announce(List<String> struck, List<Integer> withoutMajority) {
    history.accept(new Phase(phase, System.currentTimeMillis(), urlsOf(struck), withoutMajority));
  }

  private List<String> urlsOf(List<String> nodes) {
    return nodes.stream().map(name -> cluster.node(name).http()).toList();
  }
}
