package quillstone.index.format;

import java.util.Arrays;
import quillstone.index.io.Prefetcher;
import quillstone.index.io.Section;
import quillstone.index.segment.Positions;

/**
 * A term's positions, in which one is found without decoding the others.
 *
 * <p>They come in blocks of up to 32 postings, each with two {@link EliasFano} sequences. The first
 * tells for each posting how many <em>repeats</em> the block has up to its end. The second has the
 * positions, as if the documents were one text and each ended with the term. A block's first word
 * has both widths and the highs of the repeats. Their lows follow, and then the positions' lows and
 * highs.
 *
 * <p>Several blocks are followed by a table, in which an int for each tells how far before the
 * table it starts. Only the blocks that are read are checked.
 */
final class WrittenPositions implements Positions {
  /** A block has 2 to the power of the term's <em>shift</em> postings. */
  static final int MAX_SHIFT = 5;

  /** {@link TermEntry#positions} has the shift in its lowest bits. */
  static final int SHIFT_BITS = 3;

  static final int WIDTH_BITS = 5;
  static final int MAX_REPEAT_HIGHS = Long.SIZE - 2 * WIDTH_BITS;

  /** Postings that are closer together are read in order, which needs no prefetching. */
  private static final int DENSE_SPACING = 8;

  private static final int MIN_BY_VECTORS = 8;

  private static final int MAX_HEAD_BYTES = Long.BYTES + (Integer.BYTES << MAX_SHIFT);

  private final Section section;
  private final int size;
  private final int shift;
  private final int blocks;
  private final long table;

  // The block that was sought last. Offsets are in bits, and the repeats' highs follow a one.
  private int openBlock = -1;
  private int repeatWidth;
  private long repeatHighs;
  private long repeatLows;
  private int width;
  private long lows;
  private long highs;

  // Which of the block's positions are those of the posting that was sought last.
  private int first;
  private int frequency;

  // The block's next position, where its high is looked for, and the number before it plus one.
  private int next;
  private long nextBit;
  private long base;

  /** Takes the offset of the table, or of the only block. */
  WrittenPositions(Section section, long table, int size, int shift) {
    this.section = section;
    this.size = size;
    this.shift = shift;
    this.table = table;
    blocks = ((size - 1) >> shift) + 1;
    section.check(table, table + (long) blocks * Integer.BYTES);
  }

  @Override
  public void prefetch(int[] ranks, int count) {
    if (blocks > 1 && section.lacksBlocks()) {
      long[] starts = new long[count];
      Arrays.setAll(starts, i -> startOfBlock(ranks[i] >> shift));
      section.readTogether(starts, count);
    }
    if (blocks == 1 || ranks[count - 1] - ranks[0] < count * DENSE_SPACING) {
      return;
    }
    int loaded = 0;
    for (int i = 0; i < count; i++) {
      loaded += (int) startOfBlock(ranks[i] >> shift);
    }
    for (int i = 0; i < count; i++) {
      int block = ranks[i] >> shift;
      long start = startOfBlock(block);
      long end = block + 1 < blocks ? startOfBlock(block + 1) : table;
      loaded +=
          section.touchIfReady(start)
              + section.touchIfReady((start + end) / 2)
              + section.touchIfReady(end - 1);
    }
    Prefetcher.keep(loaded);
  }

  @Override
  public int seek(int rank) {
    if (rank >> shift != openBlock) {
      open(rank >> shift);
    }
    int index = rank & ((1 << shift) - 1);
    long ends = Long.expand(3L << index, repeatHighs);
    long both = section.getBits(repeatLows + (index - 1L) * repeatWidth, 2 * repeatWidth);
    // The first posting has no low before its own.
    int lowBefore = (int) both & ((1 << repeatWidth) - 1) & (-index >> 31);
    int before = (Long.numberOfTrailingZeros(ends) - index) << repeatWidth | lowBefore;
    int high = Long.numberOfTrailingZeros(ends & (ends - 1)) - index - 1;
    int upToEnd = high << repeatWidth | (int) (both >>> repeatWidth);
    first = index + before;
    frequency = upToEnd - before + 1;
    return frequency;
  }

  @Override
  public void read(int count, int[] into, int at) {
    moveTo(first);
    long origin = base;
    long last;
    if (count >= MIN_BY_VECTORS && at + count + EliasFano.SLACK <= into.length) {
      last = EliasFano.readOnes(section, nextBit, count, (int) (nextBit - highs) - first, into, at);
      EliasFano.addLows(section, lows + (long) first * width, width, count, (int) origin, into, at);
    } else {
      last = readFew(count, into, at);
    }
    next = first + count;
    nextBit = last + 1;
    base = origin + into[at + count - 1] + 1;
  }

  /** Returns where the last one's high is. */
  private long readFew(int count, int[] into, int at) {
    long offset = nextBit >>> 3;
    long word = section.getLong(offset) & (-1L << (nextBit & 7));
    long bit = 0;
    for (int i = 0; i < count; i++, word &= word - 1) {
      while (word == 0) {
        offset += Long.BYTES;
        word = section.getLong(offset);
      }
      bit = offset * Byte.SIZE + Long.numberOfTrailingZeros(word);
      into[at + i] = (int) (number(first + i, bit) - base);
    }
    return bit;
  }

  @Override
  public int retain(int[] starts, int from, int to, int offset, int target) {
    moveTo(first);
    long origin = base;
    long bit = nextBit;
    int index = first;
    moveTo(first + frequency);
    int end = target;
    for (int i = from; i < to; i++) {
      int start = starts[i];
      long wanted = origin + start + offset;
      // Within the posting's own numbers, no search can leave the block.
      long sought = Math.max(origin, Math.min(wanted, base - 1));
      int buckets = (int) ((sought >> width) - (bit - highs - index));
      if (buckets > 0) {
        bit = EliasFano.findZero(section, bit, buckets - 1) + 1;
        index = (int) (bit - highs - (sought >> width));
      }
      int count = Math.min(next - index, (int) (EliasFano.findZero(section, bit, 0) - bit));
      int low = (int) (sought & ((1L << width) - 1));
      int found = EliasFano.indexOf(section, lows + (long) index * width, width, count, low);
      starts[end] = start;
      end += (~found >>> 31) & (sought == wanted ? 1 : 0);
    }
    return end;
  }

  int blockPostings() {
    return 1 << shift;
  }

  /**
   * For the blocks from one rank up to another, sets each next start a frequency above the last.
   */
  void readStarts(int fromRank, int toRank, int[] starts) {
    for (int block = fromRank >> shift; block << shift < toRank; block++) {
      open(block);
      readStartsOfBlock(starts, block << shift, Math.min(1 << shift, size - (block << shift)));
    }
  }

  private void readStartsOfBlock(int[] starts, int rank, int postings) {
    int before = starts[rank] + 1;
    int lowWidth = repeatWidth;
    long rest = repeatHighs >>> 1;
    for (int i = 0; i < postings; i++, rest &= rest - 1) {
      starts[rank + i + 1] = before + i + ((Long.numberOfTrailingZeros(rest) - i) << lowWidth);
    }
    for (int i = 0; i < postings && lowWidth > 0; i++) {
      starts[rank + i + 1] += (int) section.getBits(repeatLows + (long) i * lowWidth, lowWidth);
    }
  }

  /**
   * Decodes the blocks from one rank up to another as one text, whose numbers go on from the first
   * that is there. It takes what {@link #readStarts} wrote.
   */
  void readNumbers(int fromRank, int toRank, int[] starts, int[] numbers) {
    for (int rank = fromRank; rank < toRank; rank += 1 << shift) {
      if (rank >> shift != openBlock) {
        open(rank >> shift);
      }
      int at = starts[rank] - starts[fromRank] + 1;
      int count = starts[Math.min(toRank, rank + (1 << shift))] - starts[rank];
      var _ = EliasFano.readOnes(section, highs, count, 0, numbers, at);
      EliasFano.addLows(section, lows, width, count, -(numbers[at - 1] + 1), numbers, at);
    }
  }

  private void moveTo(int index) {
    if (index < next) {
      rewind();
    }
    if (index > next) {
      long bit = EliasFano.findOne(section, nextBit, index - 1 - next);
      base = number(index - 1, bit) + 1;
      nextBit = bit + 1;
      next = index;
    }
  }

  private void rewind() {
    next = 0;
    nextBit = highs;
    base = 0;
  }

  /** The block's number with this index, whose high is at this bit. */
  private long number(int index, long bit) {
    return (bit - highs - index) << width | section.getBits(lows + (long) index * width, width);
  }

  private void open(int block) {
    int postings = Math.min(1 << shift, size - (block << shift));
    long start = blocks == 1 ? table : startOfBlock(block);
    // A seek of the first posting loads from just before the block.
    section.check(Math.max(0, start - Integer.BYTES), start + MAX_HEAD_BYTES);
    long head = section.getLong(start);
    width = (int) head & ((1 << WIDTH_BITS) - 1);
    repeatWidth = (int) (head >>> WIDTH_BITS) & ((1 << WIDTH_BITS) - 1);
    repeatHighs = head >>> (2 * WIDTH_BITS - 1) | 1;
    int highBits = Long.numberOfTrailingZeros(Long.expand(1L << postings, repeatHighs));
    repeatLows = start * Byte.SIZE + 2 * WIDTH_BITS + highBits;
    lows = repeatLows + (long) postings * repeatWidth;
    long repeats = (long) (highBits - postings) << repeatWidth;
    long count = postings + repeats + section.getBits(lows - repeatWidth, repeatWidth);
    highs = lows + count * width;
    // There are at most two buckets for each position.
    long end = (highs + 3 * count) / Byte.SIZE + 1;
    if (end > start + MAX_HEAD_BYTES) {
      section.check(start, end);
    }
    openBlock = block;
    rewind();
  }

  private long startOfBlock(int block) {
    return table - section.getInt(table + (long) block * Integer.BYTES);
  }
}
