package quillstone.index.analysis;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.MSBRadixSorter;

/** Sorts terms by their bytes. Each term's first bytes move with it, which spares cache misses. */
final class TermSorter extends MSBRadixSorter {
  private static final int BITS_PER_BYTE = 9;
  private static final int PREFIX_BYTES = Long.SIZE / BITS_PER_BYTE;

  private final int[] terms;
  private final TermList list;
  private final BytesRef view = new BytesRef();

  /** Each byte plus one, or 0 past the term's end. */
  private final long[] prefixes;

  private TermSorter(int[] terms, TermList list) {
    super(Integer.MAX_VALUE);
    this.terms = terms;
    this.list = list;
    prefixes = new long[terms.length];
    for (int i = 0; i < terms.length; i++) {
      for (int k = 0; k < PREFIX_BYTES; k++) {
        prefixes[i] |= (storedByte(i, k) + 1L) << (k * BITS_PER_BYTE);
      }
    }
  }

  static void sort(int[] terms, TermList list) {
    new TermSorter(terms, list).sort(0, terms.length);
  }

  @Override
  protected int byteAt(int i, int k) {
    return k < PREFIX_BYTES
        ? ((int) (prefixes[i] >>> (k * BITS_PER_BYTE)) & ((1 << BITS_PER_BYTE) - 1)) - 1
        : storedByte(i, k);
  }

  @Override
  protected void swap(int i, int j) {
    int term = terms[i];
    terms[i] = terms[j];
    terms[j] = term;
    long prefix = prefixes[i];
    prefixes[i] = prefixes[j];
    prefixes[j] = prefix;
  }

  private int storedByte(int i, int k) {
    list.textOf(terms[i], view);
    return k < view.length ? Byte.toUnsignedInt(view.bytes[view.offset + k]) : -1;
  }
}
