package quillstone.search;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Reports the processor time of a long search while it runs, so that its asker can tell a costly
 * search from a slow node. Owned by the thread whose turn it is.
 */
final class ComputeMeter {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A reading is a system call. Most searches end within this, and make none. */
  private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final LongConsumer listener;
  private boolean measuring;
  private long readNanos;
  private long cpuNanos;

  ComputeMeter(LongConsumer listener) {
    this.listener = listener;
  }

  void startTurn() {
    readNanos = System.nanoTime();
    cpuNanos = measuring ? THREADS.getCurrentThreadCpuTime() : 0;
  }

  /** Cheap enough to call at every step. */
  void poll() {
    if (System.nanoTime() - readNanos >= GAP_NANOS) {
      read();
    }
  }

  void endTurn() {
    if (measuring) {
      read();
    }
  }

  private void read() {
    long usedNanos = THREADS.getCurrentThreadCpuTime();
    listener.accept(measuring ? usedNanos - cpuNanos : 0);
    measuring = true;
    cpuNanos = usedNanos;
    readNanos = System.nanoTime();
  }
}
