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

/** The cores that no job is using. Any thread may give some back. */
final class CorePool {
  /** A system test takes up to 6 GiB on four cores. */
  private static final long BYTES_PER_CORE = 3L << 29;

  private static final Path STATUS = Path.of("/proc/self/status");
  private static final String ALLOWED = "Cpus_allowed_list:";

  private final int size;
  private final TreeSet<Integer> free;
  private boolean closed;

  CorePool(List<Integer> cores) {
    size = cores.size();
    free = new TreeSet<>(cores);
  }

  /** Those that this process may use, as far as its quota and the memory go. */
  static CorePool ofThisMachine() throws IOException {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    int count = Math.clamp(memory / BYTES_PER_CORE, 1, Runtime.getRuntime().availableProcessors());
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

  int size() {
    return size;
  }

  synchronized boolean hasRoomFor(int wanted) {
    return free.size() >= Math.min(wanted, size);
  }

  synchronized void awaitRoomFor(int wanted) throws InterruptedException {
    while (closed || !hasRoomFor(wanted)) {
      wait();
    }
  }

  /**
   * Waits for so many cores, or for all that there are. A last odd one goes with them, since no job
   * runs on one core.
   */
  synchronized List<Integer> take(int wanted) throws InterruptedException {
    awaitRoomFor(wanted);
    int needed = Math.min(wanted, size);
    List<Integer> taken = free.stream().limit(free.size() == needed + 1 ? size : needed).toList();
    taken.forEach(free::remove);
    return taken;
  }

  /** No job starts after this, so the process must be about to end. */
  synchronized void close() {
    closed = true;
  }

  synchronized void giveBack(List<Integer> cores) {
    free.addAll(cores);
    notifyAll();
  }
}
