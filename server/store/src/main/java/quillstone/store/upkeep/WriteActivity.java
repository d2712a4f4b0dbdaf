package quillstone.store.upkeep;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Tells whether a store has so few writes that it can afford to tidy. Owned by one thread. */
final class WriteActivity {
  private static final long SAMPLE_NANOS = SECONDS.toNanos(2);
  private static final int QUIET_CHANGES_PER_SECOND = 200;

  /**
   * A load that has paused for so long has most likely ended, and searches may be about to come.
   */
  private static final long ENDED_NANOS = MILLISECONDS.toNanos(700);

  private long sampledNanos;
  private long sampledChanges;
  private long changedNanos;
  private long lastChanges;
  private boolean quiet;

  WriteActivity(long nowNanos) {
    sampledNanos = nowNanos;
    changedNanos = nowNanos;
  }

  /** Puts that wait for a flush make no changes, but the node is far from quiet. */
  boolean isQuiet(long nowNanos, long changes, boolean putsWait) {
    if (changes != lastChanges || putsWait) {
      lastChanges = changes;
      changedNanos = nowNanos;
    }
    if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
      double perSecond = (changes - sampledChanges) * 1e9 / (nowNanos - sampledNanos);
      quiet = perSecond < QUIET_CHANGES_PER_SECOND && !putsWait;
      sampledNanos = nowNanos;
      sampledChanges = changes;
    }
    return quiet || (changes > 0 && nowNanos - changedNanos >= ENDED_NANOS);
  }
}
