package quillstone.scatter.load;

import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import quillstone.model.cluster.NodeId;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.World;

/** The standard faults, and the share of queries that must be complete in time under each. */
enum Scenario {
  NONE(10, 0.9999),
  SLOW_SHARDS(10, 0.998),
  PAUSES(20, 0.999),
  RACK(20, 0.995),
  RACK_AND_PAUSES(20, 0.98),
  LAG(30, 0.999),
  /** Three times goodput is offered, and 80% of goodput must be served. */
  OVERLOAD(30, 0.8 / 3),
  HUGE_QUERIES(10, 0.999);

  private static final Delay PAUSE = Delay.between(50 * MILLIS, SECONDS);
  private static final double MEAN_GAP_NANOS = 99 * 525.0 * MILLIS;

  final int seconds;
  final double mustBeGood;

  Scenario(int seconds, double mustBeGood) {
    this.seconds = seconds;
    this.mustBeGood = mustBeGood;
  }

  /** Starts the faults, and schedules their end if they have one. */
  void inflict(ModelCluster cluster, Clients clients, double rate, long forNanos) {
    switch (this) {
      case NONE -> {}
      case SLOW_SHARDS -> cluster.dataNodes.values().forEach(node -> node.setSlowShare(0.01));
      case PAUSES -> pauseNowAndThen(cluster, List.of());
      case RACK -> stopRack(cluster, forNanos / 2);
      case RACK_AND_PAUSES -> {
        stopRack(cluster, forNanos / 2);
        pauseNowAndThen(cluster, cluster.firstRack());
      }
      case LAG -> lagRack(cluster, forNanos);
      case OVERLOAD -> {
        clients.setRate(rate / Trial.LOAD * 3);
        cluster.world.after(forNanos, () -> clients.setRate(rate));
      }
      case HUGE_QUERIES -> clients.setHugeShare(0.01);
    }
  }

  /** Once it wakes, the rack takes a second to catch up. */
  private static void stopRack(ModelCluster cluster, long forNanos) {
    cluster.firstRack().forEach(node -> cluster.world.machine(node).pauseFor(forNanos));
    cluster.world.after(forNanos - 1, () -> lagRack(cluster, SECONDS));
  }

  private static void lagRack(ModelCluster cluster, long forNanos) {
    for (NodeId id : cluster.firstRack()) {
      ModelNode node = cluster.dataNodes.get(id);
      if (node != null) {
        node.setLagging(true);
        cluster.world.after(forNanos, () -> node.setLagging(false));
      }
    }
  }

  private static void pauseNowAndThen(ModelCluster cluster, List<NodeId> spared) {
    cluster.map.members().stream()
        .filter(member -> !spared.contains(member.id()))
        .forEach(member -> pauseLater(cluster.world, member.id()));
  }

  private static void pauseLater(World world, NodeId node) {
    world.after(
        (long) (world.random().nextExponential() * MEAN_GAP_NANOS),
        () -> {
          long nanos = PAUSE.nanos(world.random());
          world.machine(node).pauseFor(nanos);
          world.after(nanos, () -> pauseLater(world, node));
        });
  }
}
