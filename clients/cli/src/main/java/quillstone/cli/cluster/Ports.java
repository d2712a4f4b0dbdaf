package quillstone.cli.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.time.Duration;
import quillstone.transport.net.Address;

/**
 * Checks loopback ports before nodes are given them, so that no other server is mistaken for one.
 */
final class Ports {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private Ports() {}

  static void requireFree(int first, int count) throws IOException {
    for (int port = first; port < first + count; port++) {
      if (!isFree(new Address(UpCommand.LOOPBACK, port))) {
        throw new IOException("port " + port + " is in use: choose others with --port");
      }
    }
  }

  /** Waits a little, since a node that has just been killed may not have let go of its port. */
  static void requireFreeFor(NodeProcess node) throws IOException, InterruptedException {
    String http = NodeFile.read(node.settings()).get("http");
    long startNanos = System.nanoTime();
    while (http != null && !isFree(Address.parse(http))) {
      if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
        throw new IOException(
            "%s cannot start, since %s is in use: stop the cluster or program that has it"
                .formatted(node.entry().name(), http));
      }
      Thread.sleep(50);
    }
  }

  private static boolean isFree(Address address) throws IOException {
    try (var socket = new ServerSocket()) {
      socket.bind(address.resolve());
      return true;
    } catch (BindException _) {
      return false;
    }
  }
}
