package quillstone.cli.records;

import java.util.concurrent.Semaphore;

/**
 * Bounds the shards that a backup reads from the cluster at once. A turn ends with the shard's last
 * page, so the next is read while that one is made durable. Thread-safe.
 */
final class ReadingTurns {
  private final int readers;
  private final Semaphore free;

  ReadingTurns(int readers) {
    this.readers = ParallelWork.requireParallel(readers);
    this.free = new Semaphore(readers, /* fair= */ true);
  }

  /** Enough to read, and to finish what has been read. */
  int threads() {
    return Math.min(2 * readers, ParallelWork.MAX_PARALLEL);
  }

  Turn await() throws InterruptedException {
    free.acquire();
    return new Turn();
  }

  /** Owned by one thread, which may close it more than once. */
  final class Turn implements AutoCloseable {
    private boolean over;

    @Override
    public void close() {
      if (!over) {
        over = true;
        free.release();
      }
    }
  }
}
