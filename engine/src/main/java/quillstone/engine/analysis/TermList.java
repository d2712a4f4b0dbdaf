package quillstone.engine.analysis;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** Terms by number. One thread appends, and others may read a {@link #snapshot} meanwhile. */
public final class TermList {
  /** For each term: its hash, and where its bytes start. The next term's start ends them. */
  private static final int STRIDE = 2;

  private int[] entries;
  private byte[] bytes;
  private int size;

  TermList(int expectedTerms) {
    this(new int[(expectedTerms + 1) * STRIDE], new byte[(expectedTerms + 1) * 8], 0);
  }

  private TermList(int[] entries, byte[] bytes, int size) {
    this.entries = entries;
    this.bytes = bytes;
    this.size = size;
  }

  public int size() {
    return size;
  }

  /** Points {@code view} at the term's bytes, and returns it. */
  public BytesRef textOf(int term, BytesRef view) {
    view.bytes = bytes;
    view.offset = start(term);
    view.length = start(term + 1) - view.offset;
    return view;
  }

  /** Puts these terms in the order of their bytes. */
  public void sort(int[] terms) {
    TermSorter.sort(terms, this);
  }

  int hashOf(int term) {
    return entries[term * STRIDE];
  }

  int append(BytesRef text, int hash) {
    int start = start(size);
    int end = Math.addExact(start, text.length);
    if (end > bytes.length) {
      bytes = ArrayUtil.growExact(bytes, Math.addExact(end, end / 2));
    }
    System.arraycopy(text.bytes, text.offset, bytes, start, text.length);
    if ((size + 2) * STRIDE > entries.length) {
      entries = ArrayUtil.growExact(entries, (size + size / 2 + 2) * STRIDE);
    }
    entries[size * STRIDE] = hash;
    entries[(size + 1) * STRIDE + 1] = end;
    return size++;
  }

  /** It shares the arrays, whose old entries never change. */
  TermList snapshot() {
    return new TermList(entries, bytes, size);
  }

  long heapBytes() {
    return 4L * entries.length + bytes.length;
  }

  private int start(int term) {
    return entries[term * STRIDE + 1];
  }
}
