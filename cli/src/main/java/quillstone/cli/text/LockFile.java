package quillstone.cli.text;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Makes commands take turns at a file that each reads and then replaces. */
public final class LockFile implements AutoCloseable {
  private final FileChannel channel;

  /** Waits for the lock. The file stays, empty, since removing it would let two commands in. */
  public LockFile(Path file) throws IOException {
    channel = FileChannel.open(file, CREATE, WRITE);
    if (channel.tryLock() == null) {
      System.err.println("Waiting for another command that holds " + file + ".");
      channel.lock();
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
