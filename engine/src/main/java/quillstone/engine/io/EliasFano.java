package quillstone.engine.io;

/**
 * Reads ascending numbers in the code of Elias and Fano, which takes about half a bit more for each
 * than any code could. The numbers that share their high bits are a <em>bucket</em>. The
 * <em>highs</em> have, for each bucket in turn, a one for each of its numbers and then a zero. The
 * <em>lows</em> are the other bits of each number, packed. All offsets are in bits.
 */
public final class EliasFano {
  /** So many bits can be loaded at once from any bit on. */
  private static final int LOADED_BITS = 57;

  private static final long[] LANES = lanesByWidth();

  private EliasFano() {}

  /** The width of the lows that makes so many numbers up to this one shortest. At least 1. */
  public static int lowWidth(int count, long last) {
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
