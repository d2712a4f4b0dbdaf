package quillstone.control.placement;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import quillstone.control.shards.Group;
import quillstone.control.state.Hold;
import quillstone.control.state.Ledger;
import quillstone.control.state.Ledger.Enrolment;
import quillstone.model.cluster.NodeId;

/**
 * Which nodes are waited for, however long they are silent: those that are held, and those of an
 * <em>absent rack</em>. That is one where most holders of replicas are silent, and at least two,
 * while fewer than three other racks are left. To rebuild it there would put two replicas of every
 * shard in one rack, and move them all back later.
 */
final class Absentees {
  private final Ledger ledger;
  private final ToLongFunction<NodeId> silentNanos;
  private final PlacementSettings settings;
  private final Set<NodeId> ofAbsentRacks = new TreeSet<>();

  Absentees(
      Ledger ledger,
      ToLongFunction<NodeId> silentNanos,
      Predicate<NodeId> isAlive,
      PlacementSettings settings) {
    this.ledger = ledger;
    this.silentNanos = silentNanos;
    this.settings = settings;
    var seated = new HashSet<NodeId>();
    ledger.groups().list().forEach(group -> seated.addAll(group.members()));
    var racks = new TreeMap<String, List<NodeId>>();
    for (Enrolment each : ledger.roster().values()) {
      NodeId node = each.member().id();
      if (each.takesReplicas() && (seated.contains(node) || isAlive.test(node))) {
        racks.computeIfAbsent(each.member().rack(), _ -> new ArrayList<>()).add(node);
      }
    }
    int present = 0;
    for (List<NodeId> rack : racks.values()) {
      List<NodeId> silent = rack.stream().filter(isAlive.negate()).toList();
      if (silent.size() * 2 <= rack.size()) {
        present++;
      } else if (silent.size() > 1) {
        ofAbsentRacks.addAll(silent);
      }
    }
    if (present == 0 || present >= Group.REPLICAS) {
      ofAbsentRacks.clear();
    }
  }

  boolean isHeld(NodeId node) {
    Enrolment enrolment = ledger.roster().get(node);
    return enrolment != null
        && ledger.holds().stream().anyMatch(hold -> hold.covers(enrolment.member()));
  }

  boolean holdsAllMoves() {
    return ledger.holds().stream().anyMatch(hold -> hold.kind() == Hold.Kind.MOVES);
  }

  /** Whether it has been silent for the time after which nodes are rebuilt. */
  boolean isOverdue(NodeId node) {
    return silentNanos.applyAsLong(node) >= settings.repairAfterNanos();
  }

  boolean isLost(NodeId node) {
    return isOverdue(node) && !isHeld(node) && !waitsWithItsRack(node);
  }

  /** Those that only their rack's absence keeps from being rebuilt, in order of name. */
  List<NodeId> awaitedWithTheirRacks() {
    return ofAbsentRacks.stream()
        .filter(node -> isOverdue(node) && !isHeld(node) && waitsWithItsRack(node))
        .toList();
  }

  private boolean waitsWithItsRack(NodeId node) {
    return ofAbsentRacks.contains(node)
        && silentNanos.applyAsLong(node) < settings.repairRacksAfterNanos();
  }
}
