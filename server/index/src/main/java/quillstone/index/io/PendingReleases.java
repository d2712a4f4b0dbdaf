package quillstone.index.io;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * The ranges that one turn of a pool's hand has freed. They go back to the system together, since
 * each call interrupts every core that runs the node. Thread-safe.
 *
 * <p>Invariant: nobody writes to a range, or gives up its addresses, until its batch is finished.
 */
final class PendingReleases {
  private final Pages pages;
  private final List<MemorySegment> ranges = new ArrayList<>();
  private volatile long batch = 1;

  PendingReleases(Pages pages) {
    this.pages = pages;
  }

  /** Returns the number of its batch, which is never 0. */
  synchronized long add(MemorySegment range) {
    ranges.add(range);
    return batch;
  }

  void finish(long number) {
    if (number == batch) {
      finishAll();
    }
  }

  synchronized void finishAll() {
    long next = batch + 1;
    pages.releaseAll(ranges);
    ranges.clear();
    batch = next;
  }
}
