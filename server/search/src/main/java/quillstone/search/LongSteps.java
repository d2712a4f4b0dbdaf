package quillstone.search;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import quillstone.search.ScheduledWork.Progress;

/**
 * The searches whose steps are too long for the turns of the {@link CostlyBacklog}. They take turns
 * on threads of their own, and so hold up only each other. Thread-safe.
 */
final class LongSteps implements AutoCloseable {
  /** Each has overrun two turns to get here, so this is over a minute of such searches. */
  private static final int MAX_WAITING = 1024;

  private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ThreadPoolExecutor pool;

  LongSteps(int threads) {
    pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_WAITING),
            Thread.ofPlatform().daemon().name("index-search-long-", 1).factory());
    pool.allowCoreThreadTimeOut(true);
  }

  void add(ScheduledWork work) {
    try {
      pool.execute(() -> takeTurn(work));
    } catch (RejectedExecutionException _) {
      work.giveUp();
    }
  }

  private void takeTurn(ScheduledWork work) {
    if (pool.isShutdown()) {
      work.giveUp();
    } else if (work.runFor(TURN_NANOS) == Progress.UNFINISHED) {
      add(work);
    }
  }

  @Override
  public void close() {
    pool.close();
  }
}
