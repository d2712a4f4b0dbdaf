package quillstone.engine;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import quillstone.index.io.Section;
import quillstone.testkit.KnownBug;

/** A page that userfaultfd never supplies holds a thread as one on a stalled disk does. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class StalledPageTest {
  private static final String STALLED = "the page is withheld";

  @Test
  @KnownBug("a-stalled-read-of-a-segment-pauses-the-whole-node")
  void otherThreadsGoOnWhileOneWaitsForAPage(@TempDir Path folder) throws Exception {
    Path log = folder.resolve("log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("quillstone.home"), "bin", "node.options"),
                "-Xmx128m",
                "-cp",
                System.getProperty("java.class.path"),
                Program.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      for (int i = 0;
          i < 600 && process.isAlive() && !Files.readString(log).contains(STALLED);
          i++) {
        var _ = process.waitFor(100, TimeUnit.MILLISECONDS);
      }
      assumeTrue(Files.readString(log).contains(STALLED), "this system allows no userfaultfd");

      var _ = process.waitFor(5, TimeUnit.SECONDS);

      assertThat(log).content().contains("garbage was collected");
    } finally {
      process.destroyForcibly();
    }
  }

  /** Stalls one thread in a read, and then collects garbage in another. */
  static final class Program {
    private static final int PAGE_BYTES = 4096;

    // From Linux's headers for x86-64.
    private static final long READ = 0;
    private static final long MMAP_READ_WRITE = 3;
    private static final long MMAP_PRIVATE_ANONYMOUS = 0x22;
    private static final long MMAP = 9;
    private static final long IOCTL = 16;
    private static final long USERFAULTFD = 323;
    private static final long USER_MODE_ONLY = 1;
    private static final long UFFD_API = 0xAA;
    private static final long UFFDIO_API = 0xC018AA3FL;
    private static final long UFFDIO_REGISTER = 0xC020AA00L;
    private static final long MODE_MISSING = 1;
    private static final int EVENT_BYTES = 32;

    private Program() {}

    @SuppressWarnings("restricted")
    public static void main(String[] arguments) throws Throwable {
      Arena arena = Arena.global();
      long page = call(MMAP, 0, PAGE_BYTES, MMAP_READ_WRITE, MMAP_PRIVATE_ANONYMOUS, -1);
      long faults = call(USERFAULTFD, USER_MODE_ONLY, 0, 0, 0, 0);
      long version = arena.allocateFrom(JAVA_LONG, UFFD_API, 0, 0).address();
      long range = arena.allocateFrom(JAVA_LONG, page, PAGE_BYTES, MODE_MISSING, 0).address();
      if (call(IOCTL, faults, UFFDIO_API, version, 0, 0) < 0
          || call(IOCTL, faults, UFFDIO_REGISTER, range, 0, 0) < 0) {
        return;
      }
      Section section = Section.unchecked(MemorySegment.ofAddress(page).reinterpret(PAGE_BYTES));
      System.out.println(STALLED);
      Thread.ofPlatform().daemon().start(() -> System.out.println(section.getLong(0)));
      // It returns once that thread has met the page.
      var _ = call(READ, faults, arena.allocate(EVENT_BYTES).address(), EVENT_BYTES, 0, 0);
      System.gc();
      System.out.println("garbage was collected");
      Runtime.getRuntime().halt(0);
    }

    @SuppressWarnings("restricted")
    private static long call(long number, long a, long b, long c, long d, long e) throws Throwable {
      Linker linker = Linker.nativeLinker();
      var type =
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
              JAVA_LONG);
      return (long)
          linker
              .downcallHandle(linker.defaultLookup().findOrThrow("syscall"), type)
              .invokeExact(number, a, b, c, d, e, 0L);
    }
  }
}
