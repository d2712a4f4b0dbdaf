package quillstone.model.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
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

  private static final OptionalLong MACHINE_BYTES = bytesIn(MEMINFO, "MemTotal");
  private static final MemoryGroups GROUPS = new MemoryGroups(Path.of("/"));

  /** What others may take between two looks at the memory, and room for files' unwritten pages. */
  private static final long MIN_MARGIN_BYTES = 96L << 20;

  /**
   * A container that just holds the heap and the JVM must still take puts. So the index may always
   * have half of the memory that is in fact free, up to this.
   */
  private static final long SMALL_INDEX_BYTES = 72L << 20;

  /** This part of a large memory is left to the system's cache, through which sources are read. */
  private static final int CACHE_PART = 16;

  /** The collector's tables and the sockets' buffers take this part of the heap's size again. */
  private static final int HEAP_PER_OVERHEAD = 8;

  /** The system property {@code quillstone.nodesOnMachine} says how many nodes share the limit. */
  public static MemoryPlan ofThisProcess() {
    return within(totalBytes());
  }

  private static MemoryPlan within(long total) {
    int nodes = Math.max(1, Integer.getInteger("quillstone.nodesOnMachine", 1));
    return new MemoryPlan(
        total / nodes, HeapAccount.processBytes(), nodes > 1 && total >= MACHINE_BYTES.orElse(0));
  }

  /** The container's limit, or else the machine's memory. */
  public static long totalBytes() {
    return totalBytes(GROUPS.room());
  }

  private static long totalBytes(MemoryGroups.Room room) {
    return GROUPS.areFound() && MACHINE_BYTES.isPresent()
        ? Math.min(room.limitBytes(), MACHINE_BYTES.getAsLong())
        : ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** Whether a full heap leaves the node within its limit, or it may go beyond. */
  public boolean isSound() {
    return mayOvercommit || spareBytes() >= 0;
  }

  /** What is planned for the index's own memory. The JVM's share has a margin in it. */
  public long indexBytes() {
    return Math.max(mayOvercommit ? limitBytes / 4 : 0, spareBytes());
  }

  /**
   * This process's {@link #indexBytes()}, or less if that would leave no margin beside what it and
   * others have in fact taken. See {@link #SMALL_INDEX_BYTES} for where it is more.
   *
   * @param ownedBytes what the index has now
   */
  public static long indexBytesNow(long ownedBytes) {
    MemoryGroups.Room room = GROUPS.room();
    MemoryPlan plan = within(totalBytes(room));
    return plan.indexBytes(
        ownedBytes,
        bytesIn("/proc/self/status", "RssAnon").orElse(0),
        Math.min(room.availableBytes(), bytesIn(MEMINFO, "MemAvailable").orElse(plan.limitBytes)));
  }

  /**
   * @param takenBytes all that the process has, but for the cache
   * @param availableBytes what the machine could still give to any process
   */
  long indexBytes(long ownedBytes, long takenBytes, long availableBytes) {
    long room =
        ownedBytes
            + (mayOvercommit ? availableBytes : Math.min(availableBytes, limitBytes - takenBytes));
    return Math.max(
        Math.clamp(indexShareOf(room), 0, indexBytes()),
        Math.clamp(room / 2, 0, SMALL_INDEX_BYTES));
  }

  /** What the JVM takes when its heap is full. */
  public long processBytes() {
    return heapBytes + heapBytes / HEAP_PER_OVERHEAD + FIXED_BYTES;
  }

  private static long indexShareOf(long bytes) {
    return Math.max(0, bytes - Math.max(bytes / CACHE_PART, MIN_MARGIN_BYTES));
  }

  private long spareBytes() {
    return limitBytes - processBytes();
  }

  /** From one of Linux's lines such as "MemTotal: N kB". */
  private static OptionalLong bytesIn(String file, String name) {
    String start = name + ":";
    return MemoryGroups.linesOf(Path.of(file)).stream()
        .filter(line -> line.startsWith(start))
        .mapToLong(
            line -> 1024 * Long.parseLong(line.substring(start.length()).replace("kB", "").strip()))
        .findFirst();
  }
}
