package quillstone.model.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * How a node divides its memory between the heap, the JVM and sockets, and the index off the heap.
 *
 * @param limitBytes the container's limit or else the machine's memory, or this node's share of it
 * @param mayOvercommit whether the heap may be set larger than that. So it may for several nodes on
 *     a machine with no container's limit, whose heaps are seldom all full.
 */
public record MemoryPlan(long limitBytes, long heapBytes, boolean mayOvercommit) {
  private static final String MEMINFO = "/proc/meminfo";

  /** Compiled code, classes and stacks. */
  private static final long FIXED_BYTES = 256L << 20;

  /**
   * The compiler's arenas, or unwritten pages of files, can grow by this before the index yields.
   */
  private static final long MIN_MARGIN_BYTES = 128L << 20;

  /** The collector's tables and the sockets' buffers take this part of the heap's size again. */
  private static final int HEAP_PER_OVERHEAD = 8;

  /** The system property {@code quillstone.nodesOnMachine} says how many nodes share the limit. */
  public static MemoryPlan ofThisProcess() {
    int nodes = Math.max(1, Integer.getInteger("quillstone.nodesOnMachine", 1));
    long total = totalBytes();
    return new MemoryPlan(
        total / nodes,
        Runtime.getRuntime().maxMemory(),
        nodes > 1 && total >= bytesIn(MEMINFO, "MemTotal").orElse(0));
  }

  /** The container's limit, or else the machine's memory. */
  public static long totalBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** Whether a full heap leaves the node within its limit, or it may go beyond. */
  public boolean isSound() {
    return mayOvercommit || spareBytes() >= 0;
  }

  /** The budget of the index's own memory. The rest is a margin, and the system's cache. */
  public long indexBytes() {
    return Math.max(mayOvercommit ? limitBytes / 4 : 0, indexShareOf(spareBytes()));
  }

  /**
   * Like {@link #indexBytes()}, but less if this process or others take more than was planned.
   *
   * @param ownedBytes what the index has now
   */
  public long indexBytesNow(long ownedBytes) {
    return indexBytes(
        ownedBytes,
        bytesIn("/proc/self/status", "RssAnon").orElse(0),
        bytesIn(MEMINFO, "MemAvailable").orElse(limitBytes));
  }

  /**
   * @param takenBytes all that the process has, but for the cache
   * @param availableBytes what the machine could still give to any process
   */
  long indexBytes(long ownedBytes, long takenBytes, long availableBytes) {
    long room =
        ownedBytes
            + (mayOvercommit ? availableBytes : Math.min(availableBytes, limitBytes - takenBytes));
    return Math.clamp(indexShareOf(room), 0, indexBytes());
  }

  /** What the JVM takes when its heap is full. */
  public long processBytes() {
    return heapBytes + heapBytes / HEAP_PER_OVERHEAD + FIXED_BYTES;
  }

  private static long indexShareOf(long bytes) {
    return Math.max(0, bytes - Math.max(bytes / 8, MIN_MARGIN_BYTES));
  }

  private long spareBytes() {
    return limitBytes - processBytes();
  }

  /** From one of Linux's lines such as "MemTotal: N kB". */
  private static OptionalLong bytesIn(String file, String name) {
    try {
      return Files.readAllLines(Path.of(file)).stream()
          .filter(line -> line.startsWith(name + ":"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .findFirst();
    } catch (IOException _) {
      return OptionalLong.empty();
    }
  }
}
