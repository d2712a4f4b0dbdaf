package quillstone.search;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.runtime.HeapShare;
import quillstone.search.facet.BucketTables;
import quillstone.search.remember.RankingMemory;

/** The threads and the caches that the searches of all of a node's collections share. */
public final class SearchThreads implements AutoCloseable {
  /** About 100,000 rankings of 20 hits, or fewer in a heap under 4 GB. */
  private static final int MOST_RANKING_BYTES = 32 << 20;

  final SearchScheduler scheduler;
  final RankingMemory rankings;
  final Counter tableRankings;
  final BucketTables bucketTables = new BucketTables();

  /**
   * Starts the threads.
   *
   * @param costlyCores how many of the threads costly searches may keep busy while others wait
   */
  public SearchThreads(int threads, double costlyCores, MeterRegistry meters) {
    this(threads, costlyCores, HeapAccount.processBytes(), meters);
  }

  /** The same, with caches as for a heap of this size. */
  public SearchThreads(int threads, double costlyCores, long heapBytes, MeterRegistry meters) {
    scheduler = new SearchScheduler(threads, costlyCores, meters);
    tableRankings = meters.counter("quillstone.index.table.rankings");
    rankings =
        new RankingMemory(
            (int) Math.min(MOST_RANKING_BYTES, HeapShare.RANKINGS.of(heapBytes)), meters);
  }

  public int count() {
    return scheduler.parallelism();
  }

  /** Waits for the turns that are running, and declines all other jobs. */
  @Override
  public void close() {
    scheduler.close();
  }
}
