package quillstone.model.store;

import java.util.concurrent.CompletableFuture;

/**
 * Takes the files of a {@link ShardExport}. Any thread may call it, no call blocks, and calls take
 * effect in the order in which they were made.
 */
public interface ShardImport {
  /** Appends to the file. */
  CompletableFuture<Void> write(String name, byte[] bytes);

  /**
   * Verifies the files and durably holds the shard as they have it, in place of whatever was held
   * of it. A crash leaves the old shard or the new. If a file is damaged or incomplete, the call
   * fails and the old shard stays. If the disk fails, the shard may be lost instead: see {@link
   * ShardStore#onLoss}.
   */
  CompletableFuture<Void> finish();

  /** Removes what was written. After {@link #finish} it does nothing. */
  void abort();
}
