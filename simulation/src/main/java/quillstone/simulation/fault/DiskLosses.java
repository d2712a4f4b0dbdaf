package quillstone.simulation.fault;

import java.util.LinkedHashSet;
import java.util.Set;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.model.cluster.NodeId;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.cluster.SimNode;

/** Knows which nodes have lost stored data and not yet made up for it. */
final class DiskLosses {
  private final SimCluster cluster;
  private final Set<NodeId> damaged = new LinkedHashSet<>();

  DiskLosses(SimCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns whether the node may lose data now, and if so, takes it that it does. */
  boolean tryDamage(NodeId node) {
    damaged.removeIf(this::isRepaired);
    if (damaged.stream().allMatch(node::equals)) {
      damaged.add(node);
      return true;
    }
    return false;
  }

  private boolean isRepaired(NodeId node) {
    return cluster.groups().stream()
        .allMatch(group -> group.leaving() == null && servesOrHasLeft(node, group));
  }

  private boolean servesOrHasLeft(NodeId id, Group group) {
    Seat seat = group.seatOf(id);
    SimNode node = cluster.node(id);
    return seat == null || (seat.serving() && node != null && node.serves(group.shards()));
  }
}
