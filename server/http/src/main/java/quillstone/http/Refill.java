package quillstone.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * Tells when a pipeline that stalled has been caught up with. An empty socket does not show it: a
 * full one held its sender back, which sends the rest only once it learns of the room. Owned by the
 * connection's event loop.
 */
final class Refill {
  /** A sender that a full socket held back has sent the rest once it has been read for so long. */
  static final long NANOS = MILLISECONDS.toNanos(500);

  /** A sound pipeline of large bodies stops more briefly, and too often ever to seem caught up. */
  private static final long STALL_NANOS = SECONDS.toNanos(1);

  private final LongSupplier clock;
  private boolean holding;
  private long changedNanos;
  private boolean awaited;

  Refill(LongSupplier clock) {
    this.clock = clock;
  }

  void noteHoldingBack(boolean holds) {
    if (holds != holding) {
      long nowNanos = clock.getAsLong();
      awaited = holding ? awaited || nowNanos - changedNanos >= STALL_NANOS : !isOver();
      holding = holds;
      changedNanos = nowNanos;
    }
  }

  boolean isOver() {
    return !awaited || (!holding && clock.getAsLong() - changedNanos >= NANOS);
  }
}
