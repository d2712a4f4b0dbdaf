package quillstone.postings.segment;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.apache.lucene.util.Constants;

/**
 * Zeroed memory off the heap that goes back to the system when its arena closes. On Linux it asks
 * for huge pages: a search reads a few lines each from hundreds of scattered places, and with small
 * pages nearly every one of those reads would miss the TLB as well as the cache.
 */
@SuppressWarnings("restricted") // Only to call mmap, madvise and munmap.
final class NativeMemory {
  /** Room for the last vector of a scan to be read whole. */
  private static final int PADDING = 64;

  private static final long HUGE_PAGE = 2 << 20;

  private NativeMemory() {}

  static MemorySegment allocate(long bytes, Arena arena) {
    long size = bytes + PADDING;
    return isMapped(size)
        ? Linux.map(Math.ceilDiv(size, HUGE_PAGE) * HUGE_PAGE, arena)
        : arena.allocate(size, Long.BYTES);
  }

  /** What it takes if only so many bytes at its start have been touched. */
  static long resident(MemorySegment memory, long touched) {
    return isMapped(memory.byteSize())
        ? Math.ceilDiv(touched, HUGE_PAGE) * HUGE_PAGE
        : memory.byteSize();
  }

  private static boolean isMapped(long size) {
    return Constants.LINUX && size >= HUGE_PAGE;
  }

  private static final class Linux {
    private static final int READ_WRITE = 3;
    private static final int PRIVATE_ANONYMOUS = 0x22;
    private static final int MADV_HUGEPAGE = 14;
    private static final MethodHandle MMAP =
        function("mmap", ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MADVISE =
        function("madvise", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
    private static final MethodHandle MUNMAP = function("munmap", JAVA_INT, ADDRESS, JAVA_LONG);

    static MemorySegment map(long size, Arena arena) {
      var start =
          (MemorySegment)
              call(MMAP, MemorySegment.NULL, size, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L);
      if (start.address() == -1) {
        throw new IllegalStateException("the system refused " + size + " bytes of memory");
      }
      // This fails where the kernel has no huge pages, and small ones are only slower.
      var _ = call(MADVISE, start, size, MADV_HUGEPAGE);
      return start.reinterpret(size, arena, _ -> call(MUNMAP, start, size));
    }

    private static MethodHandle function(String name, MemoryLayout result, MemoryLayout... takes) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, takes));
    }

    private static Object call(MethodHandle function, Object... arguments) {
      try {
        return function.invokeWithArguments(arguments);
      } catch (Throwable e) {
        throw new IllegalStateException("a call to the C library failed", e);
      }
    }
  }
}
