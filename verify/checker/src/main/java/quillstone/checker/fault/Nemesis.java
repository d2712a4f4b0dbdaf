package quillstone.checker.fault;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import quillstone.checker.fault.Status.StuckException;
import quillstone.checker.history.Event;
import quillstone.checker.history.Event.Phase;
import quillstone.checker.load.Workload;
import quillstone.checker.load.Workload.Pressure;

/**
 * Runs faults one after another, with victims drawn from a seed. The cluster must heal after each,
 * which keeps losses of data apart, as the promises require.
 */
public final class Nemesis {
  private static final int MAX_ADDED_NODES = 2;
  private static final List<String> DIRECTIONS = List.of("in", "out", "both");

  private final LocalCluster cluster;
  private final Status status;
  private final Workload workload;
  private final Consumer<Event> history;
  private final Consumer<String> out;
  private final Random random;
  private final Disks disks;
  private final int maxNodes;
  private final List<String> emptied = new ArrayList<>();
  private Map<Integer, Set<String>> placement = Map.of();
  private Strikes strikes;

  private interface Strike {
    void at(List<String> nodes) throws IOException, InterruptedException, StuckException;
  }

  public Nemesis(
      LocalCluster cluster,
      Workload workload,
      Consumer<Event> history,
      Consumer<String> out,
      long seed) {
    this.cluster = cluster;
    this.workload = workload;
    this.history = history;
    this.out = out;
    status = new Status(cluster::coordinators);
    random = new Random(seed);
    disks = new Disks(cluster, random);
    strikes = new Strikes("no fault", cluster, placement, random, history);
    maxNodes = cluster.nodes().size() + MAX_ADDED_NODES;
  }

  /**
   * Goes through the faults in their order, and then in shuffled rounds, until time is up.
   *
   * @param eachFault whether to finish the first round, however long that takes
   */
  public void run(List<Fault> faults, Duration duration, boolean eachFault)
      throws IOException, InterruptedException, StuckException {
    Instant end = Instant.now().plus(duration);
    var round = new ArrayList<>(faults);
    for (int i = 0; Instant.now().isBefore(end) || (eachFault && i < round.size()); i++) {
      if (i > 0 && i % round.size() == 0) {
        Collections.shuffle(round, random);
      }
      history.accept(Phase.of("no fault"));
      awaitSteadyPlacement();
      Fault fault = round.get(i % round.size());
      String phase = fault.name().toLowerCase(Locale.ROOT).replace('_', ' ');
      strikes = new Strikes(phase, cluster, placement, random, history);
      List<String> trio = shuffled(pick(List.copyOf(placement.values())));
      boolean moves = fault == Fault.DRAIN || fault == Fault.REBUILD_LOST_NODE;
      inflict(fault, eachFault && moves ? bySizeOfRack(trio) : trio);
      history.accept(Phase.of("healing"));
      status.awaitHealthy();
      while (!emptied.isEmpty()) {
        cluster.declareWiped(emptied.removeFirst());
      }
    }
  }

  private void awaitSteadyPlacement() throws InterruptedException, StuckException {
    Thread.sleep(1000);
    while (!placement.equals(status.placement())) {
      status.awaitHealthy();
      status.awaitSpread(name -> cluster.node(name).rack());
      placement = status.placement();
      Thread.sleep(3000);
    }
  }

  /** The last is the victim, and one that is alone in its rack is never drained. */
  private List<String> bySizeOfRack(List<String> trio) {
    return trio.stream().sorted(Comparator.comparingInt(name -> rackOf(name).size())).toList();
  }

  private List<String> rackOf(String name) {
    return cluster.names(node -> node.rack().equals(cluster.node(name).rack()));
  }

  private void inflict(Fault fault, List<String> trio)
      throws IOException, InterruptedException, StuckException {
    String c = trio.getLast();
    List<String> two = trio.subList(0, 2);
    List<String> leader = List.of(status.leader().orElse(c));
    List<String> rack = rackOf(c);
    switch (fault) {
      case STALE_LEFT_ALONE -> pauseAroundStale(c, two);
      case STALE_WITHOUT_CONTROLLERS ->
          pauseAroundStale(
              c,
              cluster.names(
                  n ->
                      !n.name().equals(c)
                          && (n.isController() || n.name().equals(two.getFirst()))));
      case ISOLATE -> strikes.inject(List.of(c), strikes.cut(c, "both"));
      case ISOLATE_LEADER -> strikes.inject(leader, strikes.cut(leader.getFirst(), "both"));
      case ONE_WAY_CUT ->
          strikes.inject(List.of(c), strikes.cut(c, random.nextBoolean() ? "in" : "out"));
      case CUT_FROM_CONTROLLERS -> cutFromControllers();
      case STALL_DISK -> strikes.inject(List.of(c), Map.of("kind", "disk_stall", "reads", true));
      case STALL_LEADER -> strikes.inject(leader, Map.of("kind", "disk_stall"));
      case LAG_RACK -> strikes.inject(rack, Strikes.LAG);
      case SLOW_SHARDS ->
          strikes.inject(
              cluster.all(), Map.of("kind", "slow_shards", "share", 0.01, "delay_ms", 1000));
      case PAUSE_NODE -> strikes.pause(List.of(c));
      case PAUSE_LEADER -> strikes.pause(leader);
      case PAUSE_RACK -> strikes.pause(rack);
      case KILL_NODE -> strikes.restart(List.of(c));
      case KILL_LEADER -> strikes.restart(leader);
      case KILL_RACK -> strikes.restart(rack);
      case NO_MAJORITY -> strikes.restart(two);
      case KILL_CLUSTER -> strikes.restart(cluster.all());
      case COLD_START_WITHOUT_ONE -> strikes.restartInTwoSteps(cluster.others(c), List.of(c));
      case STALE_RETURNS_FIRST -> {
        strikes.makeStale(c);
        strikes.restartInTwoSteps(List.of(c), two);
      }
      case OLD_DISK_OUTVOTES -> oldDiskOutvotes(trio.get(0), trio.get(1), c);
      case OLD_DISK -> {
        if (!disks.hasCopy(c)) {
          strikes.announce(List.of(c));
          disks.copy(c);
          strikes.hold();
        }
        strikes.kill(List.of(c));
        disks.restoreCopy(c);
        cluster.start(List.of(c));
      }
      case EMPTY_DISK_TWICE -> {
        returnEmpty(List.of(c));
        Thread.sleep(1500 + random.nextInt(4000));
        strikes.restart(List.of(c));
      }
      case TWO_EMPTY_DISKS -> strikePairAtRest(this::returnEmpty);
      case ONE_REPLICA_LEFT ->
          strikePairAtRest(
              pair -> {
                strikes.kill(pair);
                strikes.hold();
                cluster.statusWithout(pair).awaitCompleteSearch();
                cluster.start(pair);
              });
      case CORRUPT_FILE -> {
        strikes.kill(List.of(c));
        out.accept("  " + disks.corrupt(c));
        cluster.start(List.of(c));
      }
      case BACKUP_AND_RESTORE ->
          new Restore(cluster, strikes, history).run(c, workload::beforeBackup);
      case STRANGER_AT_ADDRESS -> new Stranger(cluster, strikes, history).run();
      case BULK_LOAD -> load(BulkLoad.costly());
      case RANDOM_CUTS -> randomCuts();
      case SHORT_PAUSES -> shortPauses();
      case DRAIN -> drain(c, rack, trio.getFirst());
      case REBUILD_LOST_NODE -> rebuild(c, rack, trio.getFirst());
      case ADD_NODE -> addNode(cluster.node(c).rack(), trio.getFirst());
      case OLD_SEGMENTS -> oldSegments(c, trio.getFirst());
      case DAMAGED_SEGMENTS -> {
        disks.awaitSegments(c);
        strikes.kill(List.of(c));
        disks.corruptSegments(c).forEach(damage -> out.accept("  " + damage));
        cluster.start(List.of(c));
      }
      case EMPTY_LEADER -> returnEmpty(leader);
      case ROLLING_RESTART -> {
        for (String node : trio) {
          strikes.announce(List.of(node));
          cluster.stop(node);
          cluster.start(List.of(node));
          status.awaitHealthy();
        }
      }
      case SURGE -> {
        strikes.makeStale(c);
        workload.overload(Pressure.SURGE);
        cluster.clearFaults(List.of(c));
      }
      case HANG_UPS -> new HangUps(cluster, strikes, history).run(c);
      case OLD_COMMANDS -> new OldCommands(cluster, strikes, history).run(leader.getFirst());
      case FAILED_FSYNCS -> {
        // The usual writes fill no segment, and stop at the first failed fsync of a log.
        load(BulkLoad.fillingSmallSegments());
        failEverywhere("fsync,fdatasync", /* onlyData= */ false);
      }
      case FAILED_READS -> failEverywhere("read,pread64", /* onlyData= */ true);
      case FAILED_WRITES -> failEverywhere("write,writev,pwrite64", /* onlyData= */ true);
      case FAILED_RENAMES -> failEverywhere("/^(rename|unlink)", /* onlyData= */ false);
      case RACK_AWAY -> {
        List<String> largest = rackOf(bySizeOfRack(trio).getLast());
        if (largest.size() > 1) {
          new PlannedWork(cluster, status, strikes).keepAway(largest);
        }
      }
      case ROLLOUT_ONTO_EMPTY_DISKS -> {
        new PlannedWork(cluster, status, strikes).rollOntoEmptyDisks(trio, disks);
        emptied.addAll(trio);
      }
      case CHANGE_CONTROLLERS -> new PlannedWork(cluster, status, strikes).changeControllers();
      case SPARE_TAKES_OVER ->
          new PlannedWork(cluster, status, strikes).loseToASpare(leader.getFirst());
      case COSTLY_SEARCHES -> {
        strikes.announce(List.of());
        workload.overload(Pressure.COSTLY_SEARCHES);
      }
    }
  }

  private void load(BulkLoad load) {
    strikes.announce(List.of());
    out.accept("  " + load.run(cluster.coordinators()));
  }

  private void failEverywhere(String calls, boolean onlyData)
      throws IOException, InterruptedException {
    new DiskErrors(cluster, strikes, out).run(calls, onlyData);
  }

  private void oldSegments(String node, String peer)
      throws IOException, InterruptedException, StuckException {
    strikes.announce(List.of(node, peer));
    for (String name : List.of(node, peer)) {
      while (!disks.hasCopyWithSegments(name)) {
        disks.awaitSegments(name);
        disks.copy(name);
      }
    }
    strikes.announce(List.of());
    disks.awaitNewerStore(node);
    strikes.kill(List.of(node));
    int files = disks.replaceSegments(node, List.of(node, peer));
    out.accept("  gave %s %d old segments".formatted(node, files));
    cluster.start(List.of(node));
  }

  private void drain(String node, List<String> rack, String peer)
      throws IOException, InterruptedException, StuckException {
    if (rack.size() > 1) {
      strikes.announce(List.of());
      cluster.setDraining(peer, node, true);
      Thread.sleep(random.nextInt(2000));
      strikes.whileReplicasMove().restart(List.of(peer));
      status.awaitReplicas(node, held -> held == 0);
      takeBack(node);
    }
  }

  private void rebuild(String node, List<String> rack, String peer)
      throws IOException, InterruptedException, StuckException {
    if (rack.size() > 1) {
      var receipts = new AbsentHolder(status, node, placement, history);
      receipts.note(status.placement());
      strikes.kill(List.of(node));
      receipts.note(status.placement());
      cluster.setDraining(peer, node, true);
      status.awaitReplicas(node, held -> held == 0);
      receipts.takeDown();
      cluster.start(List.of(node));
      receipts.awaitErasure();
      takeBack(node);
    }
  }

  private void takeBack(String node) throws IOException, InterruptedException, StuckException {
    status.awaitHealthy();
    cluster.setDraining(node, node, false);
    placement = Map.of();
    status.awaitReplicas(node, held -> held > 0);
  }

  private void addNode(String rack, String laggard)
      throws IOException, InterruptedException, StuckException {
    if (cluster.nodes().size() < maxNodes) {
      cluster.addNode(rack);
      strikes.whileReplicasMove().inject(List.of(laggard), Strikes.LAG);
      status.awaitReplicas(cluster.all().getLast(), held -> held > 0);
    }
  }

  private void pauseAroundStale(String stale, List<String> paused)
      throws IOException, InterruptedException, StuckException {
    strikes.makeStale(stale);
    strikes.pause(paused);
    cluster.clearFaults(List.of(stale));
  }

  private void oldDiskOutvotes(String a, String b, String c)
      throws IOException, InterruptedException {
    strikes.announce(List.of(b, c));
    disks.copy(b);
    cluster.inject(c, strikes.cut(c, "both"));
    // Often less than the 2 s between reports, so that nobody can tell that the disk is old.
    Thread.sleep(500 + random.nextInt(2500));
    cluster.signal("STOP", List.of(a));
    cluster.kill(List.of(b));
    strikes.announce(List.of(a, b));
    disks.restoreCopy(b);
    cluster.clearFaults(List.of(c));
    cluster.start(List.of(b));
    Thread.sleep(10_000);
    cluster.signal("CONT", List.of(a));
  }

  /** Strikes two replicas of a shard once the third has every write. */
  private void strikePairAtRest(Strike strike)
      throws IOException, InterruptedException, StuckException {
    List<List<String>> pairs =
        placement.values().stream()
            .map(trio -> shuffled(trio).subList(0, 2))
            .filter(strikes::sparesControllers)
            .toList();
    if (pairs.isEmpty()) {
      return;
    }
    workload.setWriting(false);
    Thread.sleep(8000);
    strike.at(pick(pairs));
    workload.setWriting(true);
  }

  private void cutFromControllers() throws IOException, InterruptedException, StuckException {
    List<String> controllers = cluster.names(LocalCluster.Node::isController);
    List<String> others = cluster.names(node -> !node.isController());
    if (!others.isEmpty()) {
      strikes.inject(
          List.of(pick(others)), Map.of("kind", "cut", "peers", controllers, "direction", "both"));
    }
  }

  private void randomCuts() throws IOException, InterruptedException {
    strikes.announce(List.of());
    for (int second = 0; second < 8; second++) {
      for (String node : cluster.all()) {
        List<String> peers = shuffled(cluster.others(node)).subList(0, 1 + random.nextInt(2));
        cluster.inject(node, Map.of("kind", "cut", "peers", peers, "direction", pick(DIRECTIONS)));
      }
      Thread.sleep(1000);
      cluster.clearFaults(cluster.all());
    }
  }

  private void shortPauses() throws IOException, InterruptedException {
    strikes.announce(List.of());
    for (int i = 0; i < 12; i++) {
      List<String> node = List.of(pick(cluster.all()));
      cluster.signal("STOP", node);
      Thread.sleep(50 + random.nextInt(950));
      cluster.signal("CONT", node);
    }
  }

  private void returnEmpty(List<String> nodes) throws IOException, InterruptedException {
    strikes.kill(nodes);
    for (String node : nodes) {
      disks.empty(node);
      emptied.add(node);
    }
    cluster.start(nodes);
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private List<String> shuffled(Collection<String> names) {
    var copy = new ArrayList<>(names);
    Collections.shuffle(copy, random);
    return copy;
  }
}
