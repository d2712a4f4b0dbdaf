package quillstone.node;

import com.github.luben.zstd.util.Native;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import quillstone.control.ControlSettings;
import quillstone.model.cluster.Role;
import quillstone.model.runtime.MemoryPlan;

/** Stops a node at its start, with the reason, where it would look well and fail later. */
public final class StartupChecks {
  private static final String TEMP_FOLDER_ADVICE =
      "Native libraries are unpacked into %s, which must be writable and not mounted noexec. Name another folder with QUILLSTONE_JAVA_OPTS=-Djava.io.tmpdir=DIR."
          .formatted(System.getProperty("java.io.tmpdir"));

  private StartupChecks() {}

  public static void run(NodeConfig config) throws IOException {
    requireRoomForHeap(MemoryPlan.ofThisProcess());
    if (config.self().has(Role.DATA)) {
      requireCompression();
    }
    // Over loopback a connection cannot die unnoticed, so a cluster on one machine runs anywhere.
    InetAddress host = config.listen().resolve().getAddress();
    if (host != null && !host.isLoopbackAddress()) {
      requireEpoll();
    }
  }

  /** Fails if a node would refuse these settings as it starts. Any process may call it. */
  public static void requireUsable(NodeConfig config) throws IOException {
    var _ = new Protection(config);
    var _ = ControlSettings.DEFAULT.withRepairAfter(config.repairAfter());
  }

  private static void requireRoomForHeap(MemoryPlan memory) throws IOException {
    if (!memory.isSound()) {
      throw new IOException(
          "with a heap of %d MB this node needs %d MB, but its container or machine has only %d MB for it. Set QUILLSTONE_HEAP, or --heap for `cluster up`, to about half of that."
              .formatted(
                  memory.heapBytes() >> 20,
                  memory.processBytes() >> 20,
                  memory.limitBytes() >> 20));
    }
  }

  private static void requireCompression() throws IOException {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw new IOException(
          "zstd cannot be loaded, so no document could be stored: %s. %s"
              .formatted(firstLine(e), TEMP_FOLDER_ADVICE),
          e);
    }
  }

  private static void requireEpoll() throws IOException {
    if (!Epoll.isAvailable()) {
      throw new IOException(
          "epoll cannot be used, so a dead connection to another machine would go unnoticed for minutes: %s. A cluster of several machines needs Linux on x86-64 or ARM64. %s"
              .formatted(firstLine(Epoll.unavailabilityCause()), TEMP_FOLDER_ADVICE),
          Epoll.unavailabilityCause());
    }
  }

  private static String firstLine(Throwable failure) {
    return failure.toString().lines().findFirst().orElseThrow();
  }
}
