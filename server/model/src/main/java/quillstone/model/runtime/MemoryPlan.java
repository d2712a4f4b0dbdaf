package quillstone.model.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How a node divides its memory between the heap, the JVM and sockets, and the index off the heap.
 *
 * @param limitBytes the container's limit or else the machine's memory, or this node's share of it
 * @param mayOvercommit whether the heap may be set larger than that. So it may for several nodes on
 *     a machine with no container's limit, whose heaps are seldom all full.
 */
public record MemoryPlan(long limitBytes, long heapBytes, boolean mayOvercommit) {
  /** Compiled code, classes and stacks. */
  private static final long FIXED_BYTES = 256L << 20;

  /** The collector's tables and the sockets' buffers take this part of the heap's size again. */
  private static final int HEAP_PER_OVERHEAD = 8;

  /** The system property {@code quillstone.nodesOnMachine} says how many nodes share the limit. */
  public static MemoryPlan ofThisProcess() {
    int nodes = Math.max(1, Integer.getInteger("quillstone.nodesOnMachine", 1));
    long total = totalBytes();
    return new MemoryPlan(
        total / nodes, Runtime.getRuntime().maxMemory(), nodes > 1 && total >= machineBytes());
  }

  /** The container's limit, or else the machine's memory. */
  public static long totalBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** Whether a full heap leaves the node within its limit, or it may go beyond. */
  public boolean isSound() {
    return mayOvercommit || spareBytes() >= 0;
  }

  /**
   * The budget of the index's own memory. The rest is for the system's cache of sources and logs.
   */
  public long indexBytes() {
    return Math.max(mayOvercommit ? limitBytes / 4 : 0, spareBytes() / 4 * 3);
  }

  /** What the JVM takes when its heap is full. */
  public long processBytes() {
    return heapBytes + heapBytes / HEAP_PER_OVERHEAD + FIXED_BYTES;
  }

  private long spareBytes() {
    return limitBytes - processBytes();
  }

  /** Only Linux has containers, and there the first line is "MemTotal: N kB". */
  private static long machineBytes() {
    try {
      String total = Files.readAllLines(Path.of("/proc/meminfo")).getFirst();
      return 1024 * Long.parseLong(total.replaceAll("\\D", ""));
    } catch (IOException _) {
      return 0;
    }
  }
}
