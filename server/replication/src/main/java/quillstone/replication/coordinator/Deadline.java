package quillstone.replication.coordinator;

import java.util.concurrent.TimeUnit;
import quillstone.model.runtime.Loop;

/** The time that a client has allowed. A patient client counts only the time without progress. */
final class Deadline {
  /** Progress extends no call that is older than this. */
  private static final long LONGEST_NANOS = TimeUnit.MINUTES.toNanos(30);

  private final Loop loop;
  private final long calledNanos;
  private final long timeoutNanos;
  private final boolean patient;
  private long startNanos;
  private long progressNanos;
  private long longestStallNanos;

  Deadline(Loop loop, long timeoutNanos, boolean patient) {
    this.loop = loop;
    this.calledNanos = loop.nanos();
    this.startNanos = calledNanos;
    this.progressNanos = calledNanos;
    this.timeoutNanos = timeoutNanos;
    this.patient = patient;
  }

  /** Notes progress. After a pause, replies from before it must not revive a call that ran out. */
  void extend() {
    longestStallNanos = longestStallNanos();
    progressNanos = loop.nanos();
    if (patient && !hasSpent(1) && loop.nanos() - calledNanos < LONGEST_NANOS) {
      startNanos = loop.nanos();
    }
  }

  long nowNanos() {
    return loop.nanos();
  }

  /** The longest time that the call has gone without progress. */
  long longestStallNanos() {
    return Math.max(longestStallNanos, loop.nanos() - progressNanos);
  }

  /** The time until this share of the timeout is spent, which is negative once it has been. */
  long nanosUntil(double share) {
    return (long) (timeoutNanos * share) - (loop.nanos() - startNanos);
  }

  boolean hasSpent(double share) {
    return nanosUntil(share) <= 0;
  }
}
