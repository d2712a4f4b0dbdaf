package quillstone.scatter.load;

import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;
import quillstone.testkit.world.Delay;

/** What may befall a wide cluster at its peak, beside slow shards. */
enum PeakFault {
  NONE,
  PAUSES,
  RACK,
  LAG,
  /** One node in a hundred has a stalled disk, and one is cut off. */
  DISKS_AND_CUTS,
  /** Two replicas of one copyset are killed. */
  SURVIVOR,
  /** Two replicas of one copyset are paused for a second. */
  BURST,
  /** Each second, two replicas of another copyset are paused for 300 ms. */
  EPISODES,
  /** A slow disk keeps one replica behind, and another of its copyset is paused for 400 ms. */
  SLOW_DISK,
  /** Two racks are cut off from each other, and each one's writes keep the other marked. */
  CUT_RACKS,
  /** Hosts take nearly half of the time of two replicas of a copyset, and the third is paused. */
  STARVED_PAIR,
  /** A rack returns after a second, twenty times slower. */
  COLD_RACK;

  void inflict(ModelCluster cluster, Clients clients, long forNanos) {
    List<NodeId> pair = cluster.map.copysets().getFirst().nodes().subList(0, 2);
    switch (this) {
      case NONE -> {}
      case PAUSES -> Scenario.PAUSES.inflict(cluster, clients, 0, forNanos);
      case RACK -> Scenario.RACK.inflict(cluster, clients, 0, forNanos);
      case LAG -> Scenario.LAG.inflict(cluster, clients, 0, forNanos);
      case DISKS_AND_CUTS -> stallAndCut(cluster);
      case SURVIVOR -> pair.forEach(node -> cluster.world.machine(node).kill());
      case BURST -> pair.forEach(node -> cluster.world.machine(node).pauseFor(SECONDS));
      case EPISODES -> {
        for (int second = 0; second * SECONDS < forNanos; second++) {
          var copysets = cluster.map.copysets();
          for (NodeId node : copysets.get(second % copysets.size()).nodes().subList(0, 2)) {
            cluster.world.after(
                second * SECONDS, () -> cluster.world.machine(node).pauseFor(3 * SECONDS / 10));
          }
        }
      }
      case SLOW_DISK -> {
        cluster.controllers.mark(pair.subList(0, 1), cluster.map);
        cluster.dataNodes.get(pair.getFirst()).setLagging(true);
        cluster.world.after(
            SECONDS / 10, () -> cluster.world.machine(pair.getLast()).pauseFor(400 * MILLIS));
      }
      case CUT_RACKS ->
          cut(cluster, cluster.rackOf(pair.getFirst()), cluster.rackOf(pair.getLast()));
      case STARVED_PAIR -> {
        pair.forEach(node -> Hosts.starve(cluster.world, node));
        NodeId third = cluster.map.copysets().getFirst().nodes().getLast();
        cluster.world.after(SECONDS / 5, () -> cluster.world.machine(third).pauseFor(700 * MILLIS));
      }
      case COLD_RACK -> {
        for (NodeId id : cluster.firstRack()) {
          ModelNode node = cluster.dataNodes.get(id);
          if (node != null) {
            cluster.world.machine(id).pauseFor(SECONDS);
            node.setSlowness(20);
          }
        }
      }
    }
  }

  private static void cut(ModelCluster cluster, List<NodeId> one, List<NodeId> other) {
    var _ = cluster.world.fabric().drop(e -> one.contains(e.from()) && other.contains(e.to()));
    var _ = cluster.world.fabric().drop(e -> other.contains(e.from()) && one.contains(e.to()));
    List<NodeId> marked =
        Stream.concat(one.stream(), other.stream()).filter(cluster.dataNodes::containsKey).toList();
    cluster.controllers.mark(marked, cluster.map);
    List<ShardSet> copysets = cluster.map.copysets().stream().map(Copyset::shards).toList();
    Delay proof = Delay.between(8 * MILLIS, 25 * MILLIS);
    marked.forEach(node -> cluster.dataNodes.get(node).proveByPeers(copysets, proof));
  }

  private static void stallAndCut(ModelCluster cluster) {
    int each = Math.ceilDiv(cluster.dataNodes.size(), 100);
    List<NodeId> apart = sharingNoCopyset(cluster);
    Slowdown.of(_ -> apart.subList(0, each), 1, 3_000).accept(cluster);
    List<NodeId> cut = apart.subList(each, 2 * each);
    var _ = cluster.world.fabric().drop(e -> cut.contains(e.from()) || cut.contains(e.to()));
  }

  private static List<NodeId> sharingNoCopyset(ModelCluster cluster) {
    var chosen = new ArrayList<NodeId>();
    for (NodeId node : cluster.dataNodes.keySet()) {
      if (cluster.map.copysets().stream()
          .filter(copyset -> copyset.nodes().contains(node))
          .allMatch(copyset -> Collections.disjoint(copyset.nodes(), chosen))) {
        chosen.add(node);
      }
    }
    return chosen;
  }
}
