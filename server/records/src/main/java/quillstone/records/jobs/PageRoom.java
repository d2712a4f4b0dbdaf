package quillstone.records.jobs;

import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The memory that the pages of a node's jobs may hold. A page's size is known only once it has been
 * read. So one thread at a time reads, and only while the others' pages are under the limit, which
 * the last page may pass. Threads get their turns in order. Thread-safe, and it blocks.
 */
final class PageRoom {
  private final long limitBytes;
  private final Semaphore turn = new Semaphore(1, /* fair= */ true);
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition freed = lock.newCondition();
  private final ThreadLocal<Boolean> inside = ThreadLocal.withInitial(() -> false);
  private long heldBytes;

  PageRoom(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Waits for the turn and for room, unless this thread is only reading its page again. */
  Lease enter() {
    if (inside.get()) {
      return new Lease(/* outermost= */ false);
    }
    turn.acquireUninterruptibly();
    lock.lock();
    try {
      while (heldBytes >= limitBytes) {
        freed.awaitUninterruptibly();
      }
    } finally {
      lock.unlock();
    }
    inside.set(true);
    return new Lease(/* outermost= */ true);
  }

  /** One thread's page. */
  final class Lease implements AutoCloseable {
    private final boolean outermost;
    private boolean hasTurn;
    private long bytes;

    private Lease(boolean outermost) {
      this.outermost = outermost;
      hasTurn = outermost;
    }

    /** Says how large the page is at most, which passes the turn on. */
    void hold(long pageBytes) {
      lock.lock();
      try {
        heldBytes += pageBytes - bytes;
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
