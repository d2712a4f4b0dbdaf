package quillstone.transport.net;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;

/** A host and a port, written {@code host:port}. */
public record Address(String host, int port) {
  public Address {
    if (host.isEmpty() || port < 0 || port > 65_535) {
      throw new IllegalArgumentException("'" + host + ":" + port + "' is not a host and a port");
    }
  }

  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String port = text.substring(colon + 1);
    if (colon < 0 || !port.matches("[0-9]{1,5}")) {
      throw new IllegalArgumentException("'" + text + "' is not of the form host:port");
    }
    return new Address(text.substring(0, colon), Integer.parseInt(port));
  }

  /** Whether the host is an IP address, which needs no look-up. */
  boolean isNumeric() {
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }

  /** Looks the host up, which may block. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
