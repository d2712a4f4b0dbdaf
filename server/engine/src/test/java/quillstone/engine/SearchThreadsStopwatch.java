package quillstone.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Times a search as an idle machine would. It adds up what the scheduler's threads compute, and the
 * time in which all of them rest or are blocked. Collections and system calls count too, since it
 * never shows less than the clock does without the waits for a processor that Linux reports.
 */
final class SearchThreadsStopwatch {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final List<Thread> threads =
      Thread.getAllStackTraces().keySet().stream()
          .filter(thread -> thread.getName().matches("index-search-\\d+"))
          .toList();
  private final long computedBeforeNanos = computedNanos();
  private final long queuedBeforeNanos = queuedNanos();
  private final long startNanos = System.nanoTime();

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
    long unqueuedNanos = System.nanoTime() - startNanos - (queuedNanos() - queuedBeforeNanos);
    return Duration.ofNanos(Math.max(time.toNanos(), unqueuedNanos));
  }

  /** How long the scheduler's threads have waited for a processor, or 0 where that is not told. */
  private static long queuedNanos() {
    File[] tasks = new File("/proc/self/task").listFiles();
    return tasks == null ? 0 : Stream.of(tasks).mapToLong(task -> queuedNanos(task.toPath())).sum();
  }

  private static long queuedNanos(Path task) {
    try {
      return Files.readString(task.resolve("comm")).startsWith("index-search-")
          ? Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ", 3)[1])
          : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  private long computedNanos() {
    return threads.stream().mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId())).sum();
  }
}
