package quillstone.replication.coordinator;

import quillstone.model.runtime.Loop;

/** The time that a client has allowed. */
final class Deadline {
  private final Loop loop;
  private final long startNanos;
  private final long timeoutNanos;

  Deadline(Loop loop, long timeoutNanos) {
    this.loop = loop;
    this.startNanos = loop.nanos();
    this.timeoutNanos = timeoutNanos;
  }

  /** The time until this share of the timeout is spent, which is negative once it has been. */
  long nanosUntil(double share) {
    return (long) (timeoutNanos * share) - (loop.nanos() - startNanos);
  }

  boolean hasSpent(double share) {
    return nanosUntil(share) <= 0;
  }
}
