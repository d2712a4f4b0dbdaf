package quillstone.cli.records;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.lucene.util.IOUtils;

/**
 * A private folder for what does not fit in the heap. It goes even if the command is interrupted.
 */
final class ScratchFolder implements AutoCloseable {
  private final Path path;
  private final Thread atExit = new Thread(this::removeQuietly);

  ScratchFolder(Path parent) throws IOException {
    path = Files.createTempDirectory(parent, ".quillstone");
    Runtime.getRuntime().addShutdownHook(atExit);
  }

  static Path ofTheSystem() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  /** An empty file that no other program can open, and that goes when it is closed. */
  static FileChannel namelessFileIn(Path folder) throws IOException {
    return FileChannel.open(
        Files.createTempFile(folder, ".quillstone", null), READ, WRITE, DELETE_ON_CLOSE);
  }

  Path path() {
    return path;
  }

  @Override
  public void close() throws IOException {
    IOUtils.rm(path);
    Runtime.getRuntime().removeShutdownHook(atExit);
  }

  private void removeQuietly() {
    try {
      IOUtils.rm(path);
    } catch (IOException _) {
      System.err.println("Could not remove " + path);
    }
  }
}
