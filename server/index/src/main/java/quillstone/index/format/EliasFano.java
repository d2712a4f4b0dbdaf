package quillstone.index.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static quillstone.index.segment.Vectors.INTS;

import jdk.incubator.vector.IntVector;
import quillstone.index.io.BitPacker;
import quillstone.index.io.Section;

/**
 * Reads ascending numbers in the code of Elias and Fano, which takes about half a bit more for each
 * than any code could. The numbers that share their high bits are a <em>bucket</em>. The
 * <em>highs</em> have, for each bucket in turn, a one for each of its numbers and then a zero. The
 * <em>lows</em> are the other bits of each number, packed. All offsets are in bits.
 */
public final class EliasFano {
  /** Decoding may spoil so many ints after its numbers. */
  static final int SLACK = 16;

  /** So many bits can be loaded at once from any bit on. */
  private static final int LOADED_BITS = 57;

  private static final long[] LANES = lanesByWidth();

  private static final IntVector INDEXES = IntVector.zero(INTS).addIndex(1);

  private EliasFano() {}

  /** The width of the lows that makes so many numbers up to this one shortest. At least 1. */
  static int lowWidth(int count, long last) {
    return Math.max(1, BitPacker.widthOf(last / count) - 1);
  }

  /** The lowest bit of each low that one load holds whole. */
  public static long lanes(int width) {
    return LANES[width];
  }

  /** Which of the lows in one load is the first to equal this one, or how many it holds. */
  public static int laneOf(long loaded, int width, long lanes, int low) {
    long tops = lanes << (width - 1);
    long differences = loaded ^ (low * lanes);
    long equal = (differences - lanes) & ~differences & tops;
    return Long.bitCount((equal - 1) & ~equal & tops);
  }

  /** Where the next one is, after so many others. */
  public static long findOne(Section section, long from, int skipped) {
    return find(section, from, skipped, 0);
  }

  /** Where the next zero is, after so many others. */
  public static long findZero(Section section, long from, int skipped) {
    return find(section, from, skipped, -1);
  }

  /** The index of a low among so many ascending ones, or a negative number. It seldom branches. */
  public static int indexOf(Section section, long lows, int width, int count, int low) {
    int index = laneOf(section.getLong(lows >>> 3) >>> (lows & 7), width, LANES[width], low);
    int loaded = Long.bitCount(LANES[width]);
    if (((index - loaded) | (count - loaded - 1)) >= 0) {
      index = countBelow(section, lows, width, count, low);
      return index < count && section.getBits(lows + (long) index * width, width) == low
          ? index
          : -1;
    }
    return index | ((count - 1 - index) >> 31);
  }

  /** How many of so many ascending lows are less than this one. */
  public static int countBelow(Section section, long lows, int width, int count, int low) {
    int below = 0;
    for (int left = count; left > 0; left /= 2) {
      int probed = (int) section.getBits(lows + (long) (below + left / 2) * width, width);
      below += ((left + 1) / 2) & ((probed - low) >> 31);
    }
    return below;
  }

  /**
   * Writes for each of the next so many ones how far it is from the start, plus a number. Returns
   * where the last one is.
   */
  public static long readOnes(
      Section section, long from, int count, int added, int[] into, int at) {
    long offset = from >>> 3;
    long rest = section.getLong(offset) & (-1L << (from & 7));
    int first = added - (int) (from & 7);
    for (int done = 0; ; first += Long.SIZE) {
      int end = Math.min(count, done + Long.bitCount(rest));
      // Eight at a time, since a loop over each word's own would often mispredict.
      for (int i = at + done; i < at + end; i += Byte.SIZE) {
        for (int k = 0; k < Byte.SIZE; k++, rest &= rest - 1) {
          into[i + k] = first + Long.numberOfTrailingZeros(rest);
        }
      }
      if (end == count) {
        return from + into[at + count - 1] - added;
      }
      done = end;
      offset += Long.BYTES;
      rest = section.getLong(offset);
    }
  }

  /**
   * Turns what {@link #readOnes} wrote into numbers less an origin, if it added the first bucket.
   * Each low lies in two neighbouring ints of one load.
   */
  public static void addLows(
      Section section, long lows, int width, int count, int origin, int[] into, int at) {
    IntVector spacing = INDEXES.mul(width);
    for (int done = 0; done < count; done += INTS.length()) {
      long bit = lows + (long) done * width;
      IntVector starts = spacing.add((int) bit & 7);
      IntVector places = starts.lanewise(LSHR, 5);
      var ints =
          IntVector.fromMemorySegment(
              INTS, section.memoryAt(bit >>> 3, INTS.vectorByteSize()), bit >>> 3, LITTLE_ENDIAN);
      IntVector upper =
          places.add(1).selectFrom(ints).lanewise(LSHL, 1).lanewise(LSHL, starts.not());
      IntVector own = places.selectFrom(ints).lanewise(LSHR, starts).or(upper);
      IntVector.fromArray(INTS, into, at + done)
          .sub(INDEXES.add(done))
          .lanewise(LSHL, width)
          .or(own.and((1 << width) - 1))
          .sub(origin)
          .intoArray(into, at + done);
    }
  }

  private static long find(Section section, long from, int skipped, long flip) {
    long offset = from >>> 3;
    long word = (section.getLong(offset) ^ flip) & (-1L << (from & 7));
    int left = skipped;
    while (left >= Long.bitCount(word)) {
      left -= Long.bitCount(word);
      offset += Long.BYTES;
      word = section.getLong(offset) ^ flip;
    }
    return offset * Byte.SIZE + Long.numberOfTrailingZeros(Long.expand(1L << left, word));
  }

  private static long[] lanesByWidth() {
    long[] lanes = new long[Integer.SIZE];
    for (int width = 1; width < lanes.length; width++) {
      for (int bit = 0; bit + width <= LOADED_BITS; bit += width) {
        lanes[width] |= 1L << bit;
      }
    }
    return lanes;
  }
}
