package quillstone.node;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import quillstone.http.HttpServer;
import quillstone.security.NodeCredentials;
import quillstone.transport.net.Address;
import quillstone.transport.net.LinkSecurity;

/** How a node's two ports are guarded. Off loopback, no guard at all must be asked for by name. */
record Protection(LinkSecurity links, HttpServer.Settings http) {
  static Protection of(NodeConfig config) throws IOException {
    var open = HttpServer.Settings.open(config.http());
    Path folder = config.credentials();
    if (folder != null) {
      var credentials = NodeCredentials.read(folder, config.self().id());
      return new Protection(
          credentials.links(), open.secured(credentials.https(), credentials.clients()));
    }
    for (Address address : List.of(config.listen(), config.http())) {
      InetAddress host = address.resolve().getAddress();
      if (!config.insecure() && (host == null || !host.isLoopbackAddress())) {
        throw new IllegalArgumentException(
            address
                + " is not a loopback address, so this node needs --credentials, which `quillstone credentials` makes. With --insecure instead, anyone who can reach it may read, change and take down every document.");
      }
    }
    return new Protection(new LinkSecurity.None(), open);
  }
}
