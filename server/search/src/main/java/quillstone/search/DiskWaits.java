package quillstone.search;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import quillstone.index.io.BlockUnavailableException;
import quillstone.index.io.ReadWatcher;

/**
 * Counts the search threads that wait for a file, so that others can take their places. It keeps
 * some from ever waiting, so a node whose disk has stalled still answers from memory. Thread-safe.
 */
final class DiskWaits {
  /** At a millisecond each, so many reads are more than most disks can do. */
  static final int MAX_READING = 32;

  /** If all of them have waited this long, a search that needs one more is left to a peer. */
  private static final long STALLED_NANOS = MILLISECONDS.toNanos(20);

  /** One thread's part. */
  final class Watcher implements ReadWatcher {
    /** Whether the thread's present turn is a costly search's. */
    boolean costly;

    private boolean atDisk;
    private long diskNanos;

    @Override
    public void begin(boolean likelyCached) {
      if (!places.tryAcquire() && !awaitPlace()) {
        throw new BlockUnavailableException("the disk has stalled");
      }
      if (places.availablePermits() == 0) {
        filledNanos = System.nanoTime();
      }
      (costly ? costlyReading : freshReading).incrementAndGet();
      atDisk = !likelyCached;
      if (atDisk) {
        diskNanos -= System.nanoTime();
        onWait.run();
      }
    }

    @Override
    public void end() {
      (costly ? costlyReading : freshReading).decrementAndGet();
      places.release();
      diskNanos += atDisk ? System.nanoTime() : 0;
    }

    @Override
    public long diskNanos() {
      return diskNanos;
    }
  }

  private final Runnable onWait;
  private final Semaphore places = new Semaphore(MAX_READING);
  private final AtomicInteger freshReading = new AtomicInteger();
  private final AtomicInteger costlyReading = new AtomicInteger();

  /** When the last place was last taken. */
  private volatile long filledNanos = System.nanoTime();

  /** It tells the listener of each read that is likely to reach the disk. */
  DiskWaits(Runnable onWait) {
    this.onWait = onWait;
  }

  int fresh() {
    return freshReading.get();
  }

  int costly() {
    return costlyReading.get();
  }

  private boolean awaitPlace() {
    try {
      return places.tryAcquire(filledNanos + STALLED_NANOS - System.nanoTime(), NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
