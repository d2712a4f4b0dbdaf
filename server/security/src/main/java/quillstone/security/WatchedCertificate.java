package quillstone.security;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.cluster.NodeId;

/**
 * Follows a node's certificate, so that new connections get a renewed one without a restart. Its
 * files are copied one by one, so the last good set stays in use until they fit each other again.
 */
final class WatchedCertificate {
  private static final Logger log = LoggerFactory.getLogger(WatchedCertificate.class);
  private static final int PERIOD_SECONDS = 2;

  private final ScheduledExecutorService reader =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("certificate").daemon().factory());
  private final Path folder;
  private final NodeId self;
  private volatile TlsIdentity served;
  private String lastFailure = "";

  /** Why the files were refused at two looks in a row. One may find them half copied. */
  private volatile Optional<String> refusal = Optional.empty();

  WatchedCertificate(Path folder, NodeId self) throws IOException {
    this.folder = folder;
    this.self = self;
    served = new TlsIdentity(folder, self);
    Optional<String> fault = faultOf("node", served.certificate, Instant.now());
    if (fault.isPresent()) {
      throw new IOException(fault.get());
    }
  }

  /** Open links outlast a certificate, so nothing else shows this until a node restarts. */
  Optional<String> faultAt(Instant now) {
    TlsIdentity latest = served;
    return faultOf("node", latest.certificate, now)
        .or(() -> faultOf("authority", latest.authority, now))
        .or(() -> refusal);
  }

  private Optional<String> faultOf(String which, X509Certificate certificate, Instant now) {
    Instant start = certificate.getNotBefore().toInstant();
    if (now.isBefore(start)) {
      return Optional.of(
          "the %s's certificate in %s is not valid before %s: set this machine's clock"
              .formatted(which, folder, start));
    }
    return now.isAfter(expiryOf(certificate))
        ? Optional.of(
            "the %s's certificate in %s expired at %s, so new connections are refused: run `quillstone credentials --renew`, and copy each node's folder to it"
                .formatted(which, folder, expiryOf(certificate)))
        : Optional.empty();
  }

  TlsIdentity served() {
    return served;
  }

  void follow(MeterRegistry meters) {
    showExpiry("node", () -> served.certificate, meters);
    showExpiry("authority", () -> served.authority, meters);
    var _ =
        reader.scheduleWithFixedDelay(
            this::reread, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
  }

  void stopFollowing() {
    reader.shutdown();
  }

  void reread() {
    try {
      if (!read(NodeCredentials.CERTIFICATE).getFirst().equals(served.certificate)
          || !read(NodeCredentials.AUTHORITY).equals(served.authorities)) {
        var renewed = new TlsIdentity(folder, self);
        renewed.requireFitToReplace(served);
        served = renewed;
        log.info("Serving a new certificate, valid until {}", expiryOf(renewed.certificate));
      }
      lastFailure = "";
      refusal = Optional.empty();
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      if (!lastFailure.isEmpty()) {
        refusal =
            Optional.of(
                "it keeps its earlier certificate, and refuses the files in %s: %s"
                    .formatted(folder, e.getMessage()));
      }
      if (!lastFailure.equals(e.toString())) {
        lastFailure = e.toString();
        log.warn("Keeping the certificate last read: {}", lastFailure);
      }
    }
  }

  private List<X509Certificate> read(String file) throws IOException {
    return List.of(Pem.readCertificates(folder.resolve(file)));
  }

  private static void showExpiry(
      String which, Supplier<X509Certificate> latest, MeterRegistry meters) {
    Gauge.builder(
            "quillstone.certificate.expiry.timestamp.seconds",
            () -> expiryOf(latest.get()).getEpochSecond())
        .tag("certificate", which)
        .register(meters);
  }

  private static Instant expiryOf(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }
}
