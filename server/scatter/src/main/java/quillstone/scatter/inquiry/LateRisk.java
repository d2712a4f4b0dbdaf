package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import quillstone.model.runtime.Loop;
import quillstone.model.search.Margin;

/**
 * Estimates the share of searches that would be late with the {@link Margin#LEAN} margin. That
 * takes both a search that runs to its cutoff and a stall just then, so it is the product of two
 * shares. Thread-safe. See journal/the-margin.md.
 */
final class LateRisk {
  /** Half of what a coordinator may answer late, since the estimate follows its causes. */
  private static final double BEARABLE_SHARE = 0.00005;

  /** The lean margin absorbs this much of a stall. */
  private static final long ABSORBED_NANOS = MILLISECONDS.toNanos(15);

  /** However calm it has been, it expects to be held up for this share of the time. */
  private static final double UNFORESEEN_SHARE = 0.001;

  private static final double MEMORY_NANOS = SECONDS.toNanos(10);

  private final Loop clock;

  // Each fades with age: the searches that ended, those of them that were cut off, and the time in
  // which a cutoff would have led to a late answer.
  private double ended;
  private double cut;
  private double exposedNanos;

  private long fadedNanos;
  private long exposedUntilNanos;

  LateRisk(Loop clock) {
    this.clock = clock;
    fadedNanos = clock.nanos();
    exposedUntilNanos = fadedNanos;
  }

  /** Notes that a thread was held up until now. Many may tell of one stall, which counts once. */
  synchronized void noteStall(long stallNanos) {
    if (stallNanos > ABSORBED_NANOS && stallNanos <= StallMargin.LONGEST_NANOS) {
      fade();
      long untilNanos = fadedNanos - ABSORBED_NANOS;
      exposedNanos += Math.clamp(untilNanos - exposedUntilNanos, 0, stallNanos - ABSORBED_NANOS);
      exposedUntilNanos = untilNanos;
    }
  }

  synchronized void noteEnded(boolean atCutoff) {
    fade();
    ended++;
    cut += atCutoff ? 1 : 0;
  }

  /** The next search is taken to be cut off, so a few that were not prove nothing. */
  synchronized boolean isBearable() {
    fade();
    double exposedShare = UNFORESEEN_SHARE + exposedNanos / MEMORY_NANOS;
    return (cut + 1) / (ended + 1) * exposedShare < BEARABLE_SHARE;
  }

  private void fade() {
    long nowNanos = clock.nanos();
    double kept = Math.max(0, 1 - (double) (nowNanos - fadedNanos) / MEMORY_NANOS);
    fadedNanos = nowNanos;
    ended *= kept;
    cut *= kept;
    exposedNanos *= kept;
  }
}
