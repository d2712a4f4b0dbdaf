package quillstone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Keeps a third of a core for a thread of the optimizing compiler while it has work. Cold code
 * fills a node, a full node has many threads runnable, and as one of them the compiler would get a
 * seventh of a core, so the node would stay cold. Until it has been short for some seconds it
 * yields to the searches: a burst takes rare paths, and so brings it work just when they need the
 * whole core.
 */
final class CompilerShare {
  /** As for merges. */
  private static final int RESTING_NICENESS = 10;

  private static final int STEP = 2;

  /** A shorter wait is one method's, and no backlog. */
  private static final long LONG_WAIT_NANOS = MILLISECONDS.toNanos(500);

  private final HeadStart headStart;
  private long ranNanos;
  private long waitedNanos;
  private int niceness;

  CompilerShare(HeadStart headStart) {
    this.headStart = headStart;
  }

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
    int raise = niceness > STEP ? 2 * STEP : STEP;
    niceness =
        Math.clamp(
            niceness + (starved ? -raise : STEP), ThreadTiers.LEAST_NICENESS, RESTING_NICENESS);
    return headStart.spend(ran) ? ThreadTiers.LEAST_NICENESS : niceness;
  }
}
