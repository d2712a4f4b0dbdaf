package quillstone.store;

import java.time.Duration;
import quillstone.index.io.BlockPool;
import quillstone.model.runtime.HeapShare;

/**
 * What a store may use. Besides these threads it has a dozen that are mostly idle.
 *
 * @param applyThreads analyze and compress the documents written
 * @param flushThreads all but one are used only when writes come faster than one can flush
 * @param threadsBesideSearches how many of each of those two kinds work while searches come
 * @param upkeepShare how much of its time a flushing or merging thread works while searches come
 * @param bufferBytes the heap for write buffers, frozen ones included
 * @param mergeBytes the heap for merges, which bounds the size of a segment
 * @param deadTextAge how long superseded text stays in a segment before that is rewritten
 * @param badSectorAge how long a read must fail, on a disk that otherwise works, to count as damage
 * @param pool the memory for segments, which any number of stores may share
 */
public record StoreSettings(
    int applyThreads,
    int flushThreads,
    int threadsBesideSearches,
    double upkeepShare,
    long bufferBytes,
    long mergeBytes,
    Duration deadTextAge,
    Duration badSectorAge,
    BlockPool pool) {
  /** It leaves four hours of the promised day for the rewriting. */
  private static final Duration DEAD_TEXT_AGE = Duration.ofHours(20);

  private static final long MIN_RESTING_BYTES = 16 << 20;

  public static final Duration BAD_SECTOR_AGE = Duration.ofSeconds(30);

  public StoreSettings(
      int applyThreads,
      int flushThreads,
      int threadsBesideSearches,
      double upkeepShare,
      long bufferBytes,
      long mergeBytes,
      Duration deadTextAge) {
    this(
        applyThreads,
        flushThreads,
        threadsBesideSearches,
        upkeepShare,
        bufferBytes,
        mergeBytes,
        deadTextAge,
        BAD_SECTOR_AGE,
        BlockPool.ofProcess());
  }

  public StoreSettings {
    if (applyThreads < 1 || flushThreads < 1 || threadsBesideSearches < 1) {
      throw new IllegalArgumentException("the store needs at least one thread of each kind");
    }
    if (upkeepShare <= 0 || upkeepShare > 1) {
      throw new IllegalArgumentException("the share of upkeep must be above 0 and at most 1");
    }
  }

  /**
   * Puts are refused once the stores' {@link SegmentStore#restingBytes} come to so much. It is
   * {@link HeapShare#SEGMENTS}, which is as large as the merges' rows.
   */
  public long restingBytes() {
    return Math.max(MIN_RESTING_BYTES, mergeBytes);
  }

  public StoreSettings withPool(BlockPool other) {
    return new StoreSettings(
        applyThreads,
        flushThreads,
        threadsBesideSearches,
        upkeepShare,
        bufferBytes,
        mergeBytes,
        deadTextAge,
        badSectorAge,
        other);
  }

  /** A third of the buffers' share is for flushed ones that searches still read. */
  public static StoreSettings forMachine(int cores, long heapBytes) {
    return new StoreSettings(
        Math.clamp(cores - 1, 1, 4),
        Math.clamp(cores / 2, 1, 3),
        Math.max(1, cores / 3),
        Math.clamp(cores / 10.0, 0.2, 1),
        HeapShare.WRITE_BUFFERS.of(heapBytes) * 2 / 3,
        HeapShare.MERGES.of(heapBytes) + HeapShare.SMALL_MERGES.of(heapBytes),
        DEAD_TEXT_AGE);
  }
}
