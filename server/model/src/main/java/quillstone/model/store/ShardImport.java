package quillstone.model.store;

import java.util.concurrent.CompletableFuture;

/**
 * Takes the pieces of a {@link ShardExport}. Any thread may call it, no call blocks, and calls take
 * effect in the order in which they were made.
 */
public interface ShardImport {
  /** Takes the next piece. It fails once the import is known to be of no use. */
  CompletableFuture<Void> write(byte[] piece);

  /**
   * Durably holds the shards as the pieces have them, in place of whatever was held of them. A
   * crash leaves the old shards or the new. If a piece is damaged or missing, the call fails and
   * the old shards stay. If the disk fails, they may be lost instead: see {@link
   * ShardStore#onLoss}.
   */
  CompletableFuture<Void> finish();

  /** Removes what was written. After {@link #finish} it does nothing. */
  void abort();
}
