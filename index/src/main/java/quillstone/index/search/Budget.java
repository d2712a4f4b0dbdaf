package quillstone.index.search;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * An allowance of this thread's processor time. By the wall clock, a cheap search that met a
 * collection or a busy machine would pass for a costly one.
 */
final class Budget {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final long endCpuNanos;

  /** Reading the processor time is a system call, and is pointless before this moment. */
  private long earliestEndNanos;

  Budget(long nanos) {
    endCpuNanos = THREADS.getCurrentThreadCpuTime() + nanos;
    earliestEndNanos = System.nanoTime() + nanos;
  }

  boolean isSpent() {
    long now = System.nanoTime();
    if (now - earliestEndNanos < 0) {
      return false;
    }
    long left = endCpuNanos - THREADS.getCurrentThreadCpuTime();
    earliestEndNanos = now + left;
    return left <= 0;
  }
}
