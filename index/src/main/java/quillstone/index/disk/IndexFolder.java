package quillstone.index.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.apache.lucene.util.IOSupplier;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.runtime.DurableFiles;

/**
 * A folder whose every write and fsync passes the gate. Reads are mapped, and hold no open file.
 * Once it is closed, writes in progress fail, which is how a long merge is stopped. So do writes
 * that would take the last of the disk, which the log needs for takedowns.
 */
public final class IndexFolder extends MMapDirectory {
  private static final int WRITE_BUFFER_BYTES = 1 << 16;

  private final DiskGate gate;
  private final IOSupplier<Space> device;
  private final AtomicLong temporaryFiles = new AtomicLong();

  public IndexFolder(Path path, DiskGate gate) throws IOException {
    this(path, gate, deviceOf(path));
  }

  public IndexFolder(Path path, DiskGate gate, IOSupplier<Space> device) throws IOException {
    super(path);
    this.device = device;
    this.gate = gate;
    setGroupingFunction(NO_GROUPING);
  }

  /** Creates the folder if need be. */
  public static IOSupplier<Space> deviceOf(Path path) throws IOException {
    DurableFiles.createFolders(path);
    FileStore device = Files.getFileStore(path);
    return () -> Space.of(device);
  }

  public Space space() throws IOException {
    return device.get();
  }

  /** A new folder inside this one. */
  IndexFolder subfolder(String name) throws IOException {
    pass();
    return new IndexFolder(directory.resolve(name), this::pass, device);
  }

  @Override
  public IndexOutput createOutput(String name, IOContext context) throws IOException {
    pass();
    var gated =
        new FilterOutputStream(Files.newOutputStream(directory.resolve(name), CREATE_NEW)) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            pass();
            // A commit is small, and lets the log and the sources of merges go.
            if (!name.equals(Manifest.PENDING)) {
              checkRoomFor(length);
            }
            // The JDK copies through a native buffer as large as the write, which the thread keeps.
            for (int done = 0; done < length; done += WRITE_BUFFER_BYTES) {
              out.write(bytes, offset + done, Math.min(WRITE_BUFFER_BYTES, length - done));
            }
          }
        };
    return new OutputStreamIndexOutput(name, name, gated, WRITE_BUFFER_BYTES);
  }

  @Override
  public IndexOutput createTempOutput(String prefix, String suffix, IOContext context)
      throws IOException {
    return createOutput(getTempFileName(prefix, suffix, temporaryFiles.getAndIncrement()), context);
  }

  @Override
  public void sync(Collection<String> names) throws IOException {
    pass();
    super.sync(names);
  }

  /** Unlike Lucene's own, it reports a failed fsync of the folder. */
  @Override
  public void syncMetaData() throws IOException {
    pass();
    DurableFiles.syncFolder(directory);
  }

  @Override
  public void rename(String source, String target) throws IOException {
    pass();
    super.rename(source, target);
  }

  /** Removes the file, if it exists. */
  @Override
  public void deleteFile(String name) throws IOException {
    pass();
    Files.deleteIfExists(directory.resolve(name));
  }

  private void checkRoomFor(int bytes) throws IOException {
    Space space = space();
    if (space.freeBytes() - bytes < space.floorBytes()) {
      throw new IOException("the disk is full, but for the room that is kept for takedowns");
    }
  }

  private void pass() {
    gate.pass();
    ensureOpen();
  }
}
