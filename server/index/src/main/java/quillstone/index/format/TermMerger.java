package quillstone.index.format;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Postings;

/** The terms of several segments. */
final class TermMerger implements TermSource {
  private static final int DOC_SHIFT = 40;
  private static final int SOURCE_SHIFT = 24;

  /** For a term in more than one document of so many, ranks in a bitmap beat a sort. */
  private static final int BITMAP_SORT_FROM = 512;

  private final DocOrder order;
  private final TermQueue terms;
  private int holders;

  // By source.
  private final Postings[] postings;
  private final PositionWindow[] windows;
  private final boolean[] inOrder;
  private final KeptRange[] ranges;

  // By source, the ranks of the term's postings in that range.
  private final int[] fromRanks;
  private final int[] toRanks;

  /** For each posting: the new document, the source, and the rank there. */
  private long[] keys;

  private long[] spareKeys;

  // For each 64 new documents, a bit for each that has the term, and how many before them do.
  private final long[] present;
  private final int[] presentBefore;

  private final int[] docs;
  private final int[] frequencies;
  private int size;
  private int nextPosting;

  /** It leaves out the sources whose fields are null. */
  TermMerger(DocOrder order, @Nullable FieldIndex[] fields) {
    this.order = order;
    terms = new TermQueue(fields);
    postings = new Postings[fields.length];
    windows = new PositionWindow[fields.length];
    inOrder = new boolean[fields.length];
    ranges = new KeptRange[fields.length];
    fromRanks = new int[fields.length];
    toRanks = new int[fields.length];
    int kept = 0;
    int largest = 0;
    for (int source = 0; source < fields.length; source++) {
      inOrder[source] = order.keepsOrderOf(source);
      windows[source] = new PositionWindow(inOrder[source]);
      ranges[source] = KeptRange.of(order.newDocs(source));
      if (fields[source] != null) {
        kept += order.keptOf(source);
        largest = Math.max(largest, order.segments().get(source).size());
      }
    }
    keys = new long[kept + 1];
    spareKeys = new long[kept + 1];
    present = new long[Math.ceilDiv(order.size(), Long.SIZE)];
    presentBefore = new int[present.length];
    docs = new int[Math.max(kept, largest)];
    frequencies = new int[kept];
  }

  @Override
  public boolean next() {
    for (size = 0; size == 0; ) {
      holders = terms.next();
      if (holders == 0) {
        return false;
      }
      for (int i = 0; i < holders; i++) {
        int source = terms.holder(i);
        Postings list = terms.postings(source);
        postings[source] = list;
        list.readDocs(docs);
        fromRanks[source] = ranges[source].startIn(docs, list.size());
        toRanks[source] = ranges[source].endIn(docs, list.size());
        gather(source, fromRanks[source], toRanks[source]);
      }
    }
    if (holders > 1 || !inOrder[terms.holder(0)]) {
      sortKeys();
    }
    nextPosting = 0;
    return true;
  }

  @Override
  public BytesRef term() {
    return terms.term();
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int[] docs() {
    for (int i = 0; i < size; i++) {
      docs[i] = docOf(keys[i]);
    }
    return docs;
  }

  @Override
  public int[] frequencies() {
    for (int i = 0; i < holders; i++) {
      int source = terms.holder(i);
      if (fromRanks[source] < toRanks[source]) {
        windows[source].open(postings[source], fromRanks[source], toRanks[source]);
      }
    }
    for (int i = 0; i < size; i++) {
      frequencies[i] = windows[sourceOf(keys[i])].frequency(rankOf(keys[i]));
    }
    return frequencies;
  }

  @Override
  public void readGaps(int wanted, int count, int[] into) {
    for (int i = nextPosting, at = 0; i < nextPosting + wanted; i++) {
      PositionWindow window = windows[sourceOf(keys[i])];
      var _ = window.cover(rankOf(keys[i]));
      at = window.copy(rankOf(keys[i]), 1, into, at);
    }
    nextPosting += wanted;
  }

  private static int docOf(long key) {
    return (int) (key >>> DOC_SHIFT);
  }

  private static int sourceOf(long key) {
    return (char) (key >>> SOURCE_SHIFT);
  }

  private static int rankOf(long key) {
    return (int) key & ((1 << SOURCE_SHIFT) - 1);
  }

  /** Adds the keys of some old documents, with no branch on which are dropped. */
  private void gather(int source, int from, int to) {
    int[] newDocs = order.newDocs(source);
    int end = size;
    for (int rank = from; rank < to; rank++) {
      docs[rank] = newDocs[docs[rank]];
    }
    for (int rank = from; rank < to; rank++) {
      keys[end] = (long) docs[rank] << DOC_SHIFT | (long) source << SOURCE_SHIFT | rank;
      end += ~docs[rank] >>> 31;
    }
    size = end;
  }

  private void sortKeys() {
    if (size <= order.size() / BITMAP_SORT_FROM) {
      Arrays.sort(keys, 0, size);
    } else {
      sortByRanks();
    }
  }

  private void sortByRanks() {
    long[] unsorted = keys;
    long[] sorted = spareKeys;
    for (int i = 0; i < size; i++) {
      present[docOf(unsorted[i]) >> 6] |= 1L << docOf(unsorted[i]);
    }
    for (int word = 0, before = 0; word < present.length; word++) {
      presentBefore[word] = before;
      before += Long.bitCount(present[word]);
    }
    for (int i = 0; i < size; i++) {
      int doc = docOf(unsorted[i]);
      sorted[presentBefore[doc >> 6] + Long.bitCount(present[doc >> 6] << ~doc) - 1] = unsorted[i];
    }
    Arrays.fill(present, 0);
    keys = sorted;
    spareKeys = unsorted;
  }
}
