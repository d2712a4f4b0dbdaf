package quillstone.model.runtime;

import java.io.IOException;
import java.nio.file.FileStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One folder of append-only files. Calls never block. Operations that change the folder take effect
 * in the order of the calls, and a read sees every append whose future has completed. A crash may
 * keep any prefix of the bytes appended since a file's last {@link #sync}, and after a power loss
 * parts of that may be zeros. Failures are {@link IOException}s, and after a failed sync the
 * unsynced bytes may be gone.
 */
public interface Disk {
  /** What a bad sector makes unreadable. */
  int BLOCK_BYTES = 4096;

  /**
   * Ends the name of a file that is kept, though a copy with zeros for its bad blocks is in use.
   */
  String UNREADABLE = ".unreadable";

  /** A file and its length. */
  record FileInfo(String name, long bytes) {}

  /** The room on the device. */
  record Space(long freeBytes, long totalBytes) {
    public static Space of(FileStore device) throws IOException {
      return new Space(device.getUsableSpace(), device.getTotalSpace());
    }

    /** What is kept for deletes, takedowns and catching up: 5%, and 5 GiB at most. */
    public long reserveBytes() {
      return Math.min(totalBytes / 20, 5L << 30);
    }

    /** The last of the reserve, which only logs may use. 64 MiB hold some 200,000 takedowns. */
    public long floorBytes() {
      return Math.min(reserveBytes() / 2, 64 << 20);
    }
  }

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
