package quillstone.search.table;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.Counter;
import quillstone.index.analysis.TokenList;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Positions;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;

/** A written field's rows, recovered from its postings and positions. Owned by one thread. */
final class InvertedField implements SegmentRows.Words {
  /** An occurrence is a term's number and a position. */
  static final int OCCURRENCE_INTS = 2;

  private final IntMemory scratch;
  private final Counter termBytes = Counter.newCounter();
  private final BytesRefArray terms = new BytesRefArray(termBytes);
  private final BytesRefBuilder text = new BytesRefBuilder();

  // Where each document's occurrences lie, and in the end its row.
  private final int[] starts;
  private final int[] ends;

  private int[] buffer = new int[0];

  InvertedField(FieldIndex field, boolean isText, int docs, IntMemory scratch, Runnable poll) {
    this.scratch = scratch;
    ends = new int[docs];
    for (int doc = 0; doc < docs; doc++) {
      ends[doc] = scratch.allocate((long) OCCURRENCE_INTS * Math.max(0, field.length(doc)));
    }
    starts = ends.clone();
    int[] holders = new int[docs + Long.SIZE];
    for (TermCursor cursor = field.sortedTerms(); cursor.next(); ) {
      poll.run();
      TableHeap.requireRoomFor(termBytes.get() + (long) Integer.BYTES * terms.size());
      scatter(terms.append(cursor.term()), cursor.postings(), isText, holders);
    }
    for (int doc = 0; doc < docs; doc++) {
      int[] row = sortOccurrences(doc);
      scratch.write(starts[doc], row, row.length);
      ends[doc] = starts[doc] + row.length;
    }
  }

  /** With the handle that each term will get. */
  long heapBytes() {
    return termBytes.get() + Integer.BYTES * (2L * ends.length + buffer.length + terms.size());
  }

  @Override
  public int termCount() {
    return terms.size();
  }

  @Override
  public BytesRef text(int term) {
    return terms.get(text, term);
  }

  @Override
  public int[] row(int doc) {
    int[] row = new int[ends[doc] - starts[doc]];
    scratch.read(starts[doc], row, row.length);
    return row;
  }

  private int[] sortOccurrences(int doc) {
    int length = (ends[doc] - starts[doc]) / OCCURRENCE_INTS;
    buffer = ArrayUtil.growNoCopy(buffer, OCCURRENCE_INTS * length);
    scratch.read(starts[doc], buffer, OCCURRENCE_INTS * length);
    int[] row = new int[length];
    Arrays.fill(row, -1);
    for (int i = 0; i < length; i++) {
      int position = buffer[2 * i + 1];
      if (position < 0 || position >= length || row[position] >= 0) {
        return rowWithGaps(length);
      }
      row[position] = buffer[2 * i];
    }
    return row;
  }

  private int[] rowWithGaps(int length) {
    long[] sorted = new long[length];
    Arrays.setAll(sorted, i -> ((long) buffer[2 * i + 1] << Integer.SIZE) | buffer[2 * i]);
    Arrays.sort(sorted);
    int count = 0;
    int next = 0;
    for (long occurrence : sorted) {
      int position = (int) (occurrence >> Integer.SIZE);
      if (position != next) {
        buffer[count++] = TokenList.entryOf(position - next);
      }
      buffer[count++] = (int) occurrence;
      next = position + 1;
    }
    return Arrays.copyOf(buffer, count);
  }

  private void scatter(int term, Postings postings, boolean isText, int[] holders) {
    postings.readDocs(holders);
    Positions positions = isText ? postings.positions() : null;
    for (int rank = 0; rank < postings.size(); rank++) {
      int count = positions == null ? 1 : positions.seek(rank);
      if (count + IntMemory.LINE_INTS > buffer.length) {
        buffer = ArrayUtil.growNoCopy(buffer, count + IntMemory.LINE_INTS);
      }
      if (positions != null) {
        positions.read(count, buffer, 0);
      }
      int at = ends[holders[rank]];
      for (int i = 0; i < count; i++, at += OCCURRENCE_INTS) {
        scratch.set(at, term);
        scratch.set(at + 1, buffer[i]);
      }
      ends[holders[rank]] = at;
    }
  }
}
