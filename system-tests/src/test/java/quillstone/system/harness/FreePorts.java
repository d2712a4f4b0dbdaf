package quillstone.system.harness;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Blocks of free loopback ports, below those that the kernel gives to outgoing connections. */
public final class FreePorts {
  private static final int FIRST = 17_000;
  private static final int BLOCK = 100;
  private static final int BLOCKS = 150;

  /** Starts by pid, so that builds that run side by side seldom meet. */
  private static final AtomicInteger next =
      new AtomicInteger((int) (ProcessHandle.current().pid() * 37 % BLOCKS));

  private FreePorts() {}

  /** The first of 100 free ports. */
  public static int block() {
    for (int tries = 0; tries < BLOCKS; tries++) {
      int first = FIRST + next.getAndIncrement() % BLOCKS * BLOCK;
      if (IntStream.range(first, first + BLOCK).allMatch(FreePorts::isFree)) {
        return first;
      }
    }
    throw new IllegalStateException("no block of ports is free");
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
