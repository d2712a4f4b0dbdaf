package quillstone.index.analysis;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntroSorter;
import quillstone.index.io.BitPacker;
import quillstone.index.segment.HashedTerm;

/**
 * Sorts terms by their bytes. A few bytes of each go above its number, and those longs are sorted,
 * which the processor does by vectors and with no cache miss. Terms that tie go round again.
 */
final class TermSorter extends IntroSorter {
  /** Terms that share so many bytes are compared whole. */
  private static final int MAX_DEPTH = 64;

  private final int[] terms;
  private final TermList list;
  private final long[] keys;
  private final int termBits;
  private final int keyBytes;
  private final BytesRef view = new BytesRef();
  private final BytesRef pivot = new BytesRef();

  private TermSorter(int[] terms, TermList list) {
    this.terms = terms;
    this.list = list;
    keys = new long[terms.length];
    termBits = BitPacker.widthOf(list.size());
    keyBytes = (Long.SIZE - 1 - termBits) / Byte.SIZE;
  }

  static void sort(int[] terms, TermList list) {
    new TermSorter(terms, list).sortFrom(0, 0, terms.length);
  }

  @Override
  protected void setPivot(int i) {
    list.textOf(terms[i], pivot);
  }

  @Override
  protected int comparePivot(int j) {
    return pivot.compareTo(list.textOf(terms[j], view));
  }

  @Override
  protected void swap(int i, int j) {
    int term = terms[i];
    terms[i] = terms[j];
    terms[j] = term;
  }

  /** The terms agree in so many bytes, if those that they lack count as zeros. */
  private void sortFrom(int depth, int from, int to) {
    if (depth >= MAX_DEPTH) {
      sort(from, to);
      return;
    }
    for (int i = from; i < to; i++) {
      keys[i] = keyOf(terms[i], depth);
    }
    Arrays.sort(keys, from, to);
    for (int start = from, end; start < to; start = end) {
      for (end = start; end < to && (keys[end] ^ keys[start]) >>> termBits == 0; end++) {
        terms[end] = (int) (keys[end] & ((1L << termBits) - 1));
      }
      if (end - start > 1) {
        sortFrom(depth + keyBytes, start, end);
      }
    }
  }

  private long keyOf(int term, int depth) {
    list.textOf(term, view);
    int skipped = Math.min(depth, view.length);
    view.offset += skipped;
    view.length -= skipped;
    long bytes = Long.reverseBytes(new HashedTerm(view).head());
    return bytes >>> (Long.SIZE - keyBytes * Byte.SIZE) << termBits | term;
  }
}
