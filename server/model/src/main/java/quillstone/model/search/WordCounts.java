package quillstone.model.search;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Words in the order of their bytes, each with its holders in some fields, in about 8 bytes a word.
 * Immutable.
 *
 * @param packed for each word: how many bytes it shares with the one before, how many follow, those
 *     bytes, and a number of variable length for each field
 * @param blocks where every 16th word starts. That one shares nothing
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared, and are sent as they are.
public record WordCounts(int fields, int size, byte[] packed, int[] blocks) {
  private static final int BLOCK_WORDS = 16;
  private static final int MAX_NUMBER_BYTES = 10;

  /** Takes words in ascending order. */
  public static final class Builder {
    private final int fields;
    private final byte[] last = new byte[WordSlices.MAX_WORD_BYTES];
    private int lastLength;
    private byte[] packed = new byte[0];
    private int[] blocks = new int[0];
    private int length;
    private int size;

    public Builder(int fields) {
      this.fields = fields;
    }

    public void add(BytesRef word, long[] holders) {
      int shared = 0;
      if (size % BLOCK_WORDS == 0) {
        blocks = ArrayUtil.grow(blocks, size / BLOCK_WORDS + 1);
        blocks[size / BLOCK_WORDS] = length;
      } else {
        int most = Math.min(lastLength, word.length);
        while (shared < most && last[shared] == word.bytes[word.offset + shared]) {
          shared++;
        }
      }
      packed = ArrayUtil.grow(packed, length + 2 + word.length + MAX_NUMBER_BYTES * fields);
      packed[length++] = (byte) shared;
      packed[length++] = (byte) (word.length - shared);
      for (int i = shared; i < word.length; i++) {
        last[i] = word.bytes[word.offset + i];
        packed[length++] = last[i];
      }
      lastLength = word.length;
      for (long number : holders) {
        for (; number >= 0x80; number >>>= 7) {
          packed[length++] = (byte) (number | 0x80);
        }
        packed[length++] = (byte) number;
      }
      size++;
    }

    /**
     * Adds the words of two tables, with the sums of their counts.
     *
     * @param end unless it is null, the words from this one on are left out
     * @param least so are those that have fewer holders in every field
     */
    public void addSums(WordCounts one, WordCounts other, byte @Nullable [] end, long least) {
      Reader a = one.new Reader(0);
      Reader b = other.new Reader(0);
      BytesRef bound = end == null ? null : new BytesRef(end);
      long[] sums = new long[fields];
      for (boolean inA = a.next(), inB = b.next(); inA || inB; ) {
        int order = !inB ? -1 : !inA ? 1 : compare(a.word, b.word);
        BytesRef word = order <= 0 ? a.word : b.word;
        if (bound != null && compare(word, bound) >= 0) {
          return;
        }
        long most = 0;
        for (int i = 0; i < fields; i++) {
          sums[i] = (order <= 0 ? a.holders[i] : 0) + (order >= 0 ? b.holders[i] : 0);
          most = Math.max(most, sums[i]);
        }
        if (most >= least) {
          add(word, sums);
        }
        inA = order <= 0 ? a.next() : inA;
        inB = order >= 0 ? b.next() : inB;
      }
    }

    public WordCounts build() {
      return new WordCounts(
          fields,
          size,
          Arrays.copyOf(packed, length),
          Arrays.copyOf(blocks, Math.ceilDiv(size, BLOCK_WORDS)));
    }
  }

  public static WordCounts none(int fields) {
    return new Builder(fields).build();
  }

  /** The counts of two disjoint sets of shards together, up to a word or to the end. */
  public WordCounts plus(WordCounts other, byte @Nullable [] end) {
    var sums = new Builder(fields);
    sums.packed = new byte[packed.length + other.packed.length];
    sums.addSums(this, other, end, 1);
    return sums.build();
  }

  /**
   * Looks words up. It has the first eight bytes of each block side by side, since each step of a
   * search through the blocks themselves missed the processor's cache twice.
   */
  public final class Finder {
    private final long[] keys = new long[blocks.length];

    public Finder() {
      Arrays.setAll(keys, block -> keyOf(packed, blocks[block] + 2, packed[blocks[block] + 1]));
    }

    /** The word's holders in the field at this place, or -1 if it is not listed. */
    public long holders(BytesRef word, int field) {
      long key = keyOf(word.bytes, word.offset, word.length);
      int low = 0;
      for (int high = keys.length - 1; low < high; ) {
        int middle = (low + high + 1) >>> 1;
        int order = Long.compareUnsigned(keys[middle], key);
        if (order < 0 || (order == 0 && compareFirstOf(middle, word) <= 0)) {
          low = middle;
        } else {
          high = middle - 1;
        }
      }
      for (var reader = new Reader(keys.length == 0 ? 0 : blocks[low]); reader.next(); ) {
        int order = compare(reader.word, word);
        if (order >= 0) {
          return order == 0 ? reader.holders[field] : -1;
        }
      }
      return -1;
    }

    private int compareFirstOf(int block, BytesRef word) {
      return compare(packed, blocks[block] + 2, packed[blocks[block] + 1], word);
    }

    private static long keyOf(byte[] bytes, int start, int length) {
      long key = 0;
      for (int i = 0; i < Long.BYTES; i++) {
        key = key << Byte.SIZE | (i < length ? bytes[start + i] & 0xFF : 0);
      }
      return key;
    }
  }

  /** With one {@link Finder}. */
  public long heapBytes() {
    return packed.length + (long) (Integer.BYTES + Long.BYTES) * blocks.length;
  }

  /** The words are users' text, which no log may hold. */
  @Override
  public String toString() {
    return size + " words";
  }

  private static int compare(BytesRef a, BytesRef b) {
    return compare(a.bytes, a.offset, a.length, b);
  }

  /** Words are short, and a plain loop is done before the library's has begun. */
  private static int compare(byte[] bytes, int start, int length, BytesRef other) {
    for (int i = 0, most = Math.min(length, other.length); i < most; i++) {
      int order = Byte.compareUnsigned(bytes[start + i], other.bytes[other.offset + i]);
      if (order != 0) {
        return order;
      }
    }
    return length - other.length;
  }

  private final class Reader {
    final BytesRef word = new BytesRef(WordSlices.MAX_WORD_BYTES);
    final long[] holders = new long[fields];
    private int at;

    Reader(int at) {
      this.at = at;
    }

    boolean next() {
      if (at == packed.length) {
        return false;
      }
      int shared = packed[at++];
      word.length = shared + packed[at++];
      for (int i = shared; i < word.length; i++) {
        word.bytes[i] = packed[at++];
      }
      for (int i = 0; i < fields; i++) {
        long number = 0;
        int shift = 0;
        for (; packed[at] < 0; shift += 7) {
          number |= (packed[at++] & 0x7FL) << shift;
        }
        holders[i] = number | (long) packed[at++] << shift;
      }
      return true;
    }
  }
}
