package quillstone.store.state;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * When a write buffer is frozen, and when writes wait. A search costs several times as much for a
 * document in a buffer as for one in a file, so buffers are kept small while searches come.
 *
 * @param budget the heap for the buffers of all stores
 * @param maxFrozen with so many frozen, the open buffer grows to its full share of that heap
 * @param loadBytesPerSecond an unsearched buffer that fills faster is taking a load
 */
public record BufferLimits(
    BufferBudget budget, int maxFrozen, BooleanSupplier searched, long loadBytesPerSecond) {
  /** Half of these cost a search about what one more small segment would. */
  private static final int USUAL_DOCUMENTS = 1 << 13;

  private static final int LOAD_DOCUMENTS = 1 << 16;

  /** While searches come, puts wait rather than leave more documents than this in buffers. */
  private static final int MAX_SEARCHED_DOCUMENTS = 1 << 15;

  /** A buffer that grew for longer would keep puts waiting for its flush when searches begin. */
  private static final long YOUNG_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** The first search of a load's buffer inverts it, which takes about 50 ms at this size. */
  private static final long MAX_LOAD_BYTES = 128 << 20;

  /** So that a load of long documents is soon noticed. */
  private static final long MAX_UNSEARCHED_BYTES = 32 << 20;

  private static final double NEARLY_DUE = 0.7;

  public BufferLimits(BufferBudget budget, int maxFrozen, BooleanSupplier searched) {
    this(budget, maxFrozen, searched, 4 << 20);
  }

  boolean isDue(VersionBuffer open) {
    return ripeness(open) >= 1;
  }

  /** From 0, for an empty buffer, to 1 or more, at which it is due. */
  private double ripeness(VersionBuffer open) {
    int mostDocuments =
        open.isForLoad() && open.ageNanos() <= YOUNG_NANOS ? LOAD_DOCUMENTS : USUAL_DOCUMENTS;
    long mostBytes =
        open.isForLoad()
            ? MAX_LOAD_BYTES
            : searched.getAsBoolean() ? budget.totalBytes() : MAX_UNSEARCHED_BYTES;
    return Math.max(
        (double) open.heapBytes() / Math.min(mostBytes, shareBytes()),
        (double) open.documentCount() / mostDocuments);
  }

  /** Whether searches would pay for a needless segment, if it were flushed now. */
  boolean isPremature(VersionBuffer open) {
    return searched.getAsBoolean() && !open.isEmpty() && ripeness(open) < NEARLY_DUE;
  }

  /**
   * Whether it must take no more. Searches would invert each snapshot of a load's buffer. And
   * arrays grow by doubling, so one that had all the room would pass it by as much again.
   */
  boolean isOverdue(VersionBuffer open) {
    return open.heapBytes() >= shareBytes() || (open.isForLoad() && searched.getAsBoolean());
  }

  /** Whether the buffer after this one should be made for a load. */
  boolean isLoading(VersionBuffer last) {
    return !searched.getAsBoolean()
        && last.documentCount() > 0
        && last.heapBytes() > loadBytesPerSecond * (last.ageNanos() / 1e9);
  }

  /** From 0, for empty buffers, to 1 or more, at which puts wait. */
  double fill(int documents) {
    int maxDocuments =
        searched.getAsBoolean() ? MAX_SEARCHED_DOCUMENTS : (maxFrozen + 1) * LOAD_DOCUMENTS;
    return Math.max(
        (double) budget.held().bytes() / budget.totalBytes(), (double) documents / maxDocuments);
  }

  private long shareBytes() {
    return budget.totalBytes() / (maxFrozen + 1);
  }
}
