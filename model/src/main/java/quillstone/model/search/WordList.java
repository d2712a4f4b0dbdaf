package quillstone.model.search;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireReader;
import quillstone.model.wire.WireWriter;

/** Distinct words in the order of their UTF-8 bytes, packed into one array. Immutable. */
public final class WordList {
  public static final WordList EMPTY = new Builder().build();

  /** A longer word is seldom asked for twice, and is never listed. */
  public static final int MAX_WORD_BYTES = 32;

  /** Each word is sent as what it adds to the one before it. */
  public static final Codec<WordList> CODEC = Codec.of(WordList::write, WordList::read);

  private final byte[] bytes;

  /** Where each word starts, and then where the last one ends. */
  private final int[] starts;

  private WordList(byte[] bytes, int[] starts) {
    this.bytes = bytes;
    this.starts = starts;
  }

  /** Takes words in ascending order. */
  public static final class Builder {
    private byte[] bytes = new byte[0];
    private int[] starts = new int[1];
    private int size;

    public void add(BytesRef word) {
      int start = starts[size];
      bytes = ArrayUtil.grow(bytes, start + word.length);
      starts = ArrayUtil.grow(starts, size + 2);
      System.arraycopy(word.bytes, word.offset, bytes, start, word.length);
      starts[++size] = start + word.length;
    }

    public int size() {
      return size;
    }

    public WordList build() {
      return new WordList(Arrays.copyOf(bytes, starts[size]), Arrays.copyOf(starts, size + 1));
    }
  }

  public int size() {
    return starts.length - 1;
  }

  /** The caller must not change its bytes. */
  public BytesRef get(int index) {
    return new BytesRef(bytes, starts[index], starts[index + 1] - starts[index]);
  }

  /** Negative if it is not listed. */
  public int indexOf(BytesRef word) {
    int low = 0;
    int high = size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = get(middle).compareTo(word);
      if (order == 0) {
        return middle;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle - 1;
    }
    return -1;
  }

  /** The words at these ascending places. */
  public WordList select(int[] indexes) {
    var selected = new Builder();
    for (int index : indexes) {
      selected.add(get(index));
    }
    return selected.build();
  }

  public long heapBytes() {
    return bytes.length + (long) Integer.BYTES * starts.length;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof WordList list
        && Arrays.equals(starts, list.starts)
        && Arrays.equals(bytes, list.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** The words are users' text, which no log may hold. */
  @Override
  public String toString() {
    return size() + " words";
  }

  private static void write(WireWriter out, WordList list) {
    out.number(list.size());
    int[] starts = list.starts;
    for (int i = 0; i < list.size(); i++) {
      int before = starts[Math.max(0, i - 1)];
      int shared =
          Math.max(
              0,
              Arrays.mismatch(list.bytes, before, starts[i], list.bytes, starts[i], starts[i + 1]));
      out.number(shared);
      out.bytes(Arrays.copyOfRange(list.bytes, starts[i] + shared, starts[i + 1]));
    }
  }

  private static WordList read(WireReader in) {
    var list = new Builder();
    var word = new BytesRef(MAX_WORD_BYTES);
    for (int left = in.count(); left > 0; left--) {
      int shared = in.below(Math.min(word.length, MAX_WORD_BYTES) + 1);
      byte[] rest = in.bytes();
      word.length = shared + rest.length;
      word.bytes = ArrayUtil.grow(word.bytes, word.length);
      System.arraycopy(rest, 0, word.bytes, shared, rest.length);
      list.add(word);
    }
    return list.build();
  }
}
