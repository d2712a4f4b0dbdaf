package quillstone.store.disk;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;
import quillstone.index.io.ByteSource.Route;
import quillstone.index.io.CorruptSectionException;
import quillstone.index.io.FileSource;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.runtime.DurableFiles;
import quillstone.model.runtime.GradualFiles;

/**
 * A folder whose every write and fsync passes the gate. Once it is closed, writes in progress fail,
 * which is how a long merge is stopped. So do writes that would take the last of the disk, which
 * the log needs for takedowns. Thread-safe.
 */
public final class IndexFolder {

  private static final ScopedValue<Boolean> BORROWING = ScopedValue.newInstance();

  private static final ScopedValue<Boolean> PACKING = ScopedValue.newInstance();

  private static final String PROBE = "probe";
  private static final int PROBE_BYTES = 64 << 10;

  private final Path path;
  private final DiskGate gate;
  private final IOSupplier<Space> device;
  private final AtomicLong freeingBytes = new AtomicLong();
  private volatile boolean closed;

  public IndexFolder(Path path, DiskGate gate, IOSupplier<Space> device) throws IOException {
    DurableFiles.createFolders(path);
    this.path = path;
    this.gate = gate;
    this.device = device;
  }

  /** Creates the folder if need be. */
  public static IOSupplier<Space> deviceOf(Path path) throws IOException {
    DurableFiles.createFolders(path);
    FileStore device = Files.getFileStore(path);
    return () -> Space.of(device);
  }

  public Path path() {
    return path;
  }

  public Space space() throws IOException {
    return device.get();
  }

  public List<String> list() throws IOException {
    try (var files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  public FileSource open(String name) throws IOException {
    return new FileSource(path.resolve(name), gate);
  }

  /** Lets this thread's writes take the last of the disk, for work that then frees more. */
  public static <T> T borrowingFloor(IOSupplier<T> work) throws IOException {
    return ScopedValue.where(BORROWING, true).call(work::get);
  }

  /** Has this thread compress short sources even in small segments, which no merge may follow. */
  public static <T> T packingTightly(IOSupplier<T> work) throws IOException {
    return ScopedValue.where(PACKING, true).call(work::get);
  }

  static boolean packsTightly() {
    return PACKING.isBound();
  }

  /** The stream has no buffer. Closing it syncs the file. */
  OutputStream create(String name) throws IOException {
    pass();
    return new FilterOutputStream(GradualFiles.create(path.resolve(name))) {

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        pass();
        Space space = space();
        if (space.freeBytes() - length < space.floorBytes() && !BORROWING.isBound()) {
          throw new IOException("the disk is full, but for the room that is kept for takedowns");
        }
        out.write(bytes, offset, length);
      }
    };
  }

  /**
   * Makes later reads of a file show what the device has. After a failed fsync Linux keeps pages in
   * memory that it will never write, and later fsyncs succeed.
   */
  public void forgetUnwritten(String name) {
    try {
      IOUtils.fsync(path.resolve(name), false);
    } catch (IOException _) {
      // Those pages are dropped too. Any that still wait to be written stay, for the next fsync.
    }
    PageCache.evict(path.resolve(name));
  }

  /** Reads all of a file, and so fails if any of it cannot be read. */
  public void readThrough(String name) throws IOException {
    try (var in = Files.newInputStream(path.resolve(name))) {
      in.transferTo(OutputStream.nullOutputStream());
    }
  }

  /** Whether a new file can be written, synced and read back from the device. */
  public synchronized boolean passesProbe() {
    pass();
    Path probe = path.resolve(PROBE);
    byte[] bytes = new byte[PROBE_BYTES];
    ThreadLocalRandom.current().nextBytes(bytes);
    try {
      Files.write(probe, bytes);
      IOUtils.fsync(probe, false);
      PageCache.evict(probe);
      try (FileSource file = open(PROBE)) {
        return Arrays.equals(file.readBytes(0, bytes.length, Route.DIRECT), bytes);
      }
    } catch (IOException | CorruptSectionException _) {
      return false;
    } finally {
      IOUtils.deleteFilesIgnoringExceptions(probe);
    }
  }

  /** Whether it is a segment that cannot even be looked up, which takes no file handle. */
  public boolean lacksInode(String name) {
    try {
      var _ = Files.size(path.resolve(name));
      return false;
    } catch (NoSuchFileException | AccessDeniedException _) {
      return false;
    } catch (IOException _) {
      return SegmentFiles.isSegment(name);
    }
  }

  /** Whether there are segments, and the device delivers neither end of any. */
  public boolean failsEverySegment() {
    try {
      List<String> segments = list().stream().filter(SegmentFiles::isSegment).toList();
      for (String name : segments) {
        if (lacksInode(name)) {
          continue;
        }
        try (FileSource file = open(name)) {
          if (file.isDelivered(0) || file.isDelivered(Math.max(0, file.size() - 1))) {
            return false;
          }
        } catch (IOException _) {
          // Nor does it deliver this one.
        }
      }
      return !segments.isEmpty();
    } catch (IOException _) {
      return true;
    }
  }

  /** Makes the creation and removal of files durable. */
  public void syncNames() throws IOException {
    pass();
    DurableFiles.syncFolder(path);
  }

  /** Durably sets a small file's content, even on a full disk: a commit lets other files go. */
  void replace(String name, byte[] content) throws IOException {
    pass();
    DurableFiles.replace(path.resolve(name), content);
  }

  /** Removes the file, if it exists. */
  public void delete(String name) throws IOException {
    GradualFiles.Unlinked file = unlink(name);
    var counted = new AtomicLong();
    try {
      file.free(left -> freeingBytes.addAndGet(left - counted.getAndSet(left)));
    } finally {
      freeingBytes.addAndGet(-counted.get());
    }
  }

  /** The room that files which are being removed have yet to give back. */
  long freeingBytes() {
    return freeingBytes.get();
  }

  GradualFiles.Unlinked unlink(String name) throws IOException {
    pass();
    return GradualFiles.unlink(path.resolve(name));
  }

  public void close() {
    closed = true;
  }

  private void pass() {
    gate.pass();
    if (closed) {
      throw new AlreadyClosedException("the index is closed");
    }
  }
}
