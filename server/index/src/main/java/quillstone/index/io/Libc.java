package quillstone.index.io;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** Finds and calls functions of the C library. */
public final class Libc {
  /** An exact invocation of a function's handle. */
  public interface Call {
    long make() throws Throwable;
  }

  private Libc() {}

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
