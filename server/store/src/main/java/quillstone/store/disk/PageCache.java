package quillstone.store.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import quillstone.index.io.Libc;

/** Linux's cache of files. */
final class PageCache {

  private static final int DONT_NEED = 4;

  private static final MethodHandle FADVISE =
      Libc.find("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private PageCache() {}

  /** Drops those pages of a file that need no writing. It is only advice, and never fails. */
  static void evict(Path file) {
    int descriptor = Libc.open(file, 0);
    if (descriptor >= 0) {
      var _ = Libc.call(() -> (int) FADVISE.invokeExact(descriptor, 0L, 0L, DONT_NEED));
      Libc.close(descriptor);
    }
  }
}
