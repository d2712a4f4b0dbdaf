package quillstone.control.shards;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
