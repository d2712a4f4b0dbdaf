package quillstone.runner;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** What one job's processes have used so far. The {@link UsageMeter} adds to it. Thread-safe. */
final class Usage {
  /** The load is a mean over about so long. */
  private static final double MEMORY_NANOS = (double) TimeUnit.SECONDS.toNanos(1);

  private final Path folder;
  private final long startNanos = System.nanoTime();
  private long notedNanos = startNanos;
  private double cpuSeconds;
  private double load;
  private long mostBytes;

  Usage(Path folder) {
    this.folder = folder;
  }

  /** The job's {@code $TMPDIR}. */
  Path folder() {
    return folder;
  }

  synchronized void note(double moreCpuSeconds, long bytes) {
    long now = System.nanoTime();
    long nanos = Math.max(1, now - notedNanos);
    notedNanos = now;
    cpuSeconds += moreCpuSeconds;
    load += Math.min(1, nanos / MEMORY_NANOS) * (moreCpuSeconds * 1e9 / nanos - load);
    mostBytes = Math.max(mostBytes, bytes);
  }

  /** The cores that it has kept busy of late. */
  synchronized double load() {
    return load;
  }

  synchronized Cost soFar() {
    return new Cost((System.nanoTime() - startNanos) / 1e9, cpuSeconds, mostBytes >> 20);
  }
}
