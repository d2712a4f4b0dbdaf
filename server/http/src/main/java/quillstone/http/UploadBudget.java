package quillstone.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.HeapAccount;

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
  private final HeapAccount heap;
  private final boolean isOfLargePuts;
  private final ServerClock clock;
  private final boolean mayWait;
  private final NavigableSet<Share> waiting =
      new TreeSet<>(
          Comparator.<Share>comparingLong(share -> share.sinceNanos)
              .thenComparingLong(share -> share.number));
  private @Nullable Share overdrawn;
  private long heldBytes;
  private long shares;
  private long lastShortNanos = Long.MIN_VALUE;
  private long nextNewsNanos = Long.MIN_VALUE;

  UploadBudget(
      Lane lane, long capacity, HeapAccount heap, ServerClock clock, MeterRegistry meters) {
    this.heap = heap;
    this.isOfLargePuts = lane == Lane.WRITES || lane == Lane.BULKS;
    this.clock = clock;
    String what = lane.label();
    this.mayWait = lane != Lane.SEARCHES;
    this.capacity = capacity;
    meters.gauge("quillstone.http.bytes.in.flight", Tags.of("of", what), this, UploadBudget::held);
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

  /** In a crowded heap large puts wait sooner, but none is refused sooner. */
  private long room() {
    return isOfLargePuts ? heap.roomOf(capacity) : capacity;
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

  private synchronized long held() {
    return heldBytes;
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
        long room = room();
        heldBytes += Math.max(0, totalBytes - bytes);
        bytes = Math.max(bytes, totalBytes);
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

    void release() {
      synchronized (UploadBudget.this) {
        // One that only leaves the queue is no sign of progress.
        boolean wasDealtWith = bytes > 0 && !waits;
        heldBytes -= bytes;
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
