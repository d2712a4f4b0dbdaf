package quillstone.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.shards.Seat;
import quillstone.control.state.ControllerSet;
import quillstone.control.state.Hold;
import quillstone.control.status.ClusterStatus.NodeStatus;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;

/**
 * Whether a node can stop with no failed write and no partial answer. The nodes that have leave
 * already count as stopped. It is advice, since any other may still crash.
 */
final class StopRule {
  private final Member asker;
  private final Map<NodeId, NodeStatus> staying = new TreeMap<>();
  private final List<Member> onLeave = new ArrayList<>();
  private final List<NodeStatus> all;

  StopRule(Member asker, List<NodeStatus> nodes, List<Hold> holds) {
    this.asker = asker;
    all = nodes;
    for (NodeStatus node : nodes) {
      Member member = node.member();
      if (member.id().equals(asker.id())) {
        continue;
      }
      if (holds.stream().anyMatch(hold -> hold.is(Hold.Kind.LEAVE, member.id().name()))) {
        onLeave.add(member);
      } else if (node.alive() && !node.unready()) {
        staying.put(member.id(), node);
      }
    }
  }

  /** Why it may not stop yet, if that is so. */
  Optional<String> objectionAmong(Groups groups, ControllerSet controllers) {
    return ofRacks()
        .or(() -> ofControllers(controllers))
        .or(() -> ofShards(groups))
        .or(this::ofCoordinators);
  }

  private Optional<String> ofRacks() {
    return onLeave.stream()
        .filter(other -> !other.rack().equals(asker.rack()))
        .findFirst()
        .map(other -> "%s, of another rack, has leave and is not back yet".formatted(other.id()));
  }

  /** A controller that starts must hear from a majority without itself. */
  private Optional<String> ofControllers(ControllerSet set) {
    if (!set.isSettled() && set.involved().contains(asker.id())) {
      return Optional.of("the controllers are changing");
    }
    List<NodeId> controllers = set.voters();
    long voting = controllers.stream().filter(staying::containsKey).count();
    int needed = controllers.size() / 2 + 1;
    return !controllers.contains(asker.id()) || voting >= needed
        ? Optional.empty()
        : Optional.of(
            "%d other controllers must vote meanwhile, and %d would".formatted(needed, voting));
  }

  private Optional<String> ofShards(Groups groups) {
    return groups.list().stream()
        .filter(group -> group.seatOf(asker.id()) != null)
        .filter(
            group ->
                group.seats().stream().filter(seat -> isSound(seat, group)).count()
                    < Group.MAJORITY)
        .findFirst()
        .map(
            group ->
                "shards %s would not keep two replicas that serve and have every write, of %s"
                    .formatted(group.shards(), group.members()));
  }

  private boolean isSound(Seat seat, Group group) {
    NodeStatus node = staying.get(seat.node());
    return node != null
        && seat.serving()
        && seat.mark() == null
        && group.shards().minus(node.replicas().serving()).isEmpty();
  }

  private Optional<String> ofCoordinators() {
    List<NodeId> others =
        all.stream()
            .map(NodeStatus::member)
            .filter(member -> member.has(Role.COORDINATOR) && !member.id().equals(asker.id()))
            .map(Member::id)
            .toList();
    return !asker.has(Role.COORDINATOR)
            || others.isEmpty()
            || others.stream().anyMatch(staying::containsKey)
        ? Optional.empty()
        : Optional.of("no other coordinator would be ready");
  }
}
