package quillstone.index.io;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A {@link SectionFile} at one range of addresses, in memory that the node has filled and verified
 * itself. Thread-safe.
 *
 * <p>A load tests nothing, since even a test of one bit would cost a search a quarter more. So
 * whoever reads a range must first {@link #pin} it, or {@link #check} it under a {@link Lease}.
 * With assertions on, any other load throws once its block is absent.
 */
public final class Section {
  public static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  public static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
  public static final ValueLayout.OfChar CHAR =
      ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(LITTLE_ENDIAN);

  private static final int BLOCK_SHIFT = 14;
  public static final int BLOCK_BYTES = 1 << BLOCK_SHIFT;

  /** A word or a vector that starts in a checked range may be loaded whole. */
  static final int PADDING_BYTES = 64;

  // Beside misses, a verification takes an eighth of the disk, or about 60 MB a second if that is
  // more.
  private static final int REST_PER_READ = 7;
  private static final long MAX_REST_NANOS = 4_000_000;

  private final OwnedBlocks blocks;
  private final BlockPool pool;
  private final MemorySegment memory;
  private final long[] ready;
  private final int blockCount;

  /** Null unless this is a long reader's view. */
  private final @Nullable HeldBlocks held;

  Section(OwnedBlocks blocks, BlockPool pool, @Nullable HeldBlocks held) {
    this.held = held;
    this.blocks = blocks;
    this.pool = pool;
    memory = blocks.table.memory.asSlice(0, blocks.file.size());
    ready = held == null ? blocks.table.ready : held.bits;
    blockCount = blocks.file.blockCount();
  }

  /** One that has no file and belongs to no budget. The collector frees it. */
  public static Section of(MemorySegment written) {
    var pool = new BlockPool(Long.MAX_VALUE);
    try {
      var file =
          SectionFile.read(ByteSource.of(written), 0, written.byteSize(), ByteSource.Route.CACHED);
      return new Section(new OwnedBlocks(file, pool, Arena.ofAuto()), pool, null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public SectionFile file() {
    return blocks.file;
  }

  public long size() {
    return memory.byteSize();
  }

  /** What was given to {@link SectionOutput#finish}. */
  public long root() {
    return blocks.file.root();
  }

  public Lease lease() {
    return pool.lease();
  }

  /**
   * Brings a range into memory, where it stays until the caller's lease ends.
   *
   * @throws CorruptSectionException if a block fails its checksum
   * @throws UncheckedIOException if the disk does not deliver one
   * @throws BlockUnavailableException if none may be read at present
   */
  public void check(long from, long to) {
    int end = endOf(to);
    for (int block = (int) (from >>> BLOCK_SHIFT); block < end; ) {
      long word = (long) BlockTable.WORDS.getAcquire(ready, block >> 6);
      int sound = Long.numberOfTrailingZeros(~(word >>> block));
      if (sound == 0) {
        makeReady(block, end);
        return;
      }
      block += sound;
    }
  }

  /**
   * Whether it lacks any block that is wanted, so that it is worth while to {@link #readTogether}.
   */
  public boolean lacksBlocks() {
    return blocks.lacksBlocks();
  }

  /** Reads the absent blocks at so many offsets in a {@link ReadBatch}. They still need checks. */
  public void readTogether(long[] offsets, int count) {
    var batch = new ReadBatch();
    for (int i = 0; i < count; i++) {
      addTo(batch, offsets[i], offsets[i] + 1);
    }
    batch.read();
  }

  /** Like {@link #check}, but it stays until the section is closed. */
  public void pin(long from, long to) {
    blocks.use((int) (from >>> BLOCK_SHIFT), endOf(to), /* pin= */ true);
  }

  public long pinnedBytes() {
    return blocks.pinnedBytes();
  }

  /** Has all from this offset on read in the background, for as long as the pool has room. */
  public void wantFrom(long offset) {
    blocks.want((int) (offset >>> BLOCK_SHIFT));
    pool.noteChange();
  }

  /** Reads that now, from a file that has just been written. */
  public void preload() {
    blocks.preloadNew();
  }

  /** Whether there is no room for over a tenth of what is wanted. */
  public boolean isCrowdedOut() {
    return blocks.isCrowdedOut();
  }

  /** Says that few will read it from now on, so that its blocks are the first to go. */
  public void retire() {
    blocks.retire();
  }

  /**
   * Lets a {@linkplain OwnedSections#forLongReader long reader's} blocks go. If it says that it
   * did, the reader must check again all that it still needs. Any other section does nothing.
   */
  public boolean trim() {
    return held != null && held.trim();
  }

  /** Checks a range of blocks in another opening of its file, giving way to readers that miss. */
  public void verify(ByteSource reopened, int from, int to, ByteSource.Route route)
      throws IOException {
    for (int first = from; first < to; first += SectionFile.MAX_READ_BLOCKS) {
      long misses = pool.misses();
      long startNanos = System.nanoTime();
      file().verify(reopened, first, Math.min(to, first + SectionFile.MAX_READ_BLOCKS), route);
      if (route == ByteSource.Route.DIRECT && pool.misses() > misses) {
        LockSupport.parkNanos(
            Math.min(MAX_REST_NANOS, REST_PER_READ * (System.nanoTime() - startNanos)));
      }
    }
  }

  /** Checks the copy in memory of a range of blocks, and reads again any that has changed there. */
  public void mend(int fromBlock, int toBlock) throws IOException {
    blocks.mend(fromBlock, toBlock);
  }

  /** All of it, for a caller that reads so many bytes at the offset. */
  public MemorySegment memoryAt(long offset, int bytes) {
    assert isPresent(offset, bytes);
    return memory;
  }

  /**
   * Like {@link #getByte}, for a caller that only fills the processor's cache. It needs no check.
   */
  public int touchIfReady(long offset) {
    int block = (int) (offset >>> BLOCK_SHIFT);
    return ((long) BlockTable.WORDS.getAcquire(ready, block >> 6) >>> block & 1) == 0
        ? 0
        : getByte(offset);
  }

  /** The byte, from 0 to 255. */
  public int getByte(long offset) {
    return memoryAt(offset, 1).get(ValueLayout.JAVA_BYTE, offset) & 0xFF;
  }

  public char getChar(long offset) {
    return memoryAt(offset, Character.BYTES).get(CHAR, offset);
  }

  public int getInt(long offset) {
    return memoryAt(offset, Integer.BYTES).get(INT, offset);
  }

  public long getLong(long offset) {
    return memoryAt(offset, Long.BYTES).get(LONG, offset);
  }

  /** A number of up to 57 bits that a {@link BitPacker} wrote, at this bit of the section. */
  public long getBits(long bit, int width) {
    return getLong(bit >>> 3) >>> (bit & 7) & ((1L << width) - 1);
  }

  public void getBytes(long offset, byte[] into, int at, int length) {
    MemorySegment.copy(memoryAt(offset, length), ValueLayout.JAVA_BYTE, offset, into, at, length);
  }

  /** Compares so many bytes of the section with a range of an array, as unsigned bytes. */
  public int compare(long offset, int length, byte[] other, int otherOffset, int otherLength) {
    int shared = Math.min(length, otherLength);
    for (int i = 0; i < shared; i++) {
      int order = getByte(offset + i) - Byte.toUnsignedInt(other[otherOffset + i]);
      if (order != 0) {
        return order;
      }
    }
    return length - otherLength;
  }

  void addTo(ReadBatch batch, long from, long to) {
    batch.add(blocks, (int) Math.min(blockCount, from >>> BLOCK_SHIFT), endOf(to));
  }

  OwnedBlocks blocks() {
    return blocks;
  }

  private void makeReady(int from, int to) {
    if (held == null) {
      blocks.use(from, to, /* pin= */ false);
    } else {
      held.hold(from, to);
    }
  }

  /** The block after the last that a load from before this offset can reach. */
  private int endOf(long to) {
    return (int) Math.min(blockCount, ((to + PADDING_BYTES - 1) >>> BLOCK_SHIFT) + 1);
  }

  /** A load that is out of bounds throws by itself. */
  private boolean isPresent(long offset, int bytes) {
    long end = Math.min(offset + bytes, size());
    for (long block = offset >> BLOCK_SHIFT; block >= 0 && block << BLOCK_SHIFT < end; block++) {
      if (!blocks.table.isPresent((int) block)) {
        return blocks.table.isClosed();
      }
    }
    return true;
  }
}
