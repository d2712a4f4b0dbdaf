package quillstone.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.shards.Seat;
import quillstone.control.state.ControllerSet;
import quillstone.control.state.Hold;
import quillstone.control.status.ClusterStatus.NodeStatus;
import quillstone.control.status.Fitness;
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
  private final Map<NodeId, Fitness> fitness = new TreeMap<>();
  private final List<NodeStatus> onLeave = new ArrayList<>();
  private final List<NodeStatus> all;

  StopRule(Member asker, List<NodeStatus> nodes, List<Hold> holds) {
    this.asker = asker;
    all = nodes;
    for (NodeStatus node : nodes) {
      Member member = node.member();
      fitness.put(member.id(), node.fitness());
      if (member.id().equals(asker.id())) {
        continue;
      }
      if (holds.stream().anyMatch(hold -> hold.is(Hold.Kind.LEAVE, member.id().name()))) {
        onLeave.add(node);
      } else if (node.alive() && !node.unready()) {
        staying.put(member.id(), node);
      }
    }
  }

  /** Why it may not stop yet, if that is so. */
  Optional<String> objectionAmong(Groups groups, ControllerSet controllers) {
    return ofRacks(groups, controllers)
        .or(() -> ofControllers(controllers))
        .or(() -> ofShards(groups))
        .or(this::ofCoordinators);
  }

  /** A node that was drained and has stopped for good is never back, and is not missed. */
  private Optional<String> ofRacks(Groups groups, ControllerSet controllers) {
    Predicate<NodeId> isNeeded =
        node ->
            controllers.involved().contains(node)
                || groups.list().stream().anyMatch(group -> group.concerns(node));
    return onLeave.stream()
        .filter(other -> !other.draining() || isNeeded.test(other.member().id()))
        .map(NodeStatus::member)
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
    long voting =
        controllers.stream()
            .flatMap(node -> Stream.ofNullable(staying.get(node)))
            .filter(node -> node.fitness().letsVote(node.member()))
            .count();
    int needed = controllers.size() / 2 + 1;
    return !controllers.contains(asker.id()) || voting >= needed
        ? Optional.empty()
        : Optional.of(
            "%d other controllers must vote meanwhile, and %d would".formatted(needed, voting));
  }

  private Optional<String> ofShards(Groups groups) {
    return groups.list().stream()
        .filter(group -> group.seatOf(asker.id()) != null || group.isIncoming(asker.id()))
        .flatMap(group -> ofGroup(group).stream())
        .findFirst();
  }

  /** A move that is under way may end at any time, so the rule must hold on both sides of it. */
  private Optional<String> ofGroup(Group group) {
    List<NodeId> sound =
        group.seats().stream().filter(seat -> isSound(seat, group)).map(Seat::node).toList();
    if (group.seatOf(asker.id()) != null && !takeWrites(sound, group)) {
      return Optional.of(
          "shards %s would not keep two replicas that serve, have every write and can store more, of %s"
              .formatted(group.shards(), group.members()));
    }
    Group.Move move = group.move();
    if (move == null) {
      return Optional.empty();
    }
    var after = new ArrayList<>(sound);
    after.remove(move.from());
    if (staying.containsKey(move.to())) {
      after.add(move.to());
    }
    return takeWrites(after, group)
        ? Optional.empty()
        : Optional.of(
            "shards %s would not keep two replicas once they have moved from %s to %s"
                .formatted(group.shards(), move.from(), move.to()));
  }

  /** A group whose disks refuse puts already loses nothing more by that, and may need the stop. */
  private boolean takeWrites(List<NodeId> replicas, Group group) {
    Predicate<NodeId> hasRoom = node -> !fitnessOf(node).diskFull();
    boolean takesPuts = group.members().stream().filter(hasRoom).count() >= Group.MAJORITY;
    return Fitness.haveWorkingPair(
        takesPuts ? replicas.stream().filter(hasRoom).toList() : replicas, this::fitnessOf);
  }

  private Fitness fitnessOf(NodeId node) {
    return fitness.getOrDefault(node, Fitness.SOUND);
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
