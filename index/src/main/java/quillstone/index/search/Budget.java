package quillstone.index.search;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;

/**
 * An allowance of this thread's processor time. By the wall clock, a cheap search that met a
 * collection or a busy machine would pass for a costly one.
 */
final class Budget {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Reading the processor time is a system call. Most searches end within this, and make none. */
  private static final long UNMEASURED_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  private final long nanos;
  private boolean measuring;
  private long endCpuNanos;

  /** It cannot be spent before this moment. */
  private long earliestEndNanos = System.nanoTime() + UNMEASURED_NANOS;

  Budget(long nanos) {
    this.nanos = nanos;
  }

  boolean isSpent() {
    long now = System.nanoTime();
    if (now - earliestEndNanos < 0) {
      return false;
    }
    long cpuNanos = THREADS.getCurrentThreadCpuTime();
    if (!measuring) {
      measuring = true;
      endCpuNanos = cpuNanos + nanos - UNMEASURED_NANOS;
    }
    long left = endCpuNanos - cpuNanos;
    earliestEndNanos = now + left;
    return left <= 0;
  }
}
