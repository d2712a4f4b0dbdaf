package quillstone.index.analysis;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** Terms by number. One thread appends, and others may read a {@link #snapshot} meanwhile. */
public final class TermList {
  /** Where each term's bytes start. The next term's start ends them. */
  private int[] starts;

  private byte[] bytes;
  private int size;

  TermList(int expectedTerms) {
    this(new int[expectedTerms + 1], new byte[(expectedTerms + 1) * 8], 0);
  }

  private TermList(int[] starts, byte[] bytes, int size) {
    this.starts = starts;
    this.bytes = bytes;
    this.size = size;
  }

  public int size() {
    return size;
  }

  /** Points {@code view} at the term's bytes, and returns it. */
  public BytesRef textOf(int term, BytesRef view) {
    view.bytes = bytes;
    view.offset = starts[term];
    view.length = starts[term + 1] - view.offset;
    return view;
  }

  /** Loads the start of a term's bytes, and returns some number that depends on it. */
  public int touch(int term) {
    return bytes[Math.min(starts[term], bytes.length - 1)];
  }

  /** All the terms, in the order of their bytes. */
  public int[] sorted() {
    int[] terms = IntStream.range(0, size).toArray();
    TermSorter.sort(terms, this);
    return terms;
  }

  boolean hasText(int term, byte[] text, int start, int length) {
    return Arrays.equals(bytes, starts[term], starts[term + 1], text, start, start + length);
  }

  int append(BytesRef text) {
    int start = starts[size];
    int end = Math.addExact(start, text.length);
    if (end > bytes.length) {
      bytes = ArrayUtil.growExact(bytes, Math.addExact(end, end / 2));
    }
    System.arraycopy(text.bytes, text.offset, bytes, start, text.length);
    if (size + 2 > starts.length) {
      starts = ArrayUtil.growExact(starts, size + size / 2 + 2);
    }
    starts[size + 1] = end;
    return size++;
  }

  /** It shares the arrays, whose old entries never change. */
  TermList snapshot() {
    return new TermList(starts, bytes, size);
  }

  long heapBytes() {
    return 4L * starts.length + bytes.length;
  }
}
