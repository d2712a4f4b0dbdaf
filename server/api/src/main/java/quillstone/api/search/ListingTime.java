package quillstone.api.search;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import quillstone.http.ApiException;

/**
 * The time that a scroll's first page gets beside its timeout: all that its listing has taken, up
 * to the last step that ended. So only a listing that stands still runs out of time. Thread-safe.
 */
final class ListingTime {
  private final LongSupplier nanos;
  private final BooleanSupplier clientWaits;

  private long beganNanos;
  private boolean adding;
  private volatile long addedNanos;

  ListingTime(LongSupplier nanos, BooleanSupplier clientWaits) {
    this.nanos = nanos;
    this.clientWaits = clientWaits;
  }

  /** From now on each step adds to the time. */
  synchronized void begin() {
    beganNanos = nanos.getAsLong();
    adding = true;
  }

  synchronized void endStep() {
    if (adding) {
      addedNanos = nanos.getAsLong() - beganNanos;
    }
  }

  /** Also ends a listing that nobody waits for. */
  void endStepOrGiveUp() {
    if (!clientWaits.getAsBoolean()) {
      throw ApiException.overloaded("the client hung up while its scroll's matches were listed");
    }
    endStep();
  }

  long addedNanos() {
    return addedNanos;
  }
}
