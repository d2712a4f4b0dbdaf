package quillstone.engine.store.state;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * When a write buffer is frozen, and when writes wait. A search costs several times as much for a
 * document in a buffer as for one in a file, so buffers are kept small while searches come.
 *
 * @param totalBytes the heap for all buffers. Tombstones may take a quarter as much again.
 * @param maxFrozen with so many frozen, the open buffer grows until one of them is flushed
 */
public record BufferLimits(long totalBytes, int maxFrozen, BooleanSupplier searched) {
  private static final int SEARCHED_DOCUMENTS = 1 << 11;
  private static final int UNSEARCHED_DOCUMENTS = 1 << 16;

  /** While searches come, puts wait rather than leave more documents than this in buffers. */
  private static final int MAX_SEARCHED_DOCUMENTS = 1 << 15;

  /** A buffer that grew for longer would keep puts waiting for its flush when searches begin. */
  private static final long UNSEARCHED_NANOS = TimeUnit.SECONDS.toNanos(4);

  boolean isDue(VersionBuffer open) {
    boolean early = searched.getAsBoolean() || open.ageNanos() > UNSEARCHED_NANOS;
    return open.heapBytes() >= totalBytes / (maxFrozen + 1)
        || open.documentCount() >= (early ? SEARCHED_DOCUMENTS : UNSEARCHED_DOCUMENTS);
  }

  /** From 0, for empty buffers, to 1 or more, at which puts wait. */
  double fill(long bytes, int documents) {
    int maxDocuments =
        searched.getAsBoolean() ? MAX_SEARCHED_DOCUMENTS : (maxFrozen + 1) * UNSEARCHED_DOCUMENTS;
    return Math.max((double) bytes / totalBytes, (double) documents / maxDocuments);
  }

  /** Tombstones have room of their own, so that a takedown waits for no flush of puts. */
  boolean isFullOfTombstones(long bytes, long tombstoneBytes) {
    return bytes >= totalBytes && tombstoneBytes >= totalBytes / 4;
  }
}
