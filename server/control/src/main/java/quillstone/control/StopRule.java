package quillstone.control;

import static java.util.function.Predicate.not;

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
  private final NodeStatus own;
  private final Member asker;
  private final Map<NodeId, NodeStatus> staying = new TreeMap<>();
  private final Map<NodeId, Fitness> fitness = new TreeMap<>();
  private final List<NodeStatus> onLeave = new ArrayList<>();
  private final List<NodeStatus> all;
  private final List<NodeId> strays;

  /**
   * Judges by the leader's status.
   *
   * @param strays the coordinators that are up, but that the leader does not hear
   */
  StopRule(NodeStatus own, List<NodeStatus> nodes, List<Hold> holds, List<NodeId> strays) {
    this.own = own;
    this.strays = strays;
    asker = own.member();
    all = nodes;
    for (NodeStatus node : nodes) {
      Member member = node.member();
      fitness.put(member.id(), node.fitness());
      if (member.id().equals(asker.id())) {
        continue;
      }
      if (hasLeave(member.id(), holds)) {
        onLeave.add(node);
      } else if (node.alive() && !node.unready()) {
        staying.put(member.id(), node);
      }
    }
  }

  static boolean hasLeave(NodeId node, List<Hold> holds) {
    return holds.stream().anyMatch(hold -> hold.is(Hold.Kind.LEAVE, node.name()));
  }

  /** Why it may not stop yet, if that is so. */
  Optional<String> objectionAmong(Groups groups, ControllerSet controllers) {
    return ofRacks(groups, controllers)
        .or(() -> ofControllers(controllers))
        .or(() -> ofShards(groups))
        .or(() -> ofStrays(groups))
        .or(() -> ofCoordinators(groups));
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
    if (!controllers.contains(asker.id())) {
      return Optional.empty();
    }
    List<NodeStatus> voting =
        controllers.stream()
            .flatMap(node -> Stream.ofNullable(staying.get(node)))
            .filter(node -> node.fitness().letsVote(node.member()))
            .toList();
    int needed = controllers.size() / 2 + 1;
    if (voting.size() < needed) {
      return Optional.of(
          "%d other controllers must vote meanwhile, and %d would"
              .formatted(needed, voting.size()));
    }
    Predicate<NodeStatus> couldLead =
        one -> voting.stream().filter(other -> hearEachOther(one, other)).count() >= needed;
    return voting.stream().anyMatch(couldLead)
        ? Optional.empty()
        : Optional.of(
            "the controllers %s could elect no leader, since they do not hear each other"
                .formatted(voting.stream().map(node -> node.member().id()).toList()));
  }

  private static boolean hearEachOther(NodeStatus one, NodeStatus other) {
    return !one.unreached().contains(other.member().id())
        && !other.unreached().contains(one.member().id());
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
    Optional<String> ofNow =
        group.seatOf(asker.id()) == null ? Optional.empty() : ofLinks(sound, group);
    if (move == null || ofNow.isPresent()) {
      return ofNow;
    }
    var after = new ArrayList<>(sound);
    after.remove(move.from());
    if (staying.containsKey(move.to())) {
      after.add(move.to());
    }
    return takeWrites(after, group)
        ? ofLinks(after, group)
        : Optional.of(
            "shards %s would not keep two replicas once they have moved from %s to %s"
                .formatted(group.shards(), move.from(), move.to()));
  }

  /** A coordinator that does not reach the asker anyway loses nothing by its stop. */
  private Optional<String> ofLinks(List<NodeId> replicas, Group group) {
    for (NodeStatus node : staying.values()) {
      List<NodeId> unreached = node.unreached();
      if (node.member().has(Role.COORDINATOR)
          && !unreached.isEmpty()
          && !unreached.contains(asker.id())
          && !takeWrites(replicas.stream().filter(not(unreached::contains)).toList(), group)) {
        return Optional.of(
            "writes through %s to shards %s would fail, since it gets no answer from %s"
                .formatted(node.member().id(), group.shards(), unreached));
      }
    }
    return Optional.empty();
  }

  /** Only the controllers can excuse a replica from a write. */
  private Optional<String> ofStrays(Groups groups) {
    return groups.list().stream().anyMatch(group -> group.concerns(asker.id()))
        ? strays.stream()
            .filter(not(asker.id()::equals))
            .findFirst()
            .map(
                "writes through %s would fail, since it is up but does not reach the controllers"
                    ::formatted)
        : Optional.empty();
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

  private Optional<String> ofCoordinators(Groups groups) {
    List<NodeStatus> others =
        all.stream()
            .filter(node -> node.member().has(Role.COORDINATOR))
            .filter(node -> !node.member().id().equals(asker.id()))
            .toList();
    if (!asker.has(Role.COORDINATOR) || others.isEmpty()) {
      return Optional.empty();
    }
    List<NodeStatus> ready =
        others.stream().filter(node -> staying.containsKey(node.member().id())).toList();
    if (ready.isEmpty()) {
      return Optional.of("no other coordinator would be ready");
    }
    return isCutOff(own, groups) || !ready.stream().allMatch(node -> isCutOff(node, groups))
        ? Optional.empty()
        : Optional.of("no other coordinator reaches two replicas of every shard");
  }

  private static boolean isCutOff(NodeStatus coordinator, Groups groups) {
    return groups.list().stream()
        .anyMatch(
            group ->
                group.members().stream().filter(not(coordinator.unreached()::contains)).count()
                    < Group.MAJORITY);
  }
}
