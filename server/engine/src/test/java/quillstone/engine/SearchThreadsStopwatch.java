package quillstone.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;

/**
 * Times a search as an idle machine would. It adds up what the scheduler's threads compute, and the
 * time in which all of them rest or are blocked. So it leaves out only their waits for a processor,
 * and where there are none it shows at least the time by the clock.
 */
final class SearchThreadsStopwatch {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final List<Thread> threads =
      Thread.getAllStackTraces().keySet().stream()
          .filter(thread -> thread.getName().matches("index-search-\\d+"))
          .toList();
  private final long computedBeforeNanos = computedNanos();

  /** Returns the time since it was made, once the search has ended or the limit has passed. */
  Duration awaitEnd(Future<?> search, Duration limit) {
    assertThat(threads).as("the scheduler's threads").isNotEmpty();
    long restedNanos = 0;
    long lookedNanos = System.nanoTime();
    Duration time;
    boolean ended;
    do {
      LockSupport.parkNanos(MILLISECONDS.toNanos(1));
      ended = search.isDone();
      long nowNanos = System.nanoTime();
      if (threads.stream().noneMatch(thread -> thread.getState() == Thread.State.RUNNABLE)) {
        restedNanos += nowNanos - lookedNanos;
      }
      lookedNanos = nowNanos;
      time = Duration.ofNanos(computedNanos() - computedBeforeNanos + restedNanos);
    } while (!ended && time.compareTo(limit) < 0);
    return time;
  }

  private long computedNanos() {
    return threads.stream().mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId())).sum();
  }
}
