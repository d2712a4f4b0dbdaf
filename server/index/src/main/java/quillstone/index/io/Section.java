package quillstone.index.io;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import quillstone.model.runtime.Disk;

/**
 * What a {@link SectionOutput} wrote, usually mapped from a file. Whoever reads a range first calls
 * {@link #check}, which verifies each block the first time that it is asked for. Thread-safe.
 */
public final class Section {
  public static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  public static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);

  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private static final int BLOCK_SHIFT = 14;
  public static final int BLOCK_BYTES = 1 << BLOCK_SHIFT;

  /** A word or a vector that starts in the data may be loaded whole. */
  static final int PADDING_BYTES = 64;

  static final int TAIL_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private static final ThreadLocal<byte[]> COPIES =
      ThreadLocal.withInitial(() -> new byte[BLOCK_BYTES / 4]);

  /** The most that a {@link Reader} is asked for at once. */
  public static final int MAX_READ_BYTES = 1 << 20;

  /** Reads parts of a section from its file, where an error cannot pass for wrong bytes. */
  public interface Reader {
    /** The result is good until the next call. */
    MemorySegment read(MemorySegment part) throws IOException;
  }

  private static final AtomicLong TAGS = new AtomicLong(1);

  /** Tells its first block from all others. It is 0 if its uses are not noted. */
  private final long firstTag;

  private final MemorySegment memory;
  private final long dataBytes;

  /** A bit for each block. A thread that misses another's mark only verifies the block again. */
  private final long[] verified;

  /** Those of them that were asked for since {@link #takeUsed}. */
  private final long[] used;

  /** Takes exactly the bytes that were written. */
  public Section(MemorySegment memory) {
    this(memory, /* notesUses= */ false);
  }

  private Section(MemorySegment memory, boolean notesUses) {
    this.memory = memory;
    if (!endsAt(memory, memory.byteSize())) {
      throw new CorruptSectionException("the end of the section is damaged or missing");
    }
    dataBytes = MappedLoads.getLong(memory, memory.byteSize() - TAIL_BYTES);
    firstTag = notesUses ? TAGS.getAndAdd(blockCount() + 1) : 0;
    verified = new long[blockCount() / Long.SIZE + 1];
    used = new long[verified.length];
  }

  private Section(MemorySegment memory, long dataBytes) {
    this.memory = memory;
    this.dataBytes = dataBytes;
    firstTag = 0;
    verified = new long[1];
    used = new long[1];
  }

  /**
   * One whose contents have no sums of their own, so that searches note their {@link BlockUses}.
   */
  public static Section notingUses(MemorySegment memory) {
    return new Section(memory, /* notesUses= */ true);
  }

  /** A damaged section, in which nothing is checked. Only what has its own sum can be believed. */
  public static Section unchecked(MemorySegment memory) {
    return new Section(memory, 0);
  }

  /** Where the section that begins these bytes ends, or their size if its end is not found. */
  public static long firstEndIn(MemorySegment memory) {
    long end = 0;
    while (end < memory.byteSize()) {
      try {
        if (endsAt(memory, end)) {
          return end;
        }
        end++;
      } catch (InternalError _) {
        // The disk did not deliver a page, and each try at one may take it seconds.
        end += Disk.BLOCK_BYTES;
      }
    }
    return memory.byteSize();
  }

  private static boolean endsAt(MemorySegment memory, long end) {
    long data = end < TAIL_BYTES ? -1 : MappedLoads.getLong(memory, end - TAIL_BYTES);
    return data >= 0
        && data + Math.ceilDiv(data, BLOCK_BYTES) * Integer.BYTES + TAIL_BYTES == end
        && checksum(memory, data, end - Integer.BYTES)
            == MappedLoads.getInt(memory, end - Integer.BYTES);
  }

  /** What was given to {@link SectionOutput#finish}. */
  public long root() {
    return getLong(memory.byteSize() - Integer.BYTES - Long.BYTES);
  }

  /** A search that reads it must {@linkplain #noteUse note} what it reads. */
  public MemorySegment memory() {
    return memory;
  }

  /** All of it, for a caller that reads up to a block's bytes at the offset. */
  public MemorySegment memoryAt(long offset, int bytes) {
    if (firstTag != 0 && Thread.currentThread() instanceof CheckingThread thread) {
      int first = (int) (offset >> BLOCK_SHIFT);
      int last = (int) ((offset + bytes - 1) >> BLOCK_SHIFT);
      thread.note(this, firstTag, first);
      if (last != first) {
        thread.note(this, firstTag, last);
      }
    }
    return memory;
  }

  /** Notes a range of any length, which the caller is about to read. */
  public void noteUse(long offset, long bytes) {
    for (long done = 0; done < bytes; done += BLOCK_BYTES) {
      var _ = memoryAt(offset + done, (int) Math.min(BLOCK_BYTES, bytes - done));
    }
  }

  public int blockCount() {
    return (int) Math.ceilDiv(dataBytes, BLOCK_BYTES);
  }

  /** Throws {@link CorruptSectionException} if the range has a block that fails its first check. */
  public void check(long from, long to) {
    long end = Math.min(to, dataBytes);
    for (int block = (int) (from / BLOCK_BYTES); (long) block * BLOCK_BYTES < end; ) {
      int sound = Long.numberOfTrailingZeros(~(used[block >> 6] >>> block));
      if (sound == 0) {
        use(block);
      }
      block += Math.max(1, sound);
    }
  }

  /** The blocks that were given to {@link #check} since the last call. */
  public BitSet takeUsed() {
    long[] words = new long[used.length];
    Arrays.setAll(words, word -> (long) WORDS.getAndSet(used, word, 0L));
    return BitSet.valueOf(words);
  }

  private void use(int block) {
    if ((verified[block >> 6] & (1L << block)) == 0) {
      verify(block);
    }
    WORDS.getAndBitwiseOr(used, block >> 6, 1L << block);
  }

  /** Like {@link #check}, up to the end of the data. */
  public void checkFrom(long from) {
    check(from, dataBytes);
  }

  /** Checks a block, even one that has passed before. */
  public void verify(int block) {
    verify(block, memory, 0, MappedLoads.getInt(memory, sumOffset(block)));
  }

  /** Checks a range of blocks by what the reader gives. It reads nothing else. */
  public void verify(int from, int to, Reader reader) throws IOException {
    int step = MAX_READ_BYTES / BLOCK_BYTES;
    for (int first = from; first < to; first += step) {
      int count = Math.min(step, to - first);
      int[] sums =
          reader.read(memory.asSlice(sumOffset(first), (long) count * Integer.BYTES)).toArray(INT);
      long start = (long) first * BLOCK_BYTES;
      long bytes = Math.min((long) count * BLOCK_BYTES, dataBytes - start);
      MemorySegment copy = reader.read(memory.asSlice(start, bytes));
      for (int i = 0; i < count; i++) {
        verify(first + i, copy, start, sums[i]);
      }
    }
  }

  /** Likewise for the table of checksums and the tail, which belong to no block. */
  public void verifyEnd(Reader reader) throws IOException {
    var crc = new CRC32C();
    long end = memory.byteSize() - Integer.BYTES;
    for (long at = dataBytes; at < end; at += MAX_READ_BYTES) {
      MemorySegment part = memory.asSlice(at, Math.min(MAX_READ_BYTES, end - at));
      crc.update(reader.read(part).toArray(ValueLayout.JAVA_BYTE));
    }
    if ((int) crc.getValue() != reader.read(memory.asSlice(end)).get(INT, 0)) {
      throw new CorruptSectionException("the end of the section is damaged");
    }
  }

  private long sumOffset(int block) {
    return dataBytes + (long) block * Integer.BYTES;
  }

  private void verify(int block, MemorySegment bytes, long offset, int expected) {
    long from = (long) block * BLOCK_BYTES;
    if (checksum(bytes, from - offset, Math.min(dataBytes, from + BLOCK_BYTES) - offset)
        == expected) {
      WORDS.getAndBitwiseOr(verified, block >> 6, 1L << block);
    } else {
      WORDS.getAndBitwiseAnd(verified, block >> 6, ~(1L << block));
      WORDS.getAndBitwiseAnd(used, block >> 6, ~(1L << block));
      throw new CorruptSectionException("the block at byte " + from + " fails its checksum");
    }
  }

  /** Loads each line of a range, and returns some number that depends on them. */
  public int touch(long from, long to) {
    int sum = getByte(to);
    for (long at = from; at < to; at += Prefetcher.LINE_BYTES) {
      sum += getByte(at);
    }
    return sum;
  }

  /** The byte, from 0 to 255. */
  public int getByte(long offset) {
    return MappedLoads.getByte(memoryAt(offset, 1), offset);
  }

  public char getChar(long offset) {
    return MappedLoads.getChar(memoryAt(offset, Character.BYTES), offset);
  }

  public int getInt(long offset) {
    return MappedLoads.getInt(memoryAt(offset, Integer.BYTES), offset);
  }

  public long getLong(long offset) {
    return MappedLoads.getLong(memoryAt(offset, Long.BYTES), offset);
  }

  /** A number of up to 57 bits that a {@link BitPacker} wrote, at this bit of the section. */
  public long getBits(long bit, int width) {
    return getLong(bit >>> 3) >>> (bit & 7) & ((1L << width) - 1);
  }

  public void getBytes(long offset, byte[] into, int at, int length) {
    noteUse(offset, length);
    MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset, into, at, length);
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

  /** It reads a copy: a failed read of a mapped page inside the JVM's CRC routine is fatal. */
  private static int checksum(MemorySegment bytes, long from, long to) {
    var crc = new CRC32C();
    byte[] copy = COPIES.get();
    for (long at = from; at < to; at += copy.length) {
      int length = (int) Math.min(copy.length, to - at);
      MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, at, copy, 0, length);
      crc.update(copy, 0, length);
    }
    return (int) crc.getValue();
  }
}
