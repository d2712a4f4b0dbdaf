package quillstone.control.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand.BeginMove;
import quillstone.model.cluster.NodeId;

/**
 * The placement as it will be once the moves under way have finished, and who is busy with them.
 */
final class PlannedPlacement {
  /** With one move into a node at a time, this is the limit on the rate of repair. */
  private static final int MOVES_PER_NODE = 2;

  private final Map<NodeId, Integer> loads = new HashMap<>();
  private final Map<List<NodeId>, Integer> copysetSizes = new HashMap<>();
  private final Map<NodeId, Integer> moves = new HashMap<>();
  private final Set<NodeId> receivers = new HashSet<>();

  /** A move that waits for an absent node occupies nobody, or it could hold up its own repair. */
  PlannedPlacement(List<Group> groups, NodeQuotas census) {
    for (Group group : groups) {
      add(futureMembers(group), group.shards().size());
      Group.Move move = group.move();
      Group.Handover handover = group.leaving();
      if (move != null) {
        if (census.isAlive(move.to()) && group.seats().stream().anyMatch(census::serves)) {
          occupy(group.members(), move.to());
        }
      } else if (handover != null && census.runsReplicas(handover.successor())) {
        List<NodeId> before = replaced(group.members(), handover.successor(), handover.former());
        if (before.stream().filter(census::isAlive).count() >= Group.MAJORITY) {
          occupy(group.members(), handover.successor());
        }
      }
    }
  }

  static List<NodeId> futureMembers(Group group) {
    Group.Move move = group.move();
    return move == null ? group.members() : replaced(group.members(), move.from(), move.to());
  }

  static List<NodeId> replaced(List<NodeId> members, NodeId from, NodeId to) {
    var after = new ArrayList<>(members);
    after.set(members.indexOf(from), to);
    after.sort(null);
    return after;
  }

  int load(NodeId node) {
    return loads.getOrDefault(node, 0);
  }

  /** How many shards these three nodes share. */
  int copysetSize(List<NodeId> members) {
    return copysetSizes.getOrDefault(members, 0);
  }

  boolean canReceive(NodeId node) {
    return !receivers.contains(node) && canSend(node);
  }

  boolean canSend(NodeId node) {
    return moves.getOrDefault(node, 0) < MOVES_PER_NODE;
  }

  void begin(List<NodeId> members, BeginMove move) {
    add(members, -move.shards().size());
    add(replaced(members, move.from(), move.to()), move.shards().size());
    occupy(members, move.to());
  }

  private void add(List<NodeId> members, int shards) {
    members.forEach(node -> loads.merge(node, shards, Integer::sum));
    copysetSizes.merge(members, shards, Integer::sum);
  }

  private void occupy(List<NodeId> members, NodeId receiver) {
    receivers.add(receiver);
    members.stream().filter(n -> !n.equals(receiver)).forEach(n -> moves.merge(n, 1, Integer::sum));
    moves.merge(receiver, 1, Integer::sum);
  }
}
