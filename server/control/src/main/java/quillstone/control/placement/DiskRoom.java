package quillstone.control.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import quillstone.control.shards.Group;
import quillstone.control.status.Vitals;
import quillstone.model.cluster.NodeId;

/**
 * How many more replicas each node's disk takes, once the moves under way have arrived. A replica
 * counts as the average of those on its group's nodes, since a move takes each collection's in
 * proportion.
 */
final class DiskRoom {
  private final Function<NodeId, Vitals> vitals;
  private final Map<NodeId, Integer> seats = new HashMap<>();
  private final Map<NodeId, Long> promised = new HashMap<>();

  DiskRoom(List<Group> groups, Function<NodeId, Vitals> vitals) {
    this.vitals = vitals;
    groups.forEach(
        group ->
            group
                .members()
                .forEach(node -> seats.merge(node, group.shards().size(), Integer::sum)));
    for (Group group : groups) {
      if (group.move() != null) {
        promise(group, group.move().to(), group.shards().size());
      }
    }
  }

  /** How many of the group's replicas the node has room for. */
  int replicasThatFit(Group group, NodeId node) {
    long left = vitals.apply(node).roomBytes() - promised.getOrDefault(node, 0L);
    long each = bytesPerReplica(group);
    return each == 0 ? Integer.MAX_VALUE : Math.clamp(left / each, 0, Integer.MAX_VALUE);
  }

  void promise(Group group, NodeId node, int replicas) {
    promised.merge(node, replicas * bytesPerReplica(group), Long::sum);
  }

  /** The most that a member says, since another may be empty or have said nothing. */
  long bytesPerReplica(Group group) {
    return group.members().stream()
        .mapToLong(node -> vitals.apply(node).heldBytes() / seats.getOrDefault(node, 1))
        .max()
        .orElse(0);
  }

  int seatsOf(NodeId node) {
    return seats.getOrDefault(node, 0);
  }
}
