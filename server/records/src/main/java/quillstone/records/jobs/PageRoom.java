package quillstone.records.jobs;

import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;

/**
 * The memory that the pages of a node's jobs may hold. A page's size is known only once it has been
 * read. So one thread at a time reads, and only while the others' pages are under the limit, which
 * the last page may pass. Threads get their turns in order. Thread-safe, and it blocks.
 *
 * <p>A wait behind pages that get done is no lack of progress. The rest of a wait is <em>lost</em>,
 * and counts against a job's patience, or each job in the queue would add its own to the others'.
 */
final class PageRoom {
  private final Allowance heap;
  private final Semaphore turn = new Semaphore(1, /* fair= */ true);
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition freed = lock.newCondition();

  @SuppressWarnings("ThreadLocalUsage") // A thread has a page in each room, and rooms are few.
  private final ThreadLocal<@Nullable Lease> inside = new ThreadLocal<>();

  private final LongSupplier clock;
  private volatile long progressNanos;

  PageRoom(long limitBytes) {
    this(limitBytes, System::nanoTime);
  }

  PageRoom(long limitBytes, LongSupplier clock) {
    heap = Allowance.of(HeapShare.PAGES, limitBytes);
    this.clock = clock;
    progressNanos = clock.getAsLong();
  }

  /** Waits for the turn and for room, unless this thread is only reading its page again. */
  Lease enter() {
    if (inside.get() != null) {
      return new Lease(/* outermost= */ false, /* lostNanos= */ 0);
    }
    long beganNanos = clock.getAsLong();
    turn.acquireUninterruptibly();
    lock.lock();
    try {
      while (heap.heldBytes() >= Math.max(1, heap.roomBytes())) {
        freed.awaitUninterruptibly();
      }
    } finally {
      lock.unlock();
    }
    long nowNanos = clock.getAsLong();
    var lease =
        new Lease(
            /* outermost= */ true, Math.clamp(nowNanos - progressNanos, 0, nowNanos - beganNanos));
    inside.set(lease);
    return lease;
  }

  /** What this thread lost in waiting for the page that it has, or 0 if it has none. */
  long lostNanos() {
    Lease lease = inside.get();
    return lease == null ? 0 : lease.lostNanos;
  }

  /** One thread's page. */
  final class Lease implements AutoCloseable {
    private final boolean outermost;
    private final long lostNanos;
    private boolean hasTurn;
    private long bytes;

    private Lease(boolean outermost, long lostNanos) {
      this.outermost = outermost;
      this.lostNanos = lostNanos;
      hasTurn = outermost;
    }

    long lostNanos() {
      return lostNanos;
    }

    /** Says that some of the page is done with. To have read it is not enough. */
    void progressed() {
      progressNanos = clock.getAsLong();
    }

    /** Says how large the page is at most, which passes the turn on. */
    void hold(long pageBytes) {
      lock.lock();
      try {
        heap.take(pageBytes - bytes);
        freed.signal();
      } finally {
        lock.unlock();
      }
      bytes = pageBytes;
      if (hasTurn) {
        hasTurn = false;
        turn.release();
      }
    }

    @Override
    public void close() {
      hold(0);
      if (outermost) {
        inside.remove();
      }
    }
  }
}
