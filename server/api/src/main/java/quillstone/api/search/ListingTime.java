package quillstone.api.search;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import quillstone.http.Limits;

/**
 * The time that a scroll's first page gets beside its timeout: all that its listing has taken, up
 * to the last step that ended. So only a listing that stands still runs out of time. Thread-safe.
 */
final class ListingTime {
  private final LongSupplier nanos;
  private final BooleanSupplier clientWaits;

  private volatile long addedNanos;

  ListingTime(LongSupplier nanos, BooleanSupplier clientWaits) {
    this.nanos = nanos;
    this.clientWaits = clientWaits;
  }

  /** Gives what to call at the end of each step of a listing that begins now. */
  Runnable begin() {
    long beganNanos = nanos.getAsLong();
    return () -> addSince(beganNanos);
  }

  private synchronized void addSince(long beganNanos) {
    if (clientWaits.getAsBoolean()) {
      addedNanos = Math.min(nanos.getAsLong() - beganNanos, Limits.TIMEOUT.toNanos());
    }
  }

  long addedNanos() {
    return addedNanos;
  }
}
