package quillstone.store.disk;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The stretches of one file that could each be a huge page. A search reads all over an index, and
 * with small pages it spends a fifth of its time translating addresses. Owned by one thread.
 */
public final class HugePages {
  private static final long PAGE_BYTES = 2 << 20;

  /** A smaller segment is merged away before it has repaid the 5 ms that joining a page takes. */
  private static final int MIN_JOINED = 16;

  private final List<MemorySegment> stretches = new ArrayList<>();

  /** Those that the kernel has been asked to join, whatever it answered. */
  private final BitSet joined = new BitSet();

  HugePages(List<MemorySegment> parts) {
    for (MemorySegment part : parts) {
      for (long at = -part.address() & (PAGE_BYTES - 1);
          part.isMapped() && at + PAGE_BYTES <= part.byteSize();
          at += PAGE_BYTES) {
        stretches.add(part.asSlice(at, PAGE_BYTES));
      }
    }
  }

  public int count() {
    return stretches.size();
  }

  /** How many of them have their first byte in memory. */
  public int countPresent() {
    return (int) stretches.stream().filter(stretch -> stretch.asSlice(0, 1).isLoaded()).count();
  }

  public boolean areJoined() {
    return count() < MIN_JOINED || joined.cardinality() == count();
  }

  /** Joins those that are in memory, at up to 5 ms each, until this time. */
  public void join(long deadlineNanos) {
    for (int next = joined.nextClearBit(0);
        count() >= MIN_JOINED && next < count() && System.nanoTime() - deadlineNanos < 0;
        next = joined.nextClearBit(next + 1)) {
      if (stretches.get(next).isLoaded()) {
        PageAdvice.joinPages(stretches.get(next));
        joined.set(next);
      }
    }
  }

  /** Lets the kernel evict their idle parts again. */
  public void split() {
    joined.stream().forEach(each -> PageAdvice.splitPage(stretches.get(each)));
    joined.clear();
  }
}
