package quillstone.postings.recent;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.MSBRadixSorter;
import quillstone.postings.row.TermDictionary;

/** Sorts terms by their bytes. Each term's first bytes move with it, which spares cache misses. */
final class TermSorter extends MSBRadixSorter {
  private static final int BITS_PER_BYTE = 9;
  private static final int PREFIX_BYTES = Long.SIZE / BITS_PER_BYTE;

  private final int[] terms;
  private final TermDictionary dictionary;
  private final BytesRef view = new BytesRef();

  /** Each byte plus one, or 0 past the term's end. */
  private final long[] prefixes;

  private TermSorter(int[] terms, TermDictionary dictionary) {
    super(Integer.MAX_VALUE);
    this.terms = terms;
    this.dictionary = dictionary;
    prefixes = new long[terms.length];
    for (int i = 0; i < terms.length; i++) {
      for (int k = 0; k < PREFIX_BYTES; k++) {
        prefixes[i] |= (storedByte(i, k) + 1L) << (k * BITS_PER_BYTE);
      }
    }
  }

  static void sort(int[] terms, TermDictionary dictionary) {
    new TermSorter(terms, dictionary).sort(0, terms.length);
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
    dictionary.textOf(terms[i], view);
    return k < view.length ? Byte.toUnsignedInt(view.bytes[view.offset + k]) : -1;
  }
}
