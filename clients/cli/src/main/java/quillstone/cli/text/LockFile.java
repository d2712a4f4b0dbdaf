package quillstone.cli.text;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOUtils;

/**
 * Makes commands take turns at a file that each reads and then replaces, whoever runs them.
 *
 * <p>A lock file that another user has made can only be shared. A command then shares it, and goes
 * on to {@code NAME.1}, and so on until it comes to one that it can have alone. Any two commands
 * thus meet at a file that one of them has alone.
 */
public final class LockFile implements AutoCloseable {
  private final List<FileChannel> channels = new ArrayList<>();

  /** Waits for the lock. The files stay, empty, since removing one would let two commands in. */
  public LockFile(Path first) throws IOException {
    try {
      Path file = first;
      while (!takeAlone(file)) {
        take(file, FileChannel.open(file, READ), /* shared= */ true);
        file = first.resolveSibling(first.getFileName() + "." + channels.size());
      }
    } catch (IOException e) {
      IOUtils.closeWhileHandlingException(channels);
      throw e;
    }
  }

  /** Gives false if this user may not write the file. */
  private boolean takeAlone(Path file) throws IOException {
    createIfAbsent(file);
    FileChannel channel;
    try {
      channel = FileChannel.open(file, WRITE);
    } catch (AccessDeniedException _) {
      return false;
    }
    take(file, channel, /* shared= */ false);
    return true;
  }

  private void take(Path file, FileChannel channel, boolean shared) throws IOException {
    channels.add(channel);
    if (channel.tryLock(0, Long.MAX_VALUE, shared) == null) {
      System.err.println("Waiting for another command that holds " + file + ".");
      channel.lock(0, Long.MAX_VALUE, shared);
    }
  }

  private static void createIfAbsent(Path file) throws IOException {
    try {
      Files.createFile(file);
    } catch (FileAlreadyExistsException _) {
      return;
    }
    try {
      Files.getFileAttributeView(file, PosixFileAttributeView.class, NOFOLLOW_LINKS)
          .setPermissions(PosixFilePermissions.fromString("rw-r--r--"));
    } catch (FileSystemException _) {
      // A share may give all its files one mode.
    }
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(channels);
  }
}
