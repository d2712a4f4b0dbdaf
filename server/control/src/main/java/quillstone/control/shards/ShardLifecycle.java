package quillstone.control.shards;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;

/**
 * What the coming and going of collections does to the groups. Each edit takes the next revision.
 */
public final class ShardLifecycle {
  private ShardLifecycle() {}

  /** Seats new shards. */
  public static ShardLedger add(ShardLedger ledger, List<Copyset> copysets) {
    long view = ledger.groups().revision() + 1;
    var added = new ArrayList<Group>();
    for (Group group : ShardLedger.initial(copysets).groups().list()) {
      // With its node's boot number, a seat that has come to serve merges with the node's others.
      added.add(
          group
              .inView(view)
              .withSeats(
                  seat ->
                      new Seat(
                          seat.node(), ledger.logOf(seat.node()).boot(), seat.status(), null)));
    }
    return ledger.with(ledger.groups().with(view, added));
  }

  /** Moves every group that has any of the shards to a new view. */
  public static ShardLedger renew(ShardLedger ledger, ShardSet shards) {
    long view = ledger.groups().revision() + 1;
    return ledger.with(
        new Groups(
            view,
            ledger.groups().list().stream()
                .map(group -> group.shards().intersects(shards) ? group.inView(view) : group)
                .toList()));
  }

  /** Unseats the shards for good. Their nodes are former holders until they have purged them. */
  public static ShardLedger drop(ShardLedger ledger, ShardSet shards) {
    FormerHolders former = ledger.formerHolders().after(ledger.groups().holders(shards), Map.of());
    ShardLedger renewed = renew(ledger, shards);
    return renewed.with(without(renewed.groups(), shards)).with(former);
  }

  /** The groups, less these shards. */
  public static Groups without(Groups groups, ShardSet shards) {
    var kept = new ArrayList<Group>();
    for (Group group : groups.list()) {
      ShardSet rest = group.shards().minus(shards);
      if (!rest.isEmpty()) {
        kept.add(rest.equals(group.shards()) ? group : group.about(rest));
      }
    }
    return new Groups(groups.revision(), kept);
  }
}
