package quillstone.records.lineage;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.Receipt;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionEntry;

/**
 * Settles between the receipts that different members of a lineage have stored for one id.
 *
 * <p>The <em>term</em> of an open receipt is the view of the last change of members before it
 * began. Its rivals are those of the same term, in the members of that time. One of an earlier
 * term, or one that has ever said erased, may have been acknowledged apart, and is left alone, as
 * are its copies. A rival gives way to the earliest of those, or if there is none, to the earliest
 * rival. It was not acknowledged, since an answer waits until nothing is left to replace. A later
 * join changes none of this, so coordinators that have and have not heard of it decide alike.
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
      List<CollectionEntry> members, Map<Integer, Change> held) {
    if (!members.stream().allMatch(member -> held.containsKey(member.id()))
        || areAlike(List.copyOf(held.values()))) {
      return Map.of();
    }
    var terms = new TreeSet<>(members.stream().map(CollectionEntry::memberSince).toList());
    for (long term : terms) {
      Map<CollectionEntry, Write> writes = ofTerm(term, terms.higher(term), members, held);
      if (!writes.isEmpty()) {
        return writes; // A later term may have copies of the receipts that these replace.
      }
    }
    return Map.of();
  }

  /** The next term is null for the present one. */
  private static Map<CollectionEntry, Write> ofTerm(
      long term, @Nullable Long next, List<CollectionEntry> members, Map<Integer, Change> held) {
    var recent = new LinkedHashMap<CollectionEntry, Change>();
    var older = new ArrayList<Change>();
    for (CollectionEntry member : members) {
      if (member.memberSince() > term) {
        continue;
      }
      Change own = requireNonNull(held.get(member.id()));
      boolean open = own.version().external() == 0;
      if (!open && next != null) {
        return Map.of(); // It may have been of a later term.
      }
      if (!open || own.version().begunBy() < term) {
        older.add(own);
      } else if (next == null || own.version().begunBy() < next) {
        recent.put(member, own);
      }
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
