package quillstone.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where and how a {@link Client} connects.
 *
 * @param coordinators addresses such as {@code http://127.0.0.1:9400}
 * @param collection the collection's name
 * @param hedging whether slow reads are also sent to another coordinator
 * @param throttling whether the client itself refuses some calls while the cluster refuses many
 * @param tls whom to trust at https addresses, or null for the JDK's own trust store
 * @param apiKey sent as {@code Authorization: ApiKey ...}, or null
 * @param cluster the {@code cluster_uuid} of the only cluster that may serve a call, or null for
 *     any
 * @param connections the most to each coordinator. Further requests wait for one.
 */
public record ClientOptions(
    List<URI> coordinators,
    String collection,
    boolean hedging,
    boolean throttling,
    @Nullable SslContext tls,
    @Nullable String apiKey,
    @Nullable String cluster,
    int connections) {
  /** Enough for 2,000 requests a second that each take the whole 250 ms. */
  public static final int DEFAULT_CONNECTIONS = 512;

  public ClientOptions {
    if (connections < 1) {
      throw new IllegalArgumentException("allow at least one connection to each coordinator");
    }
    coordinators = List.copyOf(coordinators);
    if (coordinators.isEmpty()) {
      throw new IllegalArgumentException("give at least one coordinator's address");
    }
    for (URI address : coordinators) {
      var _ = new Host(address);
    }
  }

  /** Hedged reads of the collection {@code archive}, with no API key. */
  public static ClientOptions of(List<URI> coordinators) {
    return new ClientOptions(
        coordinators, "archive", true, true, null, null, null, DEFAULT_CONNECTIONS);
  }

  public ClientOptions withCoordinators(List<URI> addresses) {
    return new ClientOptions(
        addresses, collection, hedging, throttling, tls, apiKey, cluster, connections);
  }

  public ClientOptions withCollection(String name) {
    return new ClientOptions(
        coordinators, name, hedging, throttling, tls, apiKey, cluster, connections);
  }

  public ClientOptions withHedging(boolean on) {
    return new ClientOptions(
        coordinators, collection, on, throttling, tls, apiKey, cluster, connections);
  }

  public ClientOptions withThrottling(boolean on) {
    return new ClientOptions(
        coordinators, collection, hedging, on, tls, apiKey, cluster, connections);
  }

  public ClientOptions withTls(@Nullable SslContext context) {
    return new ClientOptions(
        coordinators, collection, hedging, throttling, context, apiKey, cluster, connections);
  }

  public ClientOptions withApiKey(@Nullable String key) {
    return new ClientOptions(
        coordinators, collection, hedging, throttling, tls, key, cluster, connections);
  }

  public ClientOptions withCluster(@Nullable String uuid) {
    return new ClientOptions(
        coordinators, collection, hedging, throttling, tls, apiKey, uuid, connections);
  }

  public ClientOptions withConnections(int most) {
    return new ClientOptions(
        coordinators, collection, hedging, throttling, tls, apiKey, cluster, most);
  }

  /**
   * Trusts the PEM certificate in one file, and sends the key in the other. A null changes nothing.
   */
  public ClientOptions withCredentials(@Nullable Path certificate, @Nullable Path keyFile)
      throws IOException {
    return (certificate == null ? this : trusting(readText(certificate), certificate.toString()))
        .withApiKey(keyFile == null ? apiKey : readKey(keyFile));
  }

  /** Trusts the certificates in this PEM text, and no others. */
  public ClientOptions trusting(String pem) throws IOException {
    return trusting(pem, "the text");
  }

  private ClientOptions trusting(String pem, String origin) throws IOException {
    X509Certificate[] trusted;
    try {
      trusted =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))
              .toArray(X509Certificate[]::new);
    } catch (CertificateException e) {
      throw new IOException(origin + " is not a PEM certificate: " + e.getMessage(), e);
    }
    if (trusted.length == 0) {
      throw new IOException(origin + " has no certificate");
    }
    return withTls(SslContextBuilder.forClient().trustManager(trusted).build());
  }

  private static String readKey(Path file) throws IOException {
    String key = readText(file).strip();
    if (!key.matches("[\\p{Graph}&&[^\"']]+")) {
      throw new IOException(file + " must hold an API key and nothing else, in UTF-8");
    }
    return key;
  }

  private static String readText(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8).replaceFirst("^\uFEFF", "");
  }

  /** Leaves out the API key. */
  @Override
  public String toString() {
    return collection + " at " + coordinators;
  }
}
