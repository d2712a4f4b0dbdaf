package quillstone.index.io;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.Consumer;

/**
 * Bytes that are reached by calls and never by loads, so that a failure is an exception and a wait
 * holds up one thread. A read past the end throws {@link CorruptSectionException}. Thread-safe.
 */
public interface ByteSource extends AutoCloseable {
  int MAX_READ_BYTES = 256 << 10;

  /** Whether a read goes through the system's page cache. */
  enum Route {
    CACHED,
    /** It evicts nothing, and reads nothing ahead. */
    DIRECT
  }

  /** One of several reads that are made together, and what is lent its bytes. */
  record Read(ByteSource source, long offset, int bytes, Consumer<MemorySegment> action) {}

  long size();

  /** A descriptor for reads past the cache that begin now, or a negative number if it has none. */
  default int beginDirectReads() {
    return -1;
  }

  /** Lends the action up to {@link #MAX_READ_BYTES}. The action must make no other read. */
  void read(long offset, int bytes, Route route, Consumer<MemorySegment> action) throws IOException;

  @Override
  default void close() {}

  /** Reads any number of bytes. */
  default byte[] readBytes(long offset, int length, Route route) throws IOException {
    requireRange(offset, length, size());
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; done += MAX_READ_BYTES) {
      int at = done;
      int count = Math.min(MAX_READ_BYTES, length - done);
      read(
          offset + done,
          count,
          route,
          part -> MemorySegment.copy(part, ValueLayout.JAVA_BYTE, 0, bytes, at, count));
    }
    return bytes;
  }

  static ByteSource of(MemorySegment memory) {
    return new ByteSource() {
      @Override
      public long size() {
        return memory.byteSize();
      }

      @Override
      public void read(long offset, int bytes, Route route, Consumer<MemorySegment> action) {
        requireRange(offset, bytes, size());
        action.accept(memory.asSlice(offset, bytes));
      }
    };
  }

  private static void requireRange(long offset, int length, long size) {
    if (offset < 0 || length < 0 || offset > size - length) {
      throw new CorruptSectionException("the bytes at " + offset + " are outside their file");
    }
  }
}
