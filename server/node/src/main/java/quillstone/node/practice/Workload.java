package quillstone.node.practice;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures what a node does besides practising, and what its machine has to spare. */
final class Workload {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(10);
  private static final int IDLE_COLUMN = 4;

  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private Map<Long, Long> threadNanos = Map.of();
  private long nanos;
  private long processNanos;
  private long idleNanos;
  private long compilingNanos;

  Workload(Backstage backstage) {
    var _ = read(backstage, 0, 0, 0);
  }

  /** For the while since the last call. */
  Timetable.Reading read(
      Backstage backstage, double searchedShare, double searches, long requests) {
    long nowNanos = System.nanoTime();
    double passed = (double) (nowNanos - nanos);
    long process = system.getProcessCpuTime();
    long idle = idleNanosOfAllowedCores();
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    long compiling =
        compiler == null ? 0 : MILLISECONDS.toNanos(compiler.getTotalCompilationTime());
    // A quota can leave a process fewer cores than are idle.
    double used = (process - processNanos) / passed;
    double unused = Runtime.getRuntime().availableProcessors() - used;
    Thread[] practising = backstage.threads();
    Map<Long, Long> since = nanosSinceLastReading();
    double inJava = since.values().stream().mapToLong(Long::longValue).sum() / passed;
    double practised =
        Stream.of(practising).mapToLong(each -> since.getOrDefault(each.threadId(), 0L)).sum()
            / passed;
    var reading =
        new Timetable.Reading(
            nowNanos - nanos,
            inJava - practised,
            practised,
            used - inJava,
            Math.min(unused, (idle - idleNanos) / passed),
            searchedShare,
            searches,
            compiling - compilingNanos,
            requests);
    nanos = nowNanos;
    processNanos = process;
    idleNanos = idle;
    compilingNanos = compiling;
    return reading;
  }

  /** By the ids of the Java threads. A new one may be a practice's that has ended, and has none. */
  private Map<Long, Long> nanosSinceLastReading() {
    long[] ids = threads.getAllThreadIds();
    long[] times = threads.getThreadCpuTime(ids);
    var totals = new HashMap<Long, Long>();
    var since = new HashMap<Long, Long>();
    for (int i = 0; i < ids.length; i++) {
      totals.put(ids[i], times[i]);
      since.put(ids[i], Math.max(0, times[i] - threadNanos.getOrDefault(ids[i], times[i])));
    }
    threadNanos = totals;
    return since;
  }

  /** Only Linux tells, so elsewhere no core seems idle. */
  private static long idleNanosOfAllowedCores() {
    try {
      BitSet allowed = allowedCores();
      return Files.readAllLines(Path.of("/proc/stat")).stream()
          .filter(line -> line.matches("cpu\\d.*"))
          .map(line -> line.split(" +"))
          .filter(words -> allowed.get(Integer.parseInt(words[0].substring("cpu".length()))))
          .mapToLong(words -> TICK_NANOS * Long.parseLong(words[IDLE_COLUMN]))
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }

  private static BitSet allowedCores() throws IOException {
    String name = "Cpus_allowed:";
    var allowed = new BitSet();
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith(name)) {
        var mask = new BigInteger(line.substring(name.length()).replaceAll("[\\s,]", ""), 16);
        IntStream.range(0, mask.bitLength()).filter(mask::testBit).forEach(allowed::set);
      }
    }
    return allowed;
  }
}
