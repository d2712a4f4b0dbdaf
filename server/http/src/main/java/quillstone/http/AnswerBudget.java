package quillstone.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;

/**
 * Bounds the memory of answers, from when their parts are built until their last byte has left.
 * Thread-safe.
 */
final class AnswerBudget {
  private final long capacity;
  private final ServerClock clock;
  private final Allowance held;
  private volatile long lastRefusalNanos = Long.MIN_VALUE;

  AnswerBudget(String what, long capacity, ServerClock clock, MeterRegistry meters) {
    this.clock = clock;
    this.capacity = capacity;
    held = Allowance.of(HeapShare.RESPONSES, capacity);
    meters.gauge(
        "quillstone.http.bytes.in.flight", Tags.of("of", what), held, Allowance::heldBytes);
  }

  boolean isHalfFull() {
    return held.heldBytes() > capacity / 2;
  }

  /** An answer to a write is not refusable: that would tell its client that nothing was written. */
  Share open(boolean refusable) {
    return new Share(refusable);
  }

  /** What one answer holds. */
  final class Share implements AnswerRoom {
    private final boolean refusable;
    private volatile long bytes;
    private long bytesOfParts;
    private boolean outgrown;
    private boolean settled;

    private Share(boolean refusable) {
      this.refusable = refusable;
    }

    /** Holds at least this much from now on, or throws a 429, or a 400 if it could never fit. */
    synchronized void growTo(long totalBytes) {
      long moreBytes = totalBytes - bytes;
      if (moreBytes <= 0) {
        return;
      }
      boolean exempt = !refusable || totalBytes <= Limits.TINY_RESPONSE_BYTES;
      if (!exempt && totalBytes > capacity) {
        outgrown = true;
        throw tooLarge();
      }
      if (exempt) {
        held.take(moreBytes);
      } else if (!held.tryFit(moreBytes, bytes)) {
        lastRefusalNanos = clock.nanos();
        throw ApiException.overloaded(
            "this node holds its limit of "
                + held.roomBytes()
                + " bytes of responses: try again shortly");
      }
      bytes = totalBytes;
    }

    /** Holds exactly this much, which is in memory already. */
    synchronized void settleAt(long totalBytes) {
      settled = true;
      holdExactly(totalBytes);
    }

    @Override
    public Part newPart() {
      return new HeldPart();
    }

    @Override
    public synchronized void requireNeverOutgrown() {
      if (outgrown) {
        throw tooLarge();
      }
    }

    private ApiException tooLarge() {
      return ApiException.badRequest(
          "the response would pass this node's limit of %d bytes: ask for fewer hits or less _source, or for fewer buckets, fields or indices"
              .formatted(capacity));
    }

    private final class HeldPart implements Part {
      private long own;

      @Override
      public void resize(long wanted) {
        synchronized (Share.this) {
          // Work may outlast its answer, and nothing would give back what it took then.
          if (!settled) {
            long total = bytesOfParts - own + wanted;
            growTo(total);
            holdExactly(total);
            bytesOfParts = total;
            own = wanted;
          }
        }
      }

      @Override
      public void add(long more) {
        synchronized (Share.this) {
          resize(own + more);
        }
      }
    }

    private void holdExactly(long totalBytes) {
      held.take(totalBytes - bytes);
      bytes = totalBytes;
    }

    /** Whether it holds room for want of which another answer was refused since then. */
    boolean holdsRoomWantedSince(long nanos) {
      return bytes > Limits.TINY_RESPONSE_BYTES && lastRefusalNanos >= nanos;
    }
  }
}
