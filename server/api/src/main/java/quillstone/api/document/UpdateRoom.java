package quillstone.api.document;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;

/**
 * The memory that a coordinator's updates share. A request's size says nothing of it, since a few
 * bytes can change a document of many megabytes. Thread-safe.
 */
public final class UpdateRoom {
  /** So much is no more than any request takes, and never waits behind a large document. */
  private static final int UNCOUNTED_BYTES = 128 << 10;

  private static final int BYTES_PER_PERMIT = 1 << 10;

  /** Nothing tells of room in the reserve. */
  private static final long POLL_MILLIS = 10;

  private final int permits;
  private final Semaphore merging;
  private final Allowance merged;
  private final Allowance answers;

  public UpdateRoom() {
    this(HeapShare.UPDATES.bytes());
  }

  UpdateRoom(long bytes) {
    permits = Math.toIntExact(bytes / 2 / BYTES_PER_PERMIT);
    merging = new Semaphore(permits, /* fair= */ true);
    merged = Allowance.of(HeapShare.UPDATES, bytes / 2);
    answers = Allowance.of(HeapShare.UPDATES, bytes / 2);
  }

  /** What one request holds. One that needs more than there is has all of it. Not thread-safe. */
  final class Lease {
    private int held;
    private long mergedBytes;
    private long shownBytes;

    /** Takes room to merge documents that have been read, unless it would have to wait. */
    boolean tryHold(long bytes) {
      int more = permitsFor(bytes) - held;
      if (more > 0 && (merging.hasQueuedThreads() || !merging.tryAcquire(more))) {
        return false;
      }
      held += Math.max(0, more);
      long moreBytes = bytes <= UNCOUNTED_BYTES ? 0 : Math.max(0, bytes - mergedBytes);
      boolean fits = merged.tryBorrow(moreBytes, mergedBytes);
      mergedBytes += fits ? moreBytes : 0;
      return fits;
    }

    /** Waits its turn for that room, for at most so long. The caller must keep no document. */
    void await(long bytes, long timeoutNanos) {
      endMerging();
      long endNanos = System.nanoTime() + timeoutNanos;
      try {
        if (merging.tryAcquire(permitsFor(bytes), timeoutNanos, TimeUnit.NANOSECONDS)) {
          held = permitsFor(bytes);
          while (!tryHold(bytes) && System.nanoTime() - endNanos < 0) {
            Thread.sleep(POLL_MILLIS);
          }
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }

    void endMerging() {
      merging.release(held);
      held = 0;
      merged.release(mergedBytes);
      mergedBytes = 0;
    }

    /** Takes room for a source that the answer will show. */
    boolean tryShow(int bytes) {
      long total = shownBytes + bytes;
      if (bytes == 0 || total <= UNCOUNTED_BYTES) {
        answers.take(bytes);
      } else if (total > Writes.DOCUMENT_BYTES || !answers.tryTake(bytes, shownBytes)) {
        return false;
      }
      shownBytes = total;
      return true;
    }

    void unshow(long bytes) {
      answers.release(bytes);
      shownBytes -= bytes;
    }

    /** Whoever writes the answer counts its sources from here on. */
    void close() {
      endMerging();
      unshow(shownBytes);
    }

    private int permitsFor(long bytes) {
      return bytes <= UNCOUNTED_BYTES ? 0 : (int) Math.min(permits, bytes / BYTES_PER_PERMIT);
    }
  }
}
