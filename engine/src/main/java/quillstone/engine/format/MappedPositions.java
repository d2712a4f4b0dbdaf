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

  /** Postings that are closer together are read in order, which needs no prefetching. */
  private static final int DENSE_SPACING = 8;

  private static final int HEADER_BYTES = 2;
  private static final int MAX_HEAD_BYTES = HEADER_BYTES + BLOCK_POSTINGS * Integer.BYTES;

  private final Section section;
  private final int size;
  private final long table;

  // The block that was sought last, and where its repeats and positions start, in bits.
  private int openBlock = -1;
  private int repeatWidth;
  private int blockWidth;
  private long repeats;
  private long blockFirstBit;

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
    if (blocks == 1 || ranks[count - 1] - ranks[0] < count * DENSE_SPACING) {
      return;
    }
    int loaded = 0;
    for (int i = 0; i < count; i++) {
      loaded += (int) startOfBlock(ranks[i] / BLOCK_POSTINGS);
    }
    for (int i = 0; i < count; i++) {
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
    if (rank / BLOCK_POSTINGS != openBlock) {
      open(rank / BLOCK_POSTINGS);
    }
    int index = rank % BLOCK_POSTINGS;
    long own = repeats + (long) index * repeatWidth;
    int before = index == 0 ? 0 : (int) section.getBits(own - repeatWidth, repeatWidth);
    width = blockWidth;
    firstBit = blockFirstBit + (long) (index + before) * width;
    return (int) section.getBits(own, repeatWidth) - before + 1;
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

  private void open(int block) {
    int postings = Math.min(BLOCK_POSTINGS, size - block * BLOCK_POSTINGS);
    long start = size <= BLOCK_POSTINGS ? table : startOfBlock(block);
    section.check(start, start + MAX_HEAD_BYTES);
    repeatWidth = section.getByte(start);
    blockWidth = section.getByte(start + 1);
    repeats = (start + HEADER_BYTES) * Byte.SIZE;
    blockFirstBit = repeats + (long) postings * repeatWidth;
    long count = postings + section.getBits(blockFirstBit - repeatWidth, repeatWidth);
    long end = Math.ceilDiv(blockFirstBit + count * blockWidth, Byte.SIZE);
    if (end > start + MAX_HEAD_BYTES) {
      section.check(start, end);
    }
    openBlock = block;
  }

  private long startOfBlock(int block) {
    return table - section.getInt(table + (long) block * Integer.BYTES);
  }
}
