package quillstone.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * How much of some cores goes to a virtual machine's host and to interrupts. No job is charged for
 * that, so a full machine would seem to have room. One thread owns it.
 */
final class StolenCores {
  private static final long NANOS_PER_TICK = 10_000_000;
  private static final long BETWEEN_READINGS_NANOS = 2_000_000_000;

  private final List<Integer> cores;
  private long readNanos = System.nanoTime();
  private long ticks;
  private double stolen;

  StolenCores(List<Integer> cores) {
    this.cores = cores;
    ticks = read();
  }

  double ofLate() {
    long nanos = System.nanoTime() - readNanos;
    if (nanos >= BETWEEN_READINGS_NANOS) {
      long before = ticks;
      ticks = read();
      readNanos += nanos;
      stolen = (double) ((ticks - before) * NANOS_PER_TICK) / nanos;
    }
    return stolen;
  }

  private long read() {
    try {
      return ticksIn(Files.readAllLines(Path.of("/proc/stat")), cores);
    } catch (IOException _) {
      return 0; // This is not Linux.
    }
  }

  /** Adds up the columns irq, softirq and steal of proc_stat(5). */
  static long ticksIn(List<String> lines, List<Integer> cores) {
    return lines.stream()
        .filter(line -> line.matches("cpu\\d+ .*"))
        .map(line -> line.substring("cpu".length()).split(" ", -1))
        .filter(words -> cores.contains(Integer.valueOf(words[0])))
        .flatMap(words -> List.of(words).subList(6, 9).stream())
        .mapToLong(Long::parseLong)
        .sum();
  }
}
