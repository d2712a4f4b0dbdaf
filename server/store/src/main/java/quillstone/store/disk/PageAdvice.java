package quillstone.store.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Tells the kernel how a mapping is read. It is only advice, so a failure is ignored. */
final class PageAdvice {
  private static final int RANDOM = 1;
  private static final int WILL_NEED = 3;
  private static final int DONT_NEED = 4;
  private static final int READ_ONLY = 0;

  // Only Linux has these. For a page that is in memory, to populate it only counts as a use.
  private static final int COLD = 20;
  private static final int PAGE_OUT = 21;
  private static final int POPULATE_READ = 22;
  private static final int COLLAPSE = 25;

  /** Linux reads no more for a call than it would read ahead, and this is the usual least. */
  private static final int READ_STEP_BYTES = 128 << 10;

  private static final long LOAD_STEP_BYTES = 256 << 10;

  /** A call holds a lock that the process's other mappings need. */
  private static final int MARK_STEP_BYTES = 4 << 20;

  private static final @Nullable MethodHandle MADVISE =
      find("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final @Nullable MethodHandle MINCORE =
      find("mincore", JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final @Nullable MethodHandle FADVISE =
      find("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final @Nullable MethodHandle OPEN = find("open", JAVA_LONG, JAVA_INT);
  private static final @Nullable MethodHandle CLOSE = find("close", JAVA_INT);
  private static final long PAGE_BYTES = pageBytes();

  private PageAdvice() {}

  /**
   * Has a miss in a whole mapping read only its page. By default it reads up to 8 MB around that,
   * so that once memory is short, each miss evicts far more of the index than it brings.
   */
  static void readOnlyWhatIsTouched(MemorySegment mapping) {
    if (mapping.isMapped()) {
      advise(mapping.address(), mapping.byteSize(), RANDOM);
    }
  }

  /** Starts to read a part of a mapping. */
  static void readAhead(MemorySegment part) {
    long end = part.address() + part.byteSize();
    for (long at = part.address() & -PAGE_BYTES;
        part.isMapped() && at < end;
        at += READ_STEP_BYTES) {
      advise(at, Math.min(READ_STEP_BYTES, end - at), WILL_NEED);
    }
  }

  /** Reads a part of a mapping, so little at a time that no search's miss waits long behind it. */
  static void load(MemorySegment part) {
    for (long at = 0; part.isMapped() && at < part.byteSize(); at += LOAD_STEP_BYTES) {
      MemorySegment rest = part.asSlice(at);
      readAhead(rest.asSlice(0, Math.min(2 * LOAD_STEP_BYTES, rest.byteSize())));
      long skipped = rest.address() % PAGE_BYTES;
      advise(
          rest.address() - skipped,
          skipped + Math.min(LOAD_STEP_BYTES, rest.byteSize()),
          POPULATE_READ);
    }
  }

  /** Frees the memory of a part of a mapping. A page that is touched later is read again. */
  static void evict(MemorySegment part) {
    long end = part.address() + part.byteSize();
    for (long at = part.address() & -PAGE_BYTES;
        part.isMapped() && at < end;
        at += MARK_STEP_BYTES) {
      advise(at, Math.min(MARK_STEP_BYTES, end - at), PAGE_OUT);
    }
  }

  /** Frees the memory of those pages of a file that are on the disk and are not mapped. */
  static void evict(Path file) {
    if (FADVISE == null || OPEN == null || CLOSE == null) {
      return;
    }
    try (var arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(file.toString()).address();
      int descriptor = (int) OPEN.invokeExact(name, READ_ONLY);
      if (descriptor >= 0) {
        var _ = (int) FADVISE.invokeExact(descriptor, 0L, 0L, DONT_NEED);
        var _ = (int) CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new AssertionError("posix_fadvise cannot throw", e);
    }
  }

  /** Makes one huge page of an aligned stretch. */
  static void joinPages(MemorySegment stretch) {
    advise(stretch.address(), stretch.byteSize(), COLLAPSE);
  }

  /** To treat one part of a huge page as cold, the kernel has to split it. */
  static void splitPage(MemorySegment stretch) {
    advise(stretch.address(), PAGE_BYTES, COLD);
  }

  /** Counts a use of each page of a part that is in memory, and whose offset in it is wanted. */
  static void markUsed(MemorySegment part, LongPredicate wanted) {
    long end = part.address() + part.byteSize();
    try (var arena = Arena.ofConfined()) {
      MemorySegment present = arena.allocate(MARK_STEP_BYTES / PAGE_BYTES);
      for (long at = part.address() & -PAGE_BYTES; at < end; at += MARK_STEP_BYTES) {
        long pages = findPresent(at, Math.min(MARK_STEP_BYTES, end - at), present);
        for (long page = 0, first = 0; page <= pages; page++) {
          long offset = Math.max(0, at + page * PAGE_BYTES - part.address());
          if (page == pages || (present.get(JAVA_BYTE, page) & 1) == 0 || !wanted.test(offset)) {
            advise(at + first * PAGE_BYTES, (page - first) * PAGE_BYTES, POPULATE_READ);
            first = page + 1;
          }
        }
      }
    }
  }

  /** Sets a byte for each page, and returns for how many. */
  private static long findPresent(long address, long bytes, MemorySegment present) {
    try {
      boolean found =
          MINCORE != null && (int) MINCORE.invokeExact(address, bytes, present.address()) == 0;
      return found ? Math.ceilDiv(bytes, PAGE_BYTES) : 0;
    } catch (Throwable e) {
      throw new AssertionError("mincore cannot throw", e);
    }
  }

  private static void advise(long address, long bytes, int advice) {
    try {
      if (MADVISE != null && bytes > 0) {
        var _ = (int) MADVISE.invokeExact(address, bytes, advice);
      }
    } catch (Throwable e) {
      throw new AssertionError("madvise cannot throw", e);
    }
  }

  private static long pageBytes() {
    MethodHandle function = find("getpagesize");
    try {
      return function == null ? 4096 : (int) function.invokeExact();
    } catch (Throwable e) {
      throw new AssertionError("getpagesize cannot throw", e);
    }
  }

  /** A function of the C library that returns an int, or null if this system lacks it. */
  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle find(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    var type = FunctionDescriptor.of(JAVA_INT, arguments);
    return linker
        .defaultLookup()
        .find(name)
        .map(at -> linker.downcallHandle(at, type))
        .orElse(null);
  }
}
