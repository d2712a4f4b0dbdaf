package quillstone.records.lineage;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quillstone.api.document.Receipt;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionEntry;

/**
 * Settles between the receipts that different members of a lineage have stored for one id.
 *
 * <p>A receipt from before the members last changed may have been acknowledged apart, and is left
 * alone, as are its copies. So is one that says erased. Any other gives way to the earliest of
 * those, or if there is none, to the earliest of all. It was not acknowledged, since an answer
 * waits until nothing is left to replace.
 */
final class RivalReceipts {
  private static final Comparator<Change> EARLIEST_FIRST =
      Comparator.<Change, Instant>comparing(held -> Receipt.parse(held.body()).time())
          .thenComparing(Change::body, Arrays::compare);

  private RivalReceipts() {}

  /**
   * The write that each member needs, if any.
   *
   * @param held the id's takedown in each member, by the member's id
   */
  static Map<CollectionEntry, Write> replacements(
      List<CollectionEntry> members, Map<Integer, Change> held, MemberChanges changes) {
    List<Integer> ids = MemberChanges.idsOf(members);
    var recent = new LinkedHashMap<CollectionEntry, Change>();
    var older = new ArrayList<Change>();
    for (CollectionEntry member : members) {
      Change own = held.get(member.id());
      if (own == null) {
        return Map.of();
      }
      if (Receipt.isOpen(own.version()) && own.version().begunBy() >= changes.since(member, ids)) {
        recent.put(member, own);
      } else {
        older.add(own);
      }
    }
    if (recent.isEmpty() || areAlike(List.copyOf(held.values()))) {
      return Map.of();
    }
    List<Receipt> standing =
        (older.isEmpty()
                ? recent.values().stream().sorted(EARLIEST_FIRST).limit(1)
                : older.stream().sorted(EARLIEST_FIRST))
            .map(each -> Receipt.parse(each.body()).withErased(null))
            .toList();
    var writes = new LinkedHashMap<CollectionEntry, Write>();
    recent.forEach(
        (member, own) -> {
          if (!standing.contains(Receipt.parse(own.body()))) {
            var rival = new Condition.Stands(own.version().writeId());
            writes.put(member, standing.getFirst().takedown(own.key().id()).onCondition(rival));
          }
        });
    return writes;
  }

  private static boolean areAlike(List<Change> all) {
    return all.stream().allMatch(each -> Arrays.equals(each.body(), all.getFirst().body()));
  }
}
