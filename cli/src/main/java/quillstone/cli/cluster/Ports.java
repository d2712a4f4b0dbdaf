package quillstone.cli.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * Checks loopback ports before nodes are given them, so that no other server is mistaken for one.
 */
final class Ports {
  private Ports() {}

  static void requireFree(int first, int count) throws IOException {
    for (int port = first; port < first + count; port++) {
      try {
        new ServerSocket(port, 1, InetAddress.ofLiteral(UpCommand.LOOPBACK)).close();
      } catch (BindException e) {
        throw new IOException("port " + port + " is in use: choose others with --port", e);
      }
    }
  }
}
