package quillstone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Keeps a third of a core for a thread of the optimizing compiler while it has work. Cold code
 * fills a node, a full node has many threads runnable, and as one of them the compiler would get a
 * seventh of a core, so the node would stay cold. A fixed high priority would instead delay
 * searches on a node that has room for both.
 */
final class CompilerShare {
  /** The lowest that the sample systemd unit allows. */
  private static final int LEAST_NICENESS = -8;

  private static final int STEP = 2;

  /** A shorter wait is one method's, and no backlog. */
  private static final long LONG_WAIT_NANOS = MILLISECONDS.toNanos(500);

  private long ranNanos;
  private long waitedNanos;
  private int niceness;

  /**
   * Called once a second with the thread's totals of running and of waiting for a core. Returns
   * what to add to the process's niceness for it.
   */
  int niceness(long totalRanNanos, long totalWaitedNanos) {
    long ran = totalRanNanos - ranNanos;
    long waited = totalWaitedNanos - waitedNanos;
    ranNanos = totalRanNanos;
    waitedNanos = totalWaitedNanos;
    boolean starved = waited > LONG_WAIT_NANOS && waited > 2 * ran;
    niceness = Math.clamp(niceness + (starved ? -STEP : STEP), LEAST_NICENESS, 0);
    return niceness;
  }
}
