package quillstone.replication.replica;

import java.util.LinkedHashMap;
import java.util.Map;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.model.cluster.ShardSet;
import quillstone.replication.message.Scope;

/**
 * The copies that go on although their view has ended. A change or the deletion of any collection
 * renews the view of all that share its nodes, perhaps more often than a copy takes.
 *
 * <p>Such a copy brings only documents and cursors, which hold in any view. It proves nothing: the
 * duty of the present view begins once it has ended, and has little left to take.
 */
final class CarriedCopies {
  private final Map<Scope, Long> presentViews = new LinkedHashMap<>();

  /** Whether the later group has these shards, on the same processes in the same roles. */
  static boolean isOnlyRenewed(ShardSet shards, Group earlier, Group later) {
    return later.view() > earlier.view()
        && later.shards().containsAll(shards)
        && seating(shards, earlier).equals(seating(shards, later));
  }

  private static Group seating(ShardSet shards, Group group) {
    return new Group(
        shards,
        0,
        group.seats().stream().map(s -> new Seat(s.node(), s.boot(), s.status(), null)).toList(),
        group.move(),
        group.leaving(),
        group.overridden(),
        group.leftOut(),
        group.epoch(),
        group.versionedEpoch(),
        0);
  }

  void carry(Scope begun, long presentView) {
    presentViews.put(begun, presentView);
  }

  void clear() {
    presentViews.clear();
  }

  boolean has(Scope begun) {
    return presentViews.containsKey(begun);
  }

  boolean concern(ShardSet shards) {
    return presentViews.keySet().stream().anyMatch(begun -> begun.shards().intersects(shards));
  }

  /** The scope in which to ask peers now, for a part of any copy. */
  Scope present(Scope part) {
    for (var each : presentViews.entrySet()) {
      Scope begun = each.getKey();
      if (begun.view() == part.view() && begun.shards().containsAll(part.shards())) {
        return new Scope(each.getValue(), part.shards());
      }
    }
    return part;
  }
}
