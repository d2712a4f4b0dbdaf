package quillstone.model.runtime;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.lucene.util.IOUtils;

/**
 * Blocking file operations that survive a power loss. A new name is durable once its folder is
 * synced.
 */
public final class DurableFiles {
  private static final String SCRATCH_SUFFIX = ".new";

  private DurableFiles() {}

  /** One that exists is synced too, since an earlier try may have made it and got no further. */
  public static void createFolders(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (!Files.isDirectory(folder)) {
      createFolders(requireNonNull(parent));
      Files.createDirectories(folder);
      syncFolder(parent);
    } else if (parent != null && Files.isWritable(parent) && Files.isReadable(parent)) {
      syncFolder(parent);
    }
  }

  /**
   * Sets the file's whole content. A reader, or a crash, finds the old content or the new. A
   * symbolic link stays, and the file that it leads to is replaced.
   */
  public static void replace(Path name, byte[] content) throws IOException {
    Path file = Files.isSymbolicLink(name) ? name.toRealPath() : name;
    Path scratch = file.resolveSibling(file.getFileName() + SCRATCH_SUFFIX);
    try {
      Files.write(scratch, content);
      IOUtils.fsync(scratch, false);
      Files.move(scratch, file, ATOMIC_MOVE);
    } catch (IOException e) {
      IOUtils.deleteFilesIgnoringExceptions(scratch);
      throw naming(file, e);
    }
    syncFolder(parent(file));
  }

  /** Makes the names in the folder durable. Lucene's fsync of a folder would hide a failure. */
  public static void syncFolder(Path folder) throws IOException {
    try (var names = FileChannel.open(folder, READ)) {
      names.force(true);
    } catch (IOException e) {
      throw naming(folder, e);
    }
  }

  /** Whether it is what a {@link #replace} left behind. */
  public static boolean isScratch(Path file) {
    return file.toString().endsWith(SCRATCH_SUFFIX);
  }

  /** The JDK names a file that it cannot open, and not one that it cannot write or sync. */
  private static IOException naming(Path path, IOException failure) {
    return failure.getClass() == IOException.class
        ? new IOException(path + ": " + failure.getMessage(), failure)
        : failure;
  }

  private static Path parent(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}
