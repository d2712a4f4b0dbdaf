package quillstone.index.format;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;

/**
 * Walks over the terms of several sources in order. A merge has few sources, and most terms differ
 * in their first bytes, so a pass over one number for each beats a heap.
 */
final class TermQueue {
  private static final long ENDED = Long.MAX_VALUE;
  private static final int HEAD_BYTES = Long.BYTES - 1;
  private static final int LENGTH_BITS = 4;

  private final @Nullable FieldIndex[] fields;
  private final TermCursor[] cursors;

  /** For each source, its term's first bytes, and then how many it has, up to one more. */
  private final long[] heads;

  private final int[] holders;
  private int holderCount;

  TermQueue(@Nullable FieldIndex[] fields) {
    this.fields = fields;
    cursors = new TermCursor[fields.length];
    heads = new long[fields.length];
    holders = new int[fields.length + 1];
    Arrays.fill(heads, ENDED);
    for (int source = 0; source < fields.length; source++) {
      FieldIndex field = fields[source];
      if (field != null) {
        cursors[source] = field.sortedTerms();
        holders[holderCount++] = source;
      }
    }
  }

  /** Moves to the next term, and tells how many sources have it, or 0 at the end. */
  int next() {
    for (int i = 0; i < holderCount; i++) {
      int source = holders[i];
      var _ = WrittenField.trim(fields[source]);
      heads[source] = cursors[source].next() ? headOf(cursors[source].term()) : ENDED;
    }
    long least = ENDED;
    for (long head : heads) {
      least += (head - least) & ((head - least) >> 63);
    }
    int count = 0;
    for (int source = 0; source < heads.length && least != ENDED; source++) {
      holders[count] = source;
      count += (int) ((heads[source] - least - 1) >>> 63);
    }
    holderCount =
        count > 1 && (least & ((1 << LENGTH_BITS) - 1)) > HEAD_BYTES ? keepLeast(count) : count;
    return holderCount;
  }

  BytesRef term() {
    return cursors[holders[0]].term();
  }

  /** One of the sources that have the term. */
  int holder(int index) {
    return holders[index];
  }

  Postings postings(int source) {
    return cursors[source].postings();
  }

  private int keepLeast(int count) {
    int kept = 1;
    for (int i = 1; i < count; i++) {
      int order = cursors[holders[i]].term().compareTo(term());
      if (order <= 0) {
        kept = order < 0 ? 0 : kept;
        holders[kept++] = holders[i];
      }
    }
    return kept;
  }

  private static long headOf(BytesRef term) {
    long bytes = Long.reverseBytes(new HashedTerm(term).head()) >>> Byte.SIZE;
    return bytes << LENGTH_BITS | Math.min(term.length, HEAD_BYTES + 1);
  }
}
