package quillstone.testkit.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;

/** Where a test may listen. */
public final class Loopback {
  public static final String HOST = "127.0.0.1";

  private Loopback() {}

  /** A port of {@link #HOST} that was free a moment ago. */
  public static int freePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
      return socket.getLocalPort();
    }
  }
}
