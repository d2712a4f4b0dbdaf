package quillstone.records.lineage;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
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
 * Settles between takedowns of one id that overlapped in different members of a lineage, so that
 * each member has decided on a receipt of its own. The earliest replaces the others.
 *
 * <p>None of those was acknowledged, since an answer waits until all members have the same. And a
 * member's receipt only ever gives way to an earlier one, so one that all have is final. Receipts
 * from before the members were joined may have been acknowledged apart, and are left alone.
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
    var writes = new LinkedHashMap<CollectionEntry, Write>();
    if (!members.stream().allMatch(member -> isRecent(held, member))) {
      return writes;
    }
    List<Change> all =
        members.stream().map(member -> requireNonNull(held.get(member.id()))).toList();
    if (all.stream().allMatch(each -> Arrays.equals(each.body(), all.getFirst().body()))) {
      return writes;
    }
    Change first = all.stream().min(EARLIEST_FIRST).orElseThrow();
    Receipt stands = Receipt.parse(first.body());
    for (int i = 0; i < members.size(); i++) {
      Change own = all.get(i);
      if (!Receipt.parse(own.body()).equals(stands)) {
        var rival = new Condition.Stands(own.version().writeId());
        writes.put(members.get(i), stands.takedown(own.key().id()).onCondition(rival));
      }
    }
    return writes;
  }

  private static boolean isRecent(Map<Integer, Change> held, CollectionEntry member) {
    Change takedown = held.get(member.id());
    return takedown != null
        && Receipt.isOpen(takedown.version())
        && takedown.version().begunBy() >= member.revision();
  }
}
