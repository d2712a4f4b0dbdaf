package quillstone.search;

import io.micrometer.core.instrument.MeterRegistry;
import quillstone.search.facet.BucketTables;

/** The threads and the cache that the searches of all of a node's collections share. */
public final class SearchThreads implements AutoCloseable {
  final SearchScheduler scheduler;
  final BucketTables bucketTables = new BucketTables();

  /**
   * Starts the threads.
   *
   * @param costlyCores how many of the threads costly searches may keep busy while others wait
   */
  public SearchThreads(int threads, double costlyCores, MeterRegistry meters) {
    scheduler = new SearchScheduler(threads, costlyCores, meters);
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
