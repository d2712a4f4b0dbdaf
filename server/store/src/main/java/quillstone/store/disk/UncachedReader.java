package quillstone.store.disk;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.CorruptSectionException;
import quillstone.index.io.Section;

/**
 * Reads parts of a mapped file by system calls, and never through the mapping. There a page that
 * the disk cannot deliver reads as rubbish, and the JVM reports that only some time later. What is
 * not in memory is read past the page cache, so that checking it evicts nothing that searches need.
 * Owned by one thread.
 */
final class UncachedReader implements Section.Reader, Closeable {
  /** A multiple of any device's sector. */
  private static final int ALIGNMENT = 64 << 10;

  private static final OpenOption DIRECT = findDirect();

  private final Path path;
  private final MemorySegment mapping;
  private final Arena arena = Arena.ofConfined();
  private MemorySegment buffer = MemorySegment.NULL;
  private @Nullable FileChannel cached;

  UncachedReader(Path path, MemorySegment mapping) {
    this.path = path;
    this.mapping = mapping;
  }

  /** Throws {@link CorruptSectionException} if the file has been cut short. */
  @Override
  public MemorySegment read(MemorySegment part) throws IOException {
    if (!part.isMapped()) {
      return part;
    }
    long offset = part.address() - mapping.address();
    return part.isLoaded() ? readCached(offset, part.byteSize()) : read(offset, part.byteSize());
  }

  /** Reads past the page cache, unless the file system cannot. */
  MemorySegment read(long offset, long bytes) throws IOException {
    MemorySegment direct = readDirect(offset, bytes);
    // If the fault is the disk's, an ordinary read meets it too.
    return direct == null ? readCached(offset, bytes) : direct;
  }

  /** Null if the device did not deliver it, for whatever reason. */
  @Nullable MemorySegment readDirect(long offset, long bytes) {
    long skipped = offset % ALIGNMENT;
    long needed = skipped + bytes;
    MemorySegment target = buffer(Math.ceilDiv(needed, ALIGNMENT) * ALIGNMENT);
    try (var file = FileChannel.open(path, StandardOpenOption.READ, DIRECT)) {
      return file.read(target.asByteBuffer(), offset - skipped) < needed
          ? null
          : target.asSlice(skipped, bytes);
    } catch (IOException | UnsupportedOperationException _) {
      return null;
    }
  }

  @Override
  public void close() throws IOException {
    arena.close();
    if (cached != null) {
      cached.close();
    }
  }

  private MemorySegment readCached(long offset, long bytes) throws IOException {
    if (cached == null) {
      cached = FileChannel.open(path);
    }
    MemorySegment target = buffer(bytes);
    for (ByteBuffer rest = target.asByteBuffer(); rest.hasRemaining(); ) {
      if (cached.read(rest, offset + rest.position()) < 0) {
        throw new CorruptSectionException(path.getFileName() + " is cut short");
      }
    }
    return target;
  }

  private MemorySegment buffer(long bytes) {
    if (buffer.byteSize() < bytes) {
      buffer = arena.allocate(bytes + ALIGNMENT, ALIGNMENT);
    }
    return buffer.asSlice(0, bytes);
  }

  /** The JDK exports it, but the compiler warns of its package in a way that cannot be silenced. */
  private static OpenOption findDirect() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException _) {
      return StandardOpenOption.READ;
    }
  }
}
