package quillstone.runner;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cores that jobs may use, and which of them no job has to itself. One thread owns it. */
final class CorePool {
  /** A system test takes up to 6 GiB on four cores. */
  private static final long BYTES_PER_CORE = 3L << 29;

  private static final Path STATUS = Path.of("/proc/self/status");
  private static final String ALLOWED = "Cpus_allowed_list:";

  private final List<Integer> all;
  private final TreeSet<Integer> free;

  CorePool(List<Integer> cores) {
    all = List.copyOf(cores);
    free = new TreeSet<>(cores);
  }

  /** Those that this process may use, as far as its quota and the memory go. */
  static CorePool ofThisMachine() throws IOException {
    int count =
        Math.clamp(memoryBytes() / BYTES_PER_CORE, 1, Runtime.getRuntime().availableProcessors());
    if (!canPin()) {
      return new CorePool(IntStream.range(0, count).boxed().toList());
    }
    String allowed =
        Files.readAllLines(STATUS).stream()
            .filter(line -> line.startsWith(ALLOWED))
            .findFirst()
            .orElseThrow();
    return new CorePool(parse(allowed.substring(ALLOWED.length())).stream().limit(count).toList());
  }

  static long memoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** Only Linux keeps a process to given cores. Elsewhere they are merely counted. */
  static boolean canPin() {
    return Files.exists(STATUS);
  }

  /** Reads a list such as {@code 0-3,8}. */
  static List<Integer> parse(String ranges) {
    return Stream.of(ranges.strip().split(","))
        .map(range -> Stream.of(range.split("-")).map(Integer::valueOf).toList())
        .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
        .toList();
  }

  List<Integer> all() {
    return all;
  }

  boolean hasRoomFor(int wanted) {
    return free.size() >= Math.min(wanted, all.size());
  }

  /**
   * So many cores, or all that there are. A last odd one goes with them, since no job runs on one
   * core.
   */
  List<Integer> take(int wanted) {
    List<Integer> taken =
        free.stream().limit(free.size() == wanted + 1 ? all.size() : wanted).toList();
    taken.forEach(free::remove);
    return taken;
  }

  void giveBack(List<Integer> cores) {
    free.addAll(cores);
  }
}
