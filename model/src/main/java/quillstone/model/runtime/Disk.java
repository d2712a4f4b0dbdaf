package quillstone.model.runtime;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One folder of append-only files. Calls never block. Operations that change the folder take effect
 * in the order of the calls, and a read sees every append whose future has completed. A crash may
 * keep any prefix of the bytes appended since a file's last {@link #sync}. Failures are {@link
 * java.io.IOException}s, and after a failed sync the unsynced bytes may be gone.
 */
public interface Disk {
  /** A file and its length. */
  record FileInfo(String name, long bytes) {}

  /** The room on the device. */
  record Space(long freeBytes, long totalBytes) {}

  /** Lists the files in order of name. */
  CompletableFuture<List<FileInfo>> list();

  /** Reads up to {@code length} bytes, and fewer only at the end of the file. */
  CompletableFuture<byte[]> read(String name, long offset, int length);

  /** Appends to the file, creating it if need be. */
  CompletableFuture<Void> append(String name, byte[] bytes);

  /** Makes the file's existence and all earlier appends to it durable. */
  CompletableFuture<Void> sync(String name);

  /** Durably cuts the file to the length. */
  CompletableFuture<Void> truncate(String name, long bytes);

  /** Durably sets the whole content of a small file. A crash leaves the old content or the new. */
  CompletableFuture<Void> replace(String name, byte[] bytes);

  /** Durably removes the file, if it exists. */
  CompletableFuture<Void> delete(String name);

  CompletableFuture<Space> space();
}
