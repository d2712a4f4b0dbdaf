package quillstone.model.search;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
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

  /** A hash table of each word's index plus one, built by the first look-up. */
  private volatile int @Nullable [] slots;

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
    int[] table = slots();
    int end = word.offset + word.length;
    for (int slot = hash(word.bytes, word.offset, end); ; slot++) {
      int index = table[slot & (table.length - 1)] - 1;
      if (index < 0
          || Arrays.equals(bytes, starts[index], starts[index + 1], word.bytes, word.offset, end)) {
        return index;
      }
    }
  }

  private int[] slots() {
    int[] table = slots;
    if (table == null) {
      table = new int[Integer.highestOneBit(3 * size() + 1)];
      for (int i = 0; i < size(); i++) {
        int slot = hash(bytes, starts[i], starts[i + 1]);
        while (table[slot & (table.length - 1)] != 0) {
          slot++;
        }
        table[slot & (table.length - 1)] = i + 1;
      }
      slots = table;
    }
    return table;
  }

  private static int hash(byte[] text, int from, int to) {
    return StringHelper.murmurhash3_x86_32(text, from, to - from, StringHelper.GOOD_FAST_HASH_SEED);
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
