package quillstone.engine.store.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Reads parts of a mapped file past the page cache, so that checking what is not in memory evicts
 * nothing that searches need. Owned by one thread.
 */
final class UncachedReader implements AutoCloseable {
  static final int MAX_BYTES = 1 << 20;

  /** A multiple of any device's sector. */
  private static final int ALIGNMENT = 64 << 10;

  private static final OpenOption DIRECT = findDirect();

  private final Path path;
  private final MemorySegment mapping;
  private final Arena arena = Arena.ofConfined();
  private @Nullable MemorySegment buffer;

  UncachedReader(Path path, MemorySegment mapping) {
    this.path = path;
    this.mapping = mapping;
  }

  /**
   * The bytes of a part of the mapping, good until the next call. That is the part itself if it is
   * in memory, or if the file cannot be read in this way: the mapping then shows what is wrong.
   */
  MemorySegment read(MemorySegment part) {
    if (!part.isMapped() || part.isLoaded()) {
      return part;
    }
    if (buffer == null) {
      buffer = arena.allocate(MAX_BYTES + ALIGNMENT, ALIGNMENT);
    }
    long offset = part.address() - mapping.address();
    long skipped = offset % ALIGNMENT;
    long needed = skipped + part.byteSize();
    ByteBuffer target =
        buffer.asSlice(0, Math.ceilDiv(needed, ALIGNMENT) * ALIGNMENT).asByteBuffer();
    try (var file = FileChannel.open(path, StandardOpenOption.READ, DIRECT)) {
      return file.read(target, offset - skipped) < needed
          ? part
          : buffer.asSlice(skipped, part.byteSize());
    } catch (IOException | UnsupportedOperationException _) {
      return part;
    }
  }

  @Override
  public void close() {
    arena.close();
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
