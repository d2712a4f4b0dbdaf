package quillstone.search;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;

/**
 * The processor time that one search has for its present turn. By the wall clock, a cheap search
 * that met a collection or a busy machine would pass for a costly one.
 */
final class CpuBudget {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Most searches end within this. */
  private static final long SHORT_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /**
   * Reading the processor time is a system call. So one part in so many of a turn goes by the wall
   * clock, and few searches outlast that, however slow the machine.
   */
  private static final int UNMEASURED_ONE_IN = 8;

  /** No ordinary step takes a turn nearly so far past its end. */
  private static final long OVERRUN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** One search in fifty takes longer, and those behind it then have as long again to wait. */
  private static final long LONG_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Hears, on the search's own thread and once in a turn, that the turn has become long. */
  static final ScopedValue<Runnable> ON_LONG_TURN = ScopedValue.newInstance();

  private static final int RETRY_FACTOR = 4;

  private long nanos;
  private long unmeasuredNanos;
  private long leastNextNanos;
  private boolean measuring;
  private boolean isLong;
  private long endCpuNanos;
  private long startNanos;

  /** It cannot be spent before this moment. */
  private long earliestEndNanos;

  void startTurn(long offeredNanos) {
    nanos = Math.max(offeredNanos, leastNextNanos);
    leastNextNanos = 0;
    measuring = false;
    isLong = false;
    startNanos = System.nanoTime();
    unmeasuredNanos = Math.max(SHORT_NANOS, nanos / UNMEASURED_ONE_IN);
    earliestEndNanos = startNanos + unmeasuredNanos;
  }

  /** Until it has, a turn is too short to be worth ending for any reason. */
  boolean hasRunLong() {
    return System.nanoTime() - startNanos >= SHORT_NANOS;
  }

  /** For work that cannot pause, was cut short and must start again. */
  void lengthenNextTurn() {
    leastNextNanos = RETRY_FACTOR * nanos;
  }

  /** Whether a step has gone on long after the turn's end, and not just waited. */
  boolean isOverrun() {
    return isSpent() && THREADS.getCurrentThreadCpuTime() - endCpuNanos > OVERRUN_NANOS;
  }

  boolean isSpent() {
    long now = System.nanoTime();
    if (!isLong && now - startNanos >= LONG_NANOS && ON_LONG_TURN.isBound()) {
      isLong = true;
      ON_LONG_TURN.get().run();
    }
    if (now - earliestEndNanos < 0) {
      return false;
    }
    long cpuNanos = THREADS.getCurrentThreadCpuTime();
    if (!measuring) {
      measuring = true;
      endCpuNanos = cpuNanos + nanos - unmeasuredNanos;
    }
    long left = endCpuNanos - cpuNanos;
    earliestEndNanos = now + left;
    return left <= 0;
  }
}
