package quillstone.model.runtime;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** For code that keeps files of its own, beside a {@link Disk}. */
public final class Folders {
  private Folders() {}

  /** Makes the names in the folder durable. Lucene's fsync of a folder would hide a failure. */
  public static void sync(Path folder) throws IOException {
    try (var names = FileChannel.open(folder, READ)) {
      names.force(true);
    }
  }
}
