package quillstone.index.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Finds and calls functions of the C library. */
public final class Libc {
  /** An exact invocation of a function's handle. */
  public interface Call {
    long make() throws Throwable;
  }

  private static final MethodHandle OPEN = find("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = find("close", JAVA_INT, JAVA_INT);

  private Libc() {}

  /** Opens a file for reading, and returns its descriptor or a negative number. */
  public static int open(Path file, int flags) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(file.toString());
      return (int) call(() -> (int) OPEN.invokeExact(name, flags));
    }
  }

  public static void close(int descriptor) {
    var _ = call(() -> (int) CLOSE.invokeExact(descriptor));
  }

  @SuppressWarnings("restricted")
  public static MethodHandle find(String name, MemoryLayout result, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
  }

  public static long call(Call call) {
    try {
      return call.make();
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new AssertionError("a function of the C library cannot throw", e);
    }
  }
}
