package quillstone.index.analysis;

import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The terms of one field of one document, in the order of the text. A keyword occurs once. */
public final class TokenList implements AnalyzedDocument.Field {
  /** The text that the tokens lie in, and room to load a few longs past its end. */
  byte[] bytes = new byte[0];

  int size;
  private int textEnd;

  /** Where each token starts and ends. */
  private int[] bounds = new int[0];

  /** For each run of empty positions: the token that follows it, and its length. */
  private final IntArrayList gaps = new IntArrayList(0);

  private int pendingGap;

  /** What {@link TermTable#lookUpAll} has found. */
  TermTable.@Nullable Found found;

  TokenList() {}

  @Override
  public int length() {
    return size;
  }

  /** Points {@code view} at the token's bytes, and returns it. */
  public BytesRef textOf(int token, BytesRef view) {
    view.bytes = bytes;
    view.offset = startOf(token);
    view.length = lengthOf(token);
    return view;
  }

  int startOf(int token) {
    return bounds[2 * token];
  }

  int lengthOf(int token) {
    return bounds[2 * token + 1] - bounds[2 * token];
  }

  /**
   * Makes a <em>row</em> of the numbers that stand for its tokens. A negative entry in a row stands
   * for a {@link #shiftOf}, and a term always follows it.
   */
  public int[] rowOf(int[] numbers) {
    if (gaps.isEmpty()) {
      return numbers;
    }
    int[] row = new int[size + gaps.size() / 2];
    int copied = 0;
    for (int gap = 0; 2 * gap < gaps.size(); gap++) {
      int next = gaps.get(2 * gap);
      System.arraycopy(numbers, copied, row, copied + gap, next - copied);
      row[next + gap] = entryOf(gaps.get(2 * gap + 1));
      copied = next;
    }
    System.arraycopy(numbers, copied, row, row.length - (size - copied), size - copied);
    return row;
  }

  /** The entry that has this {@link #shiftOf}. */
  public static int entryOf(int shift) {
    return ~(shift + 1);
  }

  /** How many positions a negative entry leaves empty, or -1 if two terms share one. */
  public static int shiftOf(int entry) {
    return ~entry - 1;
  }

  int textBytes() {
    return textEnd;
  }

  void add(BytesRef text) {
    int start = appendText(text.bytes, text.offset, text.length);
    boundsWithRoom(2 * size + 2, 0)[2 * size] = start;
    bounds[2 * size + 1] = textEnd;
    closeGap();
    size++;
  }

  /** Leaves so many positions empty before the next token. With -1 it shares the last one's. */
  void skip(int positions) {
    pendingGap += positions;
  }

  /** Returns where the text now starts. */
  int appendText(byte[] text, int from, int length) {
    int needed = textEnd + length + 2 * Long.BYTES;
    if (needed > bytes.length) {
      bytes = ArrayUtil.growExact(bytes, Math.max(needed, bytes.length + bytes.length / 2));
    }
    System.arraycopy(text, from, bytes, textEnd, length);
    textEnd += length;
    return textEnd - length;
  }

  /** The bounds, for a caller that adds to them and then calls {@link #acceptUpTo}. */
  int[] boundsWithRoom(int needed, int expectedMore) {
    if (needed > bounds.length) {
      bounds = ArrayUtil.growExact(bounds, needed + Math.max(expectedMore, needed / 2));
    }
    return bounds;
  }

  /** Takes the tokens whose bounds were added, unless one of them is so long. */
  boolean acceptUpTo(int count, int refusedLength) {
    for (int token = size; token < count; token++) {
      if (lengthOf(token) >= refusedLength) {
        return false;
      }
    }
    if (count > size) {
      closeGap();
      size = count;
    }
    return true;
  }

  private void closeGap() {
    if (pendingGap != 0) {
      gaps.add(size, pendingGap);
      pendingGap = 0;
    }
  }
}
