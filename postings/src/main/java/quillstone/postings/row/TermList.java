package quillstone.postings.row;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;

/** Terms by number. One thread appends, and others may read a {@link #snapshot} meanwhile. */
public final class TermList {
  /** For each term: its hash, its field, and where its bytes start. The next term's end them. */
  private static final int STRIDE = 3;

  private int[] entries;
  private byte[] bytes;
  private int size;

  public TermList(int expectedTerms) {
    this(new int[(expectedTerms + 2) * STRIDE], new byte[(expectedTerms + 1) * 8], 0);
  }

  private TermList(int[] entries, byte[] bytes, int size) {
    this.entries = entries;
    this.bytes = bytes;
    this.size = size;
  }

  public int size() {
    return size;
  }

  public int hashOf(int term) {
    return entries[term * STRIDE];
  }

  public int fieldOf(int term) {
    return entries[term * STRIDE + 1];
  }

  /** Points {@code view} at the term's bytes, and returns it. */
  public BytesRef textOf(int term, BytesRef view) {
    view.bytes = bytes;
    view.offset = start(term);
    view.length = start(term + 1) - view.offset;
    return view;
  }

  /** Takes the term's {@link TermDictionary#hash}, and returns its number. */
  public int append(int field, BytesRef text, int hash) {
    int start = start(size);
    int end = Math.addExact(start, text.length);
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.addExact(end, end / 2));
    }
    System.arraycopy(text.bytes, text.offset, bytes, start, text.length);
    if ((size + 2) * STRIDE > entries.length) {
      entries = Arrays.copyOf(entries, (size + size / 2 + 2) * STRIDE);
    }
    entries[size * STRIDE] = hash;
    entries[size * STRIDE + 1] = field;
    entries[(size + 1) * STRIDE + 2] = end;
    return size++;
  }

  /** It shares the arrays, whose old entries never change. */
  TermList snapshot() {
    return new TermList(entries, bytes, size);
  }

  long bytesUsed() {
    return 4L * entries.length + bytes.length;
  }

  private int start(int term) {
    return entries[term * STRIDE + 2];
  }
}
