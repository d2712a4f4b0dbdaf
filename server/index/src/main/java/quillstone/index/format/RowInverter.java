package quillstone.index.format;

import org.apache.lucene.util.BytesRef;
import quillstone.index.analysis.TermList;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.DocumentRows;
import quillstone.index.segment.InvertedRows;

/**
 * The terms of a flush. It inverts the buffer's rows in the new order of documents and terms, so
 * nothing is sorted or sought afterwards, and all is read from front to back.
 */
final class RowInverter implements TermSource {
  private static final int TOUCHED_TERMS = 32;

  private final TermList terms;
  private final int[] sorted;
  private final long[] occurrences;
  private final int[] starts;
  private final BytesRef text = new BytesRef();
  private final int[] docs;
  private final int[] frequencies;
  private int place = -1;
  private int size;
  private int nextOccurrence;

  /** The rows are those of the order's one segment. */
  RowInverter(DocOrder order, DocumentRows rows) {
    terms = rows.terms().list();
    sorted = terms.sorted();
    var inverted =
        InvertedRows.of(order.size(), doc -> rows.rows().apply(order.oldDoc(doc)), sorted);
    occurrences = inverted.occurrences();
    starts = inverted.starts();
    docs = new int[order.size()];
    frequencies = new int[order.size()];
  }

  @Override
  public boolean next() {
    do {
      if (++place == sorted.length) {
        return false;
      }
      if (place % TOUCHED_TERMS == 0) {
        touchAhead();
      }
    } while (starts[place] == starts[place + 1]);
    nextOccurrence = starts[place];
    findPostings(nextOccurrence, starts[place + 1]);
    return true;
  }

  @Override
  public BytesRef term() {
    return terms.textOf(sorted[place], text);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int[] docs() {
    return docs;
  }

  @Override
  public int[] frequencies() {
    return frequencies;
  }

  @Override
  public void readGaps(int postings, int count, int[] into) {
    long last = -1;
    for (int i = 0; i < count; i++) {
      long occurrence = occurrences[nextOccurrence + i];
      int isFirst = (int) ((last >> Integer.SIZE) - (occurrence >> Integer.SIZE)) >> 31;
      into[i] = (int) occurrence - ((int) last | isFirst);
      last = occurrence;
    }
    nextOccurrence += count;
  }

  /** It has no branch on whether an occurrence is its document's first. */
  private void findPostings(int from, int to) {
    int last = -1;
    int lastDoc = -1;
    int frequency = 0;
    for (int i = from; i < to; i++) {
      int doc = (int) (occurrences[i] >>> Integer.SIZE);
      int isFirst = (lastDoc - doc) >> 31;
      last -= isFirst;
      frequency = (frequency & ~isFirst) + 1;
      docs[last] = doc;
      frequencies[last] = frequency;
      lastDoc = doc;
    }
    size = last + 1;
  }

  /** Terms in order lie all over the heap. In a loop so short, the cache misses overlap. */
  private void touchAhead() {
    int loaded = 0;
    for (int i = place; i < Math.min(sorted.length, place + TOUCHED_TERMS); i++) {
      loaded += terms.touch(sorted[i]);
    }
    Prefetcher.keep(loaded);
  }
}
