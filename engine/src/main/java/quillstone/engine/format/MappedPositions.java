package quillstone.engine.format;

import quillstone.engine.io.Prefetcher;
import quillstone.engine.io.Section;
import quillstone.engine.segment.Positions;

/**
 * A term's positions, any one of which is read without decoding others.
 *
 * <p>They come in blocks of 32 postings. A block has two widths in bits, then for each posting how
 * many repeats the block has up to its end, and then the positions. Several blocks are followed by
 * a table, in which an int for each tells how far before the table it starts. Only the blocks that
 * are read are checked.
 */
final class MappedPositions implements Positions {
  static final int BLOCK_POSTINGS = 32;

  private static final int HEADER_BYTES = 2;
  private static final int MAX_HEAD_BYTES = HEADER_BYTES + BLOCK_POSTINGS * Integer.BYTES;

  private final Section section;
  private final int size;
  private final long table;
  private long firstBit;
  private int width;

  /** Takes the offset of the table, or of the only block. */
  MappedPositions(Section section, long table, int size) {
    this.section = section;
    this.size = size;
    this.table = table;
    section.check(table, table + (long) Math.ceilDiv(size, BLOCK_POSTINGS) * Integer.BYTES);
  }

  /** It takes a posting's positions to lie as far into their block as its rank does. */
  @Override
  public void prefetch(int[] ranks, int count) {
    int blocks = Math.ceilDiv(size, BLOCK_POSTINGS);
    int loaded = 0;
    for (int i = 0; i < count && blocks > 1; i++) {
      loaded += (int) startOfBlock(ranks[i] / BLOCK_POSTINGS);
    }
    for (int i = 0; i < count && blocks > 1; i++) {
      int block = ranks[i] / BLOCK_POSTINGS;
      long start = startOfBlock(block);
      long length = startOfBlock(Math.min(blocks - 1, block + 1)) - start;
      long guess = start + length * (ranks[i] % BLOCK_POSTINGS + 4) / (BLOCK_POSTINGS + 4);
      loaded += section.getByte(start) + section.getByte(guess);
    }
    Prefetcher.keep(loaded);
  }

  @Override
  public int seek(int rank) {
    int index = rank % BLOCK_POSTINGS;
    int postings = Math.min(BLOCK_POSTINGS, size - (rank - index));
    long block = size <= BLOCK_POSTINGS ? table : startOfBlock(rank / BLOCK_POSTINGS);
    section.check(block, block + MAX_HEAD_BYTES);
    int repeatWidth = section.getByte(block);
    width = section.getByte(block + 1);
    long repeats = (block + HEADER_BYTES) * Byte.SIZE;
    long own = repeats + (long) index * repeatWidth;
    int before = index == 0 ? 0 : (int) section.getBits(own - repeatWidth, repeatWidth);
    int frequency = (int) section.getBits(own, repeatWidth) - before + 1;
    firstBit = repeats + (long) postings * repeatWidth + (long) (index + before) * width;
    section.check(firstBit >>> 3, ((firstBit + (long) frequency * width) >>> 3) + 1);
    return frequency;
  }

  @Override
  public long mark() {
    return firstBit << Byte.SIZE | width;
  }

  @Override
  public void reset(long mark) {
    firstBit = mark >>> Byte.SIZE;
    width = Byte.toUnsignedInt((byte) mark);
  }

  @Override
  public int at(int index) {
    return (int) section.getBits(firstBit + (long) index * width, width);
  }

  private long startOfBlock(int block) {
    return table - section.getInt(table + (long) block * Integer.BYTES);
  }
}
