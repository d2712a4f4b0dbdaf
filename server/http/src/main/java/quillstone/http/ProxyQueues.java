package quillstone.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells whether a request that comes just after a pause may have waited through it at a proxy. A
 * proxy queues a request only behind others that the node has not answered, and sends it on when
 * one of those ends. So a request that follows no such end is as new as it looks. Thread-safe.
 */
final class ProxyQueues {
  /** A queue behind a shorter wait is one that no pause has made. */
  private static final long LONG_WAIT_NANOS = SECONDS.toNanos(1);

  /** A busy proxy may take longer over one request, but it then ends others all the while. */
  private static final long FORWARDING_NANOS = MILLISECONDS.toNanos(500);

  private final AtomicLong movingUntilNanos = new AtomicLong(Long.MIN_VALUE);

  /** Whether others may have waited for long behind this request. */
  boolean mayHoldUpOthers(Silence silence, long nowNanos) {
    return nowNanos - sinceNanos(silence) >= LONG_WAIT_NANOS;
  }

  /** Notes when such a request ended. Call it before its answer leaves. */
  void noteEnd(long nanos) {
    movingUntilNanos.accumulateAndGet(nanos + FORWARDING_NANOS, Math::max);
  }

  /** When the silence may have begun. That moves back if others' waits come to light later. */
  long sinceNanos(Silence silence) {
    return silence.cameNanos() < movingUntilNanos.get()
        ? silence.queuedSinceNanos()
        : silence.shownSinceNanos();
  }
}
