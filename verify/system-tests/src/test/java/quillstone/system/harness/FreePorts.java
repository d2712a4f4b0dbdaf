package quillstone.system.harness;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Blocks of free loopback ports, below those that the kernel gives to outgoing connections. */
public final class FreePorts {
  private static final int FIRST = 20_000;
  private static final int BLOCK = 100;
  private static final int BLOCKS = 120;

  /**
   * The last port of each block that was given out. It stays bound until this process ends, so that
   * tests that run side by side never take a block whose nodes are down or have yet to start.
   */
  private static final List<ServerSocket> claims = new ArrayList<>();

  private FreePorts() {}

  /** The first of 99 free ports. */
  public static synchronized int block() {
    for (int first = FIRST; first < FIRST + BLOCKS * BLOCK; first += BLOCK) {
      int last = first + BLOCK - 1;
      if (claim(last) && IntStream.range(first, last).allMatch(FreePorts::isFree)) {
        return first;
      }
    }
    throw new IllegalStateException("no block of ports is free");
  }

  private static boolean claim(int port) {
    try {
      return claims.add(bind(port));
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isFree(int port) {
    try (var _ = bind(port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static ServerSocket bind(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
