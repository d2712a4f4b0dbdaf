package quillstone.index.format;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Postings;

/**
 * A field of the one source that has most of a new segment's documents, in their new order. Its
 * lists need only be renumbered, which costs half of what merging them would. So a large segment
 * takes in small ones for little more than its erasure costs.
 */
final class CarriedField {
  /** Impacts bound scores under any average length, but less tightly the further off theirs is. */
  private static final double MAX_DRIFT = 0.02;

  final WrittenField field;
  final int source;

  // For each posting that was last taken: its new document, and its old rank.
  final int[] docs;
  final int[] ranks;

  private final DocOrder order;
  private final int[] newDocs;
  private final int[] oldDocs;
  private final KeptRange range;

  private CarriedField(DocOrder order, int source, WrittenField field) {
    this.order = order;
    this.source = source;
    this.field = field;
    newDocs = order.newDocs(source);
    oldDocs = new int[newDocs.length];
    docs = new int[order.size() + 1];
    ranks = new int[order.keptOf(source) + 1];
    range = KeptRange.of(newDocs);
  }

  /**
   * Null if no source can be carried.
   *
   * @param average the new segment's length
   * @param pairedWords how many words it has, or 0 if the field has no pairs
   */
  static @Nullable CarriedField of(
      DocOrder order, @Nullable FieldIndex[] sources, float average, long pairedWords) {
    for (int source = 0; source < sources.length; source++) {
      int kept = order.keptOf(source);
      if (kept > order.size() / 2
          && sources[source] instanceof WrittenField old
          && old.hasPairTables()
          && Math.abs(old.impactScale().averageLength() / average - 1) <= MAX_DRIFT
          && order.keepsOrderOf(source)) {
        double growth = (double) order.size() / order.segments().get(source).size();
        boolean outgrown =
            pairedWords > 0
                && sources.length > 1
                && PairWriter.needsPairs(growth * old.mostPostingsWithoutPairs(), pairedWords);
        return outgrown ? null : new CarriedField(order, source, old);
      }
    }
    return null;
  }

  /** A copy of the new documents' lengths, in which its own have none. */
  int[] ofOthers(int[] lengths) {
    int[] others = new int[order.keptOf(source) == order.size() ? 0 : lengths.length];
    Arrays.setAll(others, doc -> order.source(doc) == source ? 0 : lengths[doc]);
    return others;
  }

  /** Returns how many of a list's postings are kept. In the first loop the cache misses overlap. */
  int take(Postings list) {
    list.readDocs(oldDocs);
    int from = range.startIn(oldDocs, list.size());
    int to = range.endIn(oldDocs, list.size());
    for (int rank = from; rank < to; rank++) {
      oldDocs[rank] = newDocs[oldDocs[rank]];
    }
    int count = 0;
    for (int rank = from; rank < to; rank++) {
      docs[count] = oldDocs[rank];
      ranks[count] = rank;
      count += ~oldDocs[rank] >>> 31;
    }
    return count;
  }
}
