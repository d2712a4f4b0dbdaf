package quillstone.node;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import quillstone.index.io.BlockPool;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.runtime.TaskGroups;

/**
 * What a node has to spare for a practice. One begins only if all that it may take leaves a margin,
 * and ends once the margin is touched, by itself or by anything else.
 *
 * @param memoryBytes what the index could have and does not want. Its budget follows what the
 *     container and the machine have left, so this falls as a practice grows.
 * @param diskBytes beyond twice the reserve
 * @param files how many more the process may open
 * @param threads how many more it may start
 * @param heapCrowded whether the node itself needs the part of the reserve that a practice uses
 */
record PracticeRoom(
    long memoryBytes, long diskBytes, long files, long threads, boolean heapCrowded) {
  /** Nine nodes took 390 MB, with their stacks, their buffers and the compilers' work. */
  private static final long STAGE_BYTES = 512 << 20;

  /** The budget has a margin of its own below this one. */
  private static final long MARGIN_BYTES = 128 << 20;

  /** A practice borrows nothing, so that it makes the node refuse nothing. It uses what is free. */
  private static final long HEAP_BYTES = 192 << 20;

  private static final long DISK_BYTES = 256 << 20;

  /** Nine nodes took 1,150 in their flood. */
  private static final long STAGE_FILES = 2_000;

  private static final long MARGIN_FILES = 1_000;

  /** Nine nodes started 320. */
  private static final long STAGE_THREADS = 500;

  private static final long MARGIN_THREADS = 200;

  static PracticeRoom measure(BlockPool pool, Path folder) {
    return new PracticeRoom(
        pool.unwantedBytes(),
        spareBytesOf(folder),
        spareFiles(),
        TaskGroups.OF_PROCESS.spareThreads(),
        HeapAccount.OF_PROCESS.isCrowded() || HeapAccount.OF_PROCESS.freeBytes() < HEAP_BYTES);
  }

  boolean sufficesToBegin() {
    return leavesMarginBeside(STAGE_BYTES, STAGE_FILES, STAGE_THREADS);
  }

  boolean sufficesToGoOn() {
    return leavesMarginBeside(0, 0, 0);
  }

  private boolean leavesMarginBeside(long moreBytes, long moreFiles, long moreThreads) {
    return memoryBytes - moreBytes >= MARGIN_BYTES
        && files - moreFiles >= MARGIN_FILES
        && threads - moreThreads >= MARGIN_THREADS
        && diskBytes > DISK_BYTES
        && !heapCrowded;
  }

  private static long spareBytesOf(Path folder) {
    try {
      Disk.Space space = Disk.Space.of(Files.getFileStore(folder));
      return space.freeBytes() - 2 * space.reserveBytes();
    } catch (IOException _) {
      return 0;
    }
  }

  private static long spareFiles() {
    try {
      return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? unix.getMaxFileDescriptorCount() - unix.getOpenFileDescriptorCount()
          : 0;
    } catch (InternalError _) {
      // Counting them takes one more, and this is how the JVM says that there is none.
      return 0;
    }
  }
}
