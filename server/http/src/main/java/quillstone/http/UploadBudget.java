package quillstone.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.Allowance;

/**
 * Bounds the memory of request bodies by making their senders wait. Once it is full, the server
 * stops reading all bodies but one, which may go on to its end: otherwise bodies that are each half
 * read could wait for each other for ever. So it holds its capacity, one body, and what had been
 * read before a wait began. Thread-safe.
 */
final class UploadBudget {
  /** Bytes that could not be made to wait are refused past this many times the capacity. */
  private static final int REFUSE_AT = 2;

  private static final long NEWS_GAP_NANOS = 1_000_000_000;

  private final long capacity;
  private final Allowance heap;
  private final boolean isOfRemovals;
  private final ServerClock clock;
  private final boolean mayWait;
  private final NavigableSet<Share> waiting =
      new TreeSet<>(
          Comparator.<Share>comparingLong(share -> share.sinceNanos)
              .thenComparingLong(share -> share.number));
  private @Nullable Share overdrawn;
  private long shares;
  private long lastShortNanos = Long.MIN_VALUE;
  private long nextNewsNanos = Long.MIN_VALUE;

  UploadBudget(Lane lane, Allowance heap, ServerClock clock, MeterRegistry meters) {
    this.heap = heap;
    this.isOfRemovals = lane == Lane.TAKEDOWNS || lane == Lane.REMOVALS;
    this.clock = clock;
    String what = lane.label();
    this.mayWait = lane != Lane.SEARCHES;
    this.capacity = heap.limitBytes();
    meters.gauge(
        "quillstone.http.bytes.in.flight", Tags.of("of", what), heap, Allowance::heldBytes);
    meters.gauge("quillstone.http.uploads.waiting", Tags.of("of", what), this, UploadBudget::waits);
  }

  long capacity() {
    return capacity;
  }

  /**
   * The listener hears of the end of each wait, and of news during it, on any thread, and must not
   * block.
   *
   * @param waitedNanos in earlier tries, whose place in the queue it takes
   */
  synchronized Share open(long waitedNanos, Runnable onRoom) {
    return new Share(clock.nanos() - waitedNanos, shares++, onRoom);
  }

  /** Whether a body waits, or one has had to wait or was refused since then. */
  synchronized boolean wasShortSince(long nanos) {
    return !waiting.isEmpty() || lastShortNanos >= nanos;
  }

  /** While the reserve is short, bodies wait sooner. Deletes and takedowns do not. */
  private long room() {
    return isOfRemovals ? capacity : heap.roomBytes();
  }

  private void tellThoseWaiting() {
    long nowNanos = clock.nanos();
    if (!waiting.isEmpty() && nowNanos >= nextNewsNanos) {
      nextNewsNanos = nowNanos + NEWS_GAP_NANOS;
      for (Share share : waiting) {
        share.queueMoved.set(true);
        share.onRoom.run();
      }
    }
  }

  private synchronized int waits() {
    return waiting.size();
  }

  /** What one body holds. */
  final class Share {
    private final long sinceNanos;
    private final long number;
    private final Runnable onRoom;
    private final AtomicBoolean queueMoved = new AtomicBoolean();
    private long bytes;
    private volatile boolean waits;

    private Share(long sinceNanos, long number, Runnable onRoom) {
      this.sinceNanos = sinceNanos;
      this.number = number;
      this.onRoom = onRoom;
    }

    /** Whether no more of the body is to be read for now. */
    boolean mustWait() {
      return waits;
    }

    /** Whether it waits, and another body has been dealt with since the last call. */
    boolean takeNews() {
      return waits && queueMoved.getAndSet(false);
    }

    /**
     * Holds at least this much from now on, or throws a 429.
     *
     * @param moreToRead whether waiting would keep any bytes out
     */
    void growTo(long totalBytes, boolean moreToRead) {
      synchronized (UploadBudget.this) {
        count(Math.max(0, totalBytes - bytes));
        long room = room();
        long heldBytes = heap.heldBytes();
        if (heldBytes > room && overdrawn == null) {
          overdrawn = this;
        }
        boolean full = heldBytes > room && overdrawn != this;
        if (full) {
          lastShortNanos = clock.nanos();
        }
        long othersBytes = heldBytes - (overdrawn == null ? 0 : overdrawn.bytes);
        if (full && (!mayWait || othersBytes > REFUSE_AT * capacity)) {
          throw ApiException.overloaded(
              "this node holds its limit of " + capacity + " bytes of requests: try again shortly");
        }
        waits = full && moreToRead;
        var _ = waits ? waiting.add(this) : waiting.remove(this);
      }
    }

    /** A body that is larger than its whole lane cannot wait its turn, and needs the reserve. */
    private void count(long moreBytes) {
      if (bytes + moreBytes <= capacity) {
        heap.take(moreBytes);
      } else if (!heap.tryBorrow(moreBytes, bytes)) {
        throw ApiException.overloaded(
            "this node's heap has no room for so large a request now: try again shortly");
      }
      bytes += moreBytes;
    }

    void release() {
      synchronized (UploadBudget.this) {
        // One that only leaves the queue is no sign of progress.
        boolean wasDealtWith = bytes > 0 && !waits;
        heap.release(bytes);
        bytes = 0;
        waits = false;
        waiting.remove(this);
        if (overdrawn == this) {
          overdrawn = null;
        }
        if (wasDealtWith) {
          // First, since one that is let go on may have to wait again at once.
          tellThoseWaiting();
        }
        long room = room();
        long heldBytes = heap.heldBytes();
        while (!waiting.isEmpty() && (heldBytes < room || overdrawn == null)) {
          Share oldest = waiting.removeFirst();
          if (heldBytes >= room) {
            overdrawn = oldest;
          }
          oldest.waits = false;
          oldest.onRoom.run();
        }
      }
    }
  }
}
