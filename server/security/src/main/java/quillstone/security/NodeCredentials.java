package quillstone.security;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import quillstone.http.Authenticator;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.transport.net.LinkSecurity;

/** What one node needs in order to talk securely, read from its folder of a {@link Keyring}. */
public final class NodeCredentials {
  static final String AUTHORITY = "ca.pem";
  static final String CERTIFICATE = "node.pem";
  static final String KEY = "node.key";
  static final String API_KEYS = "api-keys.json";

  private final WatchedCertificate certificate;
  private final WatchedKeys keys;

  private NodeCredentials(WatchedCertificate certificate, WatchedKeys keys) {
    this.certificate = certificate;
    this.keys = keys;
  }

  public static NodeCredentials read(Path folder, NodeId self) throws IOException {
    for (String name : List.of(AUTHORITY, CERTIFICATE, KEY, API_KEYS)) {
      if (!Files.exists(folder.resolve(name))) {
        throw new NoSuchFileException(folder.resolve(name).toString());
      }
    }
    return new NodeCredentials(
        new WatchedCertificate(folder, self), new WatchedKeys(folder.resolve(API_KEYS)));
  }

  public LinkSecurity links() {
    return new LinkSecurity.MutualTls(
        () -> certificate.served().acceptedLinks, () -> certificate.served().dialledLinks);
  }

  public Supplier<SslContext> https() {
    return () -> certificate.served().https;
  }

  /** Why a new connection may be refused: the certificates' dates, or files that are not in use. */
  public Optional<String> certificateFault() {
    return certificate.faultAt(Instant.now());
  }

  /** Starts to take up renewed certificates, and to show when they expire. Call it once. */
  public void followCertificate(MeterRegistry meters) {
    certificate.follow(meters);
  }

  /**
   * Starts to follow the node's list of keys and the cluster's revocations. Call it once.
   *
   * @param disk keeps the revocations
   * @param members in an order that all nodes share, and until this one has joined a few others
   */
  public Authenticator authenticate(
      Loop loop,
      Network network,
      Disk disk,
      Supplier<List<NodeId>> controllers,
      Supplier<List<NodeId>> members) {
    return new KeyAuthenticator(keys, loop, network, disk, controllers, members);
  }

  /** Takes up no more changes to the certificate or the keys. */
  public void stopFollowing() {
    certificate.stopFollowing();
    keys.stopFollowing();
  }
}
