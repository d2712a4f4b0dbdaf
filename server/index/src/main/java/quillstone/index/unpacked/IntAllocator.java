package quillstone.index.unpacked;

import java.util.concurrent.CancellationException;
import quillstone.index.io.SpareMemory;

/** Hands out zeroed stretches of spare memory, one after another. Owned by one thread. */
final class IntAllocator {
  final IntMemory memory;
  private final SpareMemory spare;

  /** No stretch starts at 0, which can then stand for none. */
  private int end = IntMemory.LINE_INTS;

  IntAllocator(SpareMemory spare) {
    this.spare = spare;
    memory = new IntMemory(spare.bytes());
  }

  /**
   * Returns the offset of so many ints.
   *
   * @throws CancellationException if there is no room
   */
  int allocate(long ints) {
    long padded = end + ints + IntMemory.LINE_INTS;
    if (padded > Integer.MAX_VALUE || !spare.growTo(padded * Integer.BYTES)) {
      throw new CancellationException("there is no spare memory");
    }
    int start = end;
    end += (int) ints;
    return start;
  }

  /** The same, from the start of a cache line. */
  int allocateLines(long ints) {
    var _ = allocate(-end & (IntMemory.LINE_INTS - 1));
    return allocate(ints);
  }
}
