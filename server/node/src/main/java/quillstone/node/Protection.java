package quillstone.node;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlClient;
import quillstone.http.HttpServer;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.security.NodeCredentials;
import quillstone.transport.net.Address;
import quillstone.transport.net.LinkSecurity;

/** How a node's two ports are guarded. Off loopback, no guard at all must be asked for by name. */
final class Protection {
  private final NodeConfig config;
  private final @Nullable NodeCredentials credentials;
  private volatile Supplier<List<NodeId>> peers = List::of;

  private volatile Supplier<List<NodeId>> controllers;

  Protection(NodeConfig config) throws IOException {
    this.config = config;
    controllers = () -> config.controllers().keySet().stream().sorted().toList();
    Path folder = config.credentials();
    credentials = folder == null ? null : NodeCredentials.read(folder, config.self().id());
    if (credentials == null) {
      requireLoopbackOrConsent(config);
    }
  }

  LinkSecurity links() {
    return credentials == null ? new LinkSecurity.None() : credentials.links();
  }

  /**
   * Call it once. Revocations go by the control loop, to share its connections to the controllers.
   */
  HttpServer.Settings guardHttp(Machine machine, Loop controlLoop) throws IOException {
    var open = HttpServer.Settings.open(config.http());
    if (credentials == null) {
      return open;
    }
    machine.onClose(credentials::stopFollowing);
    credentials.followCertificate(machine.metrics());
    return open.secured(
        credentials.https(),
        credentials.authenticate(
            controlLoop,
            machine.network(),
            machine.disk(machine.folder().keys()),
            () -> controllers.get(),
            () -> peers.get()));
  }

  List<HealthProblem> problems() {
    return credentials == null
        ? List.of()
        : credentials.certificateFault().map(HealthProblem::yellow).stream().toList();
  }

  /**
   * From now on revocations come from the controllers that the client knows. While those are away,
   * they come from the members, and before the join from any node that may be a controller.
   */
  void follow(ControlClient control) {
    NodeId self = config.self().id();
    controllers = control::controllers;
    peers =
        () ->
            control.joined().state() == Future.State.SUCCESS
                ? control.state().members().stream().map(Member::id).sorted().toList()
                : control.possibleControllers().stream().filter(it -> !it.equals(self)).toList();
  }

  private static void requireLoopbackOrConsent(NodeConfig config) {
    for (Address address : List.of(config.listen(), config.http())) {
      InetAddress host = address.resolve().getAddress();
      if (!config.insecure() && (host == null || !host.isLoopbackAddress())) {
        throw new IllegalArgumentException(
            address
                + " is not a loopback address, so this node needs --credentials, which `quillstone credentials` makes. With --insecure instead, anyone who can reach it may read, change and take down every document.");
      }
    }
  }
}
