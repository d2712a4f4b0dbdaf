package quillstone.store.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import quillstone.index.io.Libc;

/** Linux's cache of files. */
final class PageCache {
  private static final int READ_ONLY = 0;
  private static final int DONT_NEED = 4;

  private static final MethodHandle OPEN = Libc.find("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = Libc.find("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle FADVISE =
      Libc.find("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private PageCache() {}

  /** Drops those pages of a file that need no writing. It is only advice, and never fails. */
  static void evict(Path file) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(file.toString());
      int descriptor = (int) Libc.call(() -> (int) OPEN.invokeExact(name, READ_ONLY));
      if (descriptor >= 0) {
        var _ = Libc.call(() -> (int) FADVISE.invokeExact(descriptor, 0L, 0L, DONT_NEED));
        var _ = Libc.call(() -> (int) CLOSE.invokeExact(descriptor));
      }
    }
  }
}
