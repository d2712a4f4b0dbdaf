package quillstone.microbench;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Adds up the CPU time of one kind of work, on whichever threads do it. */
final class CpuClock {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final LongAdder nanos = new LongAdder();

  static long threadNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  <T> T get(Supplier<T> work) {
    long start = threadNanos();
    T result = work.get();
    nanos.add(threadNanos() - start);
    return result;
  }

  double micros() {
    return nanos.sum() / 1e3;
  }
}
