package quillstone.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.bouncycastle.cert.X509CertificateHolder;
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

  private static final String TLS = "TLSv1.3";

  private final LinkSecurity links;
  private final SslContext https;
  private final WatchedKeys keys;

  private NodeCredentials(LinkSecurity links, SslContext https, WatchedKeys keys) {
    this.links = links;
    this.https = https;
    this.keys = keys;
  }

  public static NodeCredentials read(Path folder, NodeId self) throws IOException {
    for (String name : List.of(AUTHORITY, CERTIFICATE, KEY, API_KEYS)) {
      if (!Files.exists(folder.resolve(name))) {
        throw new NoSuchFileException(folder.resolve(name).toString());
      }
    }
    String subject =
        Pem.read(folder.resolve(CERTIFICATE), X509CertificateHolder.class).getSubject().toString();
    if (!subject.equals(LinkSecurity.subjectOf(self))) {
      throw new IOException(folder + " holds the certificate of " + subject + ", not of " + self);
    }
    File authority = folder.resolve(AUTHORITY).toFile();
    File certificate = folder.resolve(CERTIFICATE).toFile();
    File key = folder.resolve(KEY).toFile();
    var links =
        new LinkSecurity.MutualTls(
            SslContextBuilder.forServer(certificate, key)
                .trustManager(authority)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(TLS)
                .build(),
            // A peer is checked by its name, which is stricter than by its host.
            SslContextBuilder.forClient()
                .keyManager(certificate, key)
                .trustManager(authority)
                .endpointIdentificationAlgorithm(null)
                .protocols(TLS)
                .build());
    return new NodeCredentials(
        links,
        SslContextBuilder.forServer(certificate, key).protocols(TLS, "TLSv1.2").build(),
        new WatchedKeys(folder.resolve(API_KEYS)));
  }

  public LinkSecurity links() {
    return links;
  }

  public SslContext https() {
    return https;
  }

  /**
   * Starts to follow the node's list of keys and the cluster's revocations. Call it once.
   *
   * @param disk keeps the revocations
   * @param members in an order that all nodes share, and empty until this one has joined
   */
  public Authenticator authenticate(
      Loop loop,
      Network network,
      Disk disk,
      List<NodeId> controllers,
      Supplier<List<NodeId>> members) {
    return new KeyAuthenticator(keys, loop, network, disk, controllers, members);
  }
}
