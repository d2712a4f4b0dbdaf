package quillstone.control.shards;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import quillstone.control.shards.Seat.Status;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;

/**
 * Seats the shards where the data nodes last knew them to be, after an accepted loss.
 *
 * <p>The marks are lost, so any holder may have writes that the others lack: each is left out until
 * the members have taken all that it has. A seat that is made here has no boot number, so its
 * node's next start shows whether its copy is whole.
 */
public final class AdoptedGroups {
  private AdoptedGroups() {}

  /**
   * The ledger with these placements.
   *
   * @param lostRevision the latest view that the data nodes knew
   * @param unopened the shards that have never taken a client's write
   * @param dataNodes any of them may have had any shard
   * @param replaced those of them that have replaced a data folder which is not yet wiped
   * @param folders where they have last run, as far as that was kept
   */
  public static ShardLedger seat(
      ShardLedger ledger,
      List<Placement> placements,
      long lostRevision,
      ShardSet unopened,
      List<NodeId> dataNodes,
      List<NodeId> replaced,
      Map<NodeId, Long> folders) {
    long view = Math.max(ledger.groups().revision() + 1, ViewFloors.beyond(lostRevision));
    var groups = new ArrayList<Group>();
    for (Placement placement : placements) {
      ShardSet rest = placement.shards();
      for (Group known : ledger.groups().list()) {
        if (known.shards().intersects(rest) && isStillAt(known, placement)) {
          groups.add(known.about(rest).withLeftOut(placement.involved()).inView(view));
          rest = rest.minus(known.shards());
        }
      }
      groups.add(rebuilt(placement, rest.minus(unopened), Status.RESTARTED, view));
      groups.add(rebuilt(placement, rest.intersect(unopened), Status.NEW, view));
    }
    groups.removeIf(group -> group.shards().isEmpty());
    ShardLedger seated = ledger.with(new Groups(view, groups));
    for (NodeId node : dataNodes) {
      seated = seated.with(node, seated.logOf(node).adopted(folders.getOrDefault(node, 0L)));
    }
    FormerHolders former =
        seated.formerHolders().assumingTheWorst(seated.logs().keySet(), seated.groups());
    for (NodeId node : replaced) {
      former = former.afterReplacing(node, seated.groups());
    }
    return seated.with(former);
  }

  /**
   * Adds the shards of these placements that the ledger lacks, to a cluster that serves already.
   *
   * @param firstView a node that has started since has replayed its log without these shards, so it
   *     copies them from the others
   */
  public static ShardLedger seatLate(
      ShardLedger ledger,
      List<Placement> placements,
      long lostRevision,
      ShardSet unopened,
      long firstView) {
    long view = Math.max(ledger.groups().revision() + 1, ViewFloors.beyond(lostRevision));
    ShardSet known = ShardSet.unionOf(ledger.groups().list(), Group::shards);
    Predicate<NodeId> started = node -> ledger.hasStartedSince(node, firstView);
    var added = new ArrayList<Group>();
    for (Placement placement : placements) {
      ShardSet lacking = placement.shards().minus(known);
      added.add(rebuilt(placement, lacking.minus(unopened), Status.RESTARTED, view));
      added.add(rebuilt(placement, lacking.intersect(unopened), Status.NEW, view));
    }
    added.removeIf(group -> group.shards().isEmpty());
    added.replaceAll(
        group ->
            group
                .inEpochs(view, view, view)
                .withLeftOut(group.leftOut().stream().filter(started.negate()).toList())
                .withSeats(
                    seat ->
                        started.test(seat.node())
                            ? seat.booted(ledger.logOf(seat.node()).boot(), /* intact= */ false)
                            : seat));
    return ledger.with(ledger.groups().with(view, added));
  }

  /**
   * Notes what some nodes that have yet to start may hold, by placements that the ledger missed.
   *
   * @param added the shards that it has only now come to know
   */
  public static ShardLedger noteLateHolders(
      ShardLedger ledger,
      List<Placement> placements,
      List<NodeId> absent,
      List<NodeId> replaced,
      Map<NodeId, Long> folders,
      ShardSet added) {
    ShardSet all = ShardSet.unionOf(ledger.groups().list(), Group::shards);
    ShardLedger after = ledger;
    for (NodeId node : absent) {
      boolean stranger = !ledger.logs().containsKey(node);
      ShardSet placed =
          ShardSet.unionOf(
              placements, it -> it.involved().contains(node) ? it.shards() : ShardSet.EMPTY);
      ShardSet held = ledger.groups().holders(placed).getOrDefault(node, ShardSet.EMPTY);
      ShardSet unheld = placed.intersect(all).minus(held).minus(ledger.groups().leftOutAt(node));
      if (!unheld.isEmpty()) {
        after = after.with(after.groups().leavingOut(node, unheld));
      }
      ShardSet suspect = stranger ? all : added.union(unheld);
      FormerHolders former =
          after.formerHolders().after(Map.of(node, suspect), after.groups().holders(suspect));
      if (stranger) {
        after = after.with(node, after.logOf(node).adopted(folders.getOrDefault(node, 0L)));
        former = replaced.contains(node) ? former.afterReplacing(node, after.groups()) : former;
      }
      after = after.with(former);
    }
    return after;
  }

  /** A seat that was new may have served since, and an empty disk must not pass for it. */
  private static boolean isStillAt(Group known, Placement placement) {
    return known.members().equals(placement.members())
        && !known.moving()
        && known.seats().stream().noneMatch(seat -> seat.status() == Status.NEW);
  }

  private static Group rebuilt(Placement placement, ShardSet shards, Status status, long view) {
    List<Seat> seats =
        placement.members().stream().map(node -> new Seat(node, 0, status, null)).toList();
    return new Group(shards, view, seats, null, null, false, placement.involved());
  }
}
