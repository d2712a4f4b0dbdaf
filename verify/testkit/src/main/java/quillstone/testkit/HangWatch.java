package quillstone.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a hang from a busy machine. It counts time by the clock, but while a process has threads
 * that are ready to run, only as much as it was given a processor. So a deadlock reaches the limit
 * as soon as on an idle machine, and an endless loop after as much work.
 */
public final class HangWatch {
  private static final long LOOK_MILLIS = 250;

  private HangWatch() {}

  /** Whether the process's work ends, well or not, within the limit. */
  public static boolean endsWithin(
      Duration limit, ProcessHandle process, CompletableFuture<?> work) {
    for (long leftNanos = limit.toNanos(); leftNanos > 0 && !work.isDone(); ) {
      long startNanos = System.nanoTime();
      long computedNanos = computedNanos(process);
      if (work.handle((_, _) -> true).completeOnTimeout(false, LOOK_MILLIS, MILLISECONDS).join()) {
        return true;
      }
      long passedNanos = System.nanoTime() - startNanos;
      leftNanos -=
          wantsProcessor(process)
              ? Math.clamp(computedNanos(process) - computedNanos, 0, passedNanos)
              : passedNanos;
    }
    return work.isDone();
  }

  private static long computedNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  /** Leaves out the caller. Only Linux tells, so elsewhere all time counts. */
  private static boolean wantsProcessor(ProcessHandle process) {
    try (var threads = Files.list(Path.of("/proc", Long.toString(process.pid()), "task"))) {
      Path caller = Path.of("/proc/thread-self").toRealPath();
      return threads.anyMatch(thread -> !thread.equals(caller) && isReady(thread));
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  private static boolean isReady(Path thread) {
    try {
      return Files.readString(thread.resolve("stat"), ISO_8859_1).contains(") R ");
    } catch (IOException _) {
      return false; // It has just ended.
    }
  }
}
