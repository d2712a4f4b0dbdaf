package quillstone.records.lineage;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.Receipt;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionEntry.Phase;

/**
 * What the deleted members of a lineage mean for its closed receipts. Once they are dropped, nobody
 * can ask whether they still had the text. So a receipt that does not {@linkplain ClearedShards
 * speak for them} takes in what theirs say, or is reopened if they have not erased.
 *
 * @param members all of the lineage's
 * @param known see {@link ClearedShards#knownIn}
 */
record DepartingMembers(List<CollectionEntry> members, ShardSet known) {
  /** Whether an heir's receipts may come from another than the one member that is leaving. */
  boolean mayConcernReceipts() {
    return members.stream().anyMatch(DepartingMembers::mayTakeText)
        && members.stream().filter(each -> each.phase() != Phase.OPENING).count() > 1;
  }

  /** Those of an heir's takedowns that say erased, though not of all the deleted members. */
  List<Change> inDoubt(List<Change> takedowns) {
    ShardSet leaving =
        ShardSet.unionOf(members, each -> mayTakeText(each) ? each.shards() : ShardSet.EMPTY);
    return takedowns.stream()
        .filter(each -> each.version().hasClosedReceipt())
        .filter(each -> !ClearedShards.of(each).containsAll(leaving))
        .toList();
  }

  /**
   * The write that the heir needs for one id, or null.
   *
   * @param held what each member has of it, by the member's id
   */
  @Nullable Write amendmentOf(CollectionEntry heir, Map<Integer, Change> held) {
    Change own = requireNonNull(held.get(heir.id()));
    if (inDoubt(List.of(own)).isEmpty()) {
      return null;
    }
    ShardSet cleared = ShardSet.EMPTY;
    var times = new ArrayList<Instant>();
    for (CollectionEntry member : members) {
      Change theirs = requireNonNull(held.get(member.id()));
      if (theirs.version().hasClosedReceipt()) {
        cleared = cleared.union(ClearedShards.stillKnown(theirs, member, known));
        times.add(requireNonNull(Receipt.parse(theirs.body()).erased()));
      } else if (member.isKeeper()) {
        cleared = cleared.union(member.shards());
      }
    }
    for (CollectionEntry member : members) {
      if (mayTakeText(member) && !cleared.containsAll(member.shards())) {
        return ClearedShards.reopening(own);
      }
    }
    Receipt latest = Receipt.parse(own.body()).withErased(Collections.max(times));
    return ClearedShards.replacing(own, latest, cleared);
  }

  private static boolean mayTakeText(CollectionEntry member) {
    return member.isClosing() && !member.isKeeper();
  }
}
