package quillstone.search.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import quillstone.index.io.AnonymousPages;
import quillstone.index.io.BlockPool;
import quillstone.index.io.Prefetcher;
import quillstone.index.io.SpareMemory;

/**
 * Zeroed ints off the heap, handed out from the front and never taken back. An address counts ints,
 * and none is 0. A whole vector may be loaded from any.
 */
public final class IntMemory implements AutoCloseable {
  static final int LINE_INTS = 16;

  private static final int PADDING_INTS = 4 * LINE_INTS;

  private static final int MAX_INTS = 1 << 30;

  /** Texts in which no word repeats take many times what was expected. */
  private static final int MAX_EXCESS = 64;

  /** It borrows from the pool so many at a time. */
  private static final int LOAN_INTS = 1 << 18;

  /** In less, huge pages would mostly hold nothing. */
  private static final int MIN_HUGE_BYTES = 8 << 20;

  private final Arena arena = Arena.ofShared();
  private final SpareMemory spare;
  private final MemorySegment segment;
  private final int capacity;
  private int top = LINE_INTS;

  private int borrowed;

  /** Reserves addresses. It borrows the pool's spare memory as it hands them out. */
  IntMemory(BlockPool pool, long expectedBytes) {
    capacity = (int) Math.min(LOAN_INTS + MAX_EXCESS * expectedBytes / Integer.BYTES, MAX_INTS);
    spare = pool.spare();
    var pages = new AnonymousPages();
    segment = pages.reserve(offsetOf(capacity + PADDING_INTS), arena);
    pages.preferHuge(segment, expectedBytes >= MIN_HUGE_BYTES);
  }

  public static long offsetOf(int address) {
    return (long) Integer.BYTES * address;
  }

  public MemorySegment segment() {
    return segment;
  }

  public int get(int address) {
    return segment.get(JAVA_INT_UNALIGNED, offsetOf(address));
  }

  /** Loads so many ints. The processor would fetch a list ahead only after its first lines. */
  public void touch(int address, int count) {
    int loaded = 0;
    for (int at = address; at < address + count; at += LINE_INTS) {
      loaded += get(at);
    }
    Prefetcher.keep(loaded);
  }

  /** One of the bytes that start at an address. */
  public int getByte(int address, int index) {
    return Byte.toUnsignedInt(segment.get(JAVA_BYTE, offsetOf(address) + index));
  }

  /** At an even address it is one load, so a reader sees all of a store or none. */
  long getLong(int address) {
    return segment.get(JAVA_LONG_UNALIGNED, offsetOf(address));
  }

  void set(int address, int value) {
    segment.set(JAVA_INT_UNALIGNED, offsetOf(address), value);
  }

  void setByte(int address, int index, int value) {
    segment.set(JAVA_BYTE, offsetOf(address) + index, (byte) value);
  }

  void setLong(int address, long value) {
    segment.set(JAVA_LONG_UNALIGNED, offsetOf(address), value);
  }

  void read(int address, int[] into, int count) {
    MemorySegment.copy(segment, JAVA_INT_UNALIGNED, offsetOf(address), into, 0, count);
  }

  void write(int address, int[] values, int count) {
    MemorySegment.copy(values, 0, segment, JAVA_INT_UNALIGNED, offsetOf(address), count);
  }

  void copy(int from, int to, int count) {
    MemorySegment.copy(segment, offsetOf(from), segment, offsetOf(to), offsetOf(count));
  }

  int allocate(long count) {
    if (count > capacity - top) {
      throw new TableFullException();
    }
    if (top + count > borrowed) {
      int more = (int) count + LOAN_INTS;
      if (!spare.tryTake(offsetOf(more))) {
        throw new TableFullException();
      }
      borrowed += more;
    }
    top += (int) count;
    return top - (int) count;
  }

  /** They start a cache line. */
  int allocateLines(long count) {
    var _ = allocate(-top & (LINE_INTS - 1));
    return allocate(count);
  }

  /** The address that will be handed out next. */
  int top() {
    return top;
  }

  @Override
  public void close() {
    arena.close();
    spare.giveBack(offsetOf(borrowed));
  }
}
