package quillstone.scatter.census;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The heap that one coordinator's tables share. Where the vocabulary outgrows it, each new census
 * leaves out more of the rare words, and those are surveyed. Owned by the loop, but for the gauge.
 */
final class TableRoom {
  /** Words with so many holders are a tenth of a complete table. */
  private static final long CROWDED_LEAST = 32;

  private final long wantedBytes;
  private long bytes;
  private final AtomicLong words = new AtomicLong();

  TableRoom(long wantedBytes) {
    this.wantedBytes = wantedBytes;
  }

  long words() {
    return words.get();
  }

  /** The fewest holders of the words that a slice's next census is to list. */
  long leastAfter(@Nullable Census last) {
    if (bytes > wantedBytes) {
      return last == null ? CROWDED_LEAST : Math.min(2 * last.least(), Integer.MAX_VALUE);
    }
    if (last == null) {
      return Census.COMPLETE;
    }
    return bytes > wantedBytes / 2 ? last.least() : Math.max(Census.COMPLETE, last.least() / 2);
  }

  /** What to keep in place of the old. The tables never take a third more than is wanted. */
  Census exchange(@Nullable Census old, Census next) {
    release(old);
    Census kept =
        bytes + next.words().heapBytes() > wantedBytes / 3 * 4 ? next.withoutWords() : next;
    bytes += kept.words().heapBytes();
    words.addAndGet(kept.words().size());
    return kept;
  }

  void release(@Nullable Census old) {
    if (old != null) {
      bytes -= old.words().heapBytes();
      words.addAndGet(-old.words().size());
    }
  }
}
