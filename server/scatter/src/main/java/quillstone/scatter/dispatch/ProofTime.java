package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long one asker's calls wait for proofs by peers while it has no marks. All work shares that
 * wait, so it is no queue: less work would not shorten it, and a fellow would make it wait as long.
 * A leaf that takes far longer than the others is late all the same.
 */
final class ProofTime {
  private static final long FIRST_GUESS_NANOS = MILLISECONDS.toNanos(15);

  /** Each proof moves the median by one of so many parts. */
  private static final int STEPS = 16;

  /** Few proofs of a sound leaf take longer than this many times the median. */
  private static final int MEDIANS = 2;

  private long medianNanos = FIRST_GUESS_NANOS;

  /** The most that is taken off a call's wait, and all that is until its leaf has told. */
  long allowedNanos() {
    return MEDIANS * medianNanos;
  }

  /** Hears how long a call has waited, and returns how much of that is allowed. */
  long allow(long proofNanos) {
    if (proofNanos > 0) {
      medianNanos += Long.signum(proofNanos - medianNanos) * (medianNanos / STEPS);
    }
    return Math.min(proofNanos, allowedNanos());
  }
}
