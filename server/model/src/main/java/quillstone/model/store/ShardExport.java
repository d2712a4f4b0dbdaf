package quillstone.model.store;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.model.runtime.Disk.FileInfo;

/**
 * One shard at one moment, as files for a {@link ShardImport}. Until it is closed the files stay on
 * the disk, and erasure waits. Any thread may call it, and no call blocks.
 */
public interface ShardExport extends AutoCloseable {
  List<FileInfo> files();

  /** Reads up to {@code length} bytes, and fewer only at the end of the file. */
  CompletableFuture<byte[]> read(String name, long offset, int length);

  @Override
  void close();
}
