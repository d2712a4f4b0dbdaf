package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The queue that a coordinator's own loop amounts to. A full loop works its searches off in
 * convoys, and is prompt for a moment after each, so the latest tick says little and this takes a
 * mean over time. Not thread-safe. See journal/a-full-loop.md.
 */
final class LoopLag {
  /** It spans a convoy and the lull after it. */
  private static final double MEMORY_NANOS = MILLISECONDS.toNanos(150);

  /**
   * A loop that is prompt only because searches are refused would be swamped again as soon as its
   * queue was forgotten.
   */
  private static final double MEMORY_WHILE_REFUSING_NANOS = MILLISECONDS.toNanos(600);

  /**
   * A tick counts as at most so many times as late as the one before. A collection or a busy host
   * delays a single one, and fewer searches would not have helped it.
   */
  private static final int GROWTH = 3;

  private static final long LONGEST_NANOS = MILLISECONDS.toNanos(50);

  /** A loop with time to spare is this late too, behind one batch's work. */
  private static final long HARMLESS_NANOS = MILLISECONDS.toNanos(2);

  /**
   * A search stands in a leaf's queue once. It stands in this one about so often: for its start,
   * its marks, and the ticks and replies of its pilot, its ranking and its hedges.
   */
  private static final int TURNS = 10;

  /** Fewer searches are not what fills a loop, so holding them back would not relieve it. */
  private static final int FEWEST_SEARCHES = 16;

  private double meanNanos;
  private long previousNanos;
  private long notedNanos;

  LoopLag(long nowNanos) {
    notedNanos = nowNanos;
  }

  /**
   * Hears how late each tick began.
   *
   * @param refusing whether searches have lately been refused
   */
  void note(long latenessNanos, boolean refusing, long nowNanos) {
    long gapNanos = nowNanos - notedNanos;
    notedNanos = nowNanos;
    long lateNanos = Math.clamp(Math.min(latenessNanos, GROWTH * previousNanos), 0, LONGEST_NANOS);
    previousNanos = latenessNanos;
    double weight =
        lateNanos > meanNanos
            ? Math.min(gapNanos, LONGEST_NANOS) / MEMORY_NANOS
            : gapNanos
                / (refusing && meanNanos > HARMLESS_NANOS
                    ? MEMORY_WHILE_REFUSING_NANOS
                    : MEMORY_NANOS);
    meanNanos += (lateNanos - meanNanos) * Math.min(1, weight);
  }

  /** How long a search waits for the loop in all, because so many are under way. */
  long queueNanos(int searches) {
    return searches < FEWEST_SEARCHES
        ? 0
        : (long) (TURNS * Math.max(0, meanNanos - HARMLESS_NANOS));
  }
}
