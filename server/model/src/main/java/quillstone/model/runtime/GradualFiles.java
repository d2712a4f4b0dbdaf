package quillstone.model.runtime;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes and frees large files in steps. Every write to the cluster waits for an fsync of a log,
 * and that waits for whatever the device was given before it: for half a second, if that is a whole
 * merged segment or the discarding of one. The calls block.
 */
public final class GradualFiles {
  /** A device that writes 500 MB a second takes 8 ms over it. */
  static final int STEP_BYTES = 4 << 20;

  /** The JDK copies through a native buffer as large as the write, which the thread keeps. */
  private static final int MAX_WRITE_BYTES = 128 << 10;

  /** A longer step met a stalled disk, and earns no longer rest. */
  private static final long MAX_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private GradualFiles() {}

  /**
   * A new file that is never more than a step ahead of the device, and is synced when it is closed.
   * If any call fails, the kernel may have dropped some of it. The stream has no buffer.
   */
  public static OutputStream create(Path file) throws IOException {
    return new SyncingStream(FileChannel.open(file, CREATE_NEW, WRITE));
  }

  /** Removes the file's name, if it exists. Its room stays taken until the result is closed. */
  public static Unlinked unlink(Path file) throws IOException {
    var unlinked = new Unlinked(openIfOnlyName(file));
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      unlinked.close();
      throw e;
    }
    return unlinked;
  }

  /** A file with a second name, such as one in an operator's snapshot, must stay whole. */
  private static @Nullable FileChannel openIfOnlyName(Path file) {
    try {
      return Files.getAttribute(file, "unix:nlink", NOFOLLOW_LINKS).equals(1)
          ? FileChannel.open(file, WRITE, NOFOLLOW_LINKS)
          : null;
    } catch (IOException | UnsupportedOperationException _) {
      return null;
    }
  }

  /** A file that has lost its name. Closing it frees at once whatever is left of it. */
  public static final class Unlinked implements Closeable {
    private final @Nullable FileChannel channel;

    private Unlinked(@Nullable FileChannel channel) {
      this.channel = channel;
    }

    /** Frees the file a step at a time, and leaves the device to others for half of the time. */
    public void free() {
      free(_ -> {});
    }

    /** Likewise, and tells before each step how many bytes are then left to free. */
    public void free(LongConsumer onStep) {
      try (var file = channel) {
        for (long left = file == null ? 0 : file.size(); file != null && left > STEP_BYTES; ) {
          long startNanos = System.nanoTime();
          left -= STEP_BYTES;
          onStep.accept(left);
          file.truncate(left);
          LockSupport.parkNanos(Math.min(System.nanoTime() - startNanos, MAX_REST_NANOS));
        }
      } catch (IOException _) {
        // Closing it has freed the rest.
      }
    }

    @Override
    public void close() throws IOException {
      if (channel != null) {
        channel.close();
      }
    }
  }

  private static final class SyncingStream extends OutputStream {
    private final FileChannel channel;
    private int unsyncedBytes;

    SyncingStream(FileChannel channel) {
      this.channel = channel;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int done = 0; done < length; ) {
        int written =
            channel.write(
                ByteBuffer.wrap(bytes, offset + done, Math.min(MAX_WRITE_BYTES, length - done)));
        done += written;
        unsyncedBytes += written;
        if (unsyncedBytes >= STEP_BYTES) {
          channel.force(false);
          unsyncedBytes = 0;
        }
      }
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void close() throws IOException {
      try (channel) {
        if (channel.isOpen()) {
          channel.force(true);
        }
      }
    }
  }
}
