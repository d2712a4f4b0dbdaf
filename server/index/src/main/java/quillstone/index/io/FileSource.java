package quillstone.index.io;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.DiskGate;

/** An open file that never changes. Its readers must not be interrupted, which would close it. */
public final class FileSource implements ByteSource {
  private static final int SECTOR_BYTES = Disk.BLOCK_BYTES;
  private static final OpenOption DIRECT = findDirect();

  /** It is wiped after each read, or erased text could stay in it for good. */
  private static final ThreadLocal<MemorySegment> BUFFERS =
      ThreadLocal.withInitial(
          () -> Arena.ofAuto().allocate(MAX_READ_BYTES + SECTOR_BYTES, SECTOR_BYTES));

  private final Path path;
  private final DiskGate gate;
  private final FileChannel cached;
  private final long size;

  /** Opened at its first use. It stays null if the file system has no direct reads. */
  private volatile @Nullable FileChannel direct;

  /** For batches, which no channel can read. It is opened with that one, or stays negative. */
  private volatile int descriptor = -1;

  private boolean triedDirect;

  public FileSource(Path path, DiskGate gate) throws IOException {
    this.path = path;
    this.gate = gate;
    cached = FileChannel.open(path);
    try {
      size = cached.size();
    } catch (IOException e) {
      IOUtils.closeWhileHandlingException(cached);
      throw e;
    }
  }

  /** As it was when the file was opened. */
  @Override
  public long size() {
    return size;
  }

  @Override
  public void read(long offset, int bytes, Route route, Consumer<MemorySegment> action)
      throws IOException {
    MemorySegment sectors = sectorsFor(offset, bytes);
    MemorySegment wanted = sectors.asSlice(offset % SECTOR_BYTES, bytes);
    try {
      gate.passRead();
      // If a direct read fails by the disk's fault, an ordinary one meets that too.
      if (route == Route.CACHED || !readDirect(offset, bytes, sectors)) {
        readCached(offset, wanted.asByteBuffer());
      }
      action.accept(wanted);
    } finally {
      (route == Route.CACHED ? wanted : sectors).fill((byte) 0);
    }
  }

  @Override
  public int beginDirectReads() {
    gate.passRead();
    return direct() == null ? -1 : descriptor;
  }

  /** Whether the device itself delivers this byte. */
  public boolean isDelivered(long offset) {
    MemorySegment sector = sectorsFor(offset, 1);
    boolean delivered = readDirect(offset, 1, sector);
    sector.fill((byte) 0);
    return delivered;
  }

  @Override
  public synchronized void close() {
    triedDirect = true;
    IOUtils.closeWhileHandlingException(cached, direct);
    if (descriptor >= 0) {
      Libc.close(descriptor);
      descriptor = -1;
    }
  }

  private static MemorySegment sectorsFor(long offset, int bytes) {
    long sectors = Math.ceilDiv(offset % SECTOR_BYTES + bytes, SECTOR_BYTES);
    return BUFFERS.get().asSlice(0, sectors * SECTOR_BYTES);
  }

  private void readCached(long offset, ByteBuffer into) throws IOException {
    while (into.hasRemaining()) {
      if (cached.read(into, offset + into.position()) < 0) {
        throw new CorruptSectionException(path.getFileName() + " is cut short");
      }
    }
  }

  private boolean readDirect(long offset, int bytes, MemorySegment sectors) {
    FileChannel channel = direct();
    long skipped = offset % SECTOR_BYTES;
    try {
      return channel != null
          && channel.read(sectors.asByteBuffer(), offset - skipped) >= skipped + bytes;
    } catch (IOException _) {
      return false;
    }
  }

  private @Nullable FileChannel direct() {
    return direct == null ? openDirect() : direct;
  }

  private synchronized @Nullable FileChannel openDirect() {
    if (!triedDirect) {
      triedDirect = true;
      try {
        direct = FileChannel.open(path, READ, DIRECT);
        if (path.getFileSystem().equals(FileSystems.getDefault())) {
          descriptor = BatchReader.open(path);
        }
      } catch (IOException | UnsupportedOperationException _) {
        // Every read goes through the cache.
      }
    }
    return direct;
  }

  /** The JDK exports it, but the compiler warns of its package in a way that cannot be silenced. */
  private static OpenOption findDirect() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException _) {
      return READ;
    }
  }
}
