package quillstone.client;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** A coordinator's host and port. Owned by the client's thread. */
final class Host {
  /** {@link URI} finds no host in a name with an underscore, such as containers are given. */
  private static final Pattern NAME_AND_PORT = Pattern.compile("([\\w.-]+)(?::(\\d{1,5}))?");

  private static final int DNS_NAME = 2;

  /** Looks up a name, and may block for seconds. */
  interface NameService {
    InetAddress lookUp(String name) throws UnknownHostException;
  }

  private final String name;
  private final int port;
  private final NameService names;
  private @Nullable CompletableFuture<InetSocketAddress> lookUp;

  Host(URI address) {
    this(address, InetAddress::getByName);
  }

  /** Throws {@link IllegalArgumentException} unless the address is a server's root. */
  Host(URI address, NameService names) {
    boolean secure = "https".equals(address.getScheme());
    Matcher plain = NAME_AND_PORT.matcher(Objects.toString(address.getRawAuthority(), ""));
    boolean hasHost = address.getHost() != null || plain.matches();
    if (!(secure || "http".equals(address.getScheme()))
        || !hasHost
        || address.getRawPath().length() > 1) {
      throw new IllegalArgumentException(
          "an address must look like http://host:port, not " + address);
    }
    int given = address.getPort();
    if (address.getHost() == null && plain.group(2) != null) {
      given = Integer.parseInt(plain.group(2));
    }
    this.name = address.getHost() == null ? plain.group(1) : address.getHost();
    this.port = given >= 0 ? given : secure ? 443 : 80;
    this.names = names;
  }

  String name() {
    return name;
  }

  int port() {
    return port;
  }

  /**
   * Looks the name up on another thread, since a silent name server would stop every call and timer
   * of the client. Callers share a look-up that is under way.
   */
  CompletableFuture<InetSocketAddress> resolve() {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(name);
    if (literal != null) {
      return CompletableFuture.completedFuture(literal).thenApply(this::withPort);
    }
    if (lookUp == null || lookUp.isDone()) {
      var found = new CompletableFuture<InetSocketAddress>();
      Thread.ofPlatform().name("quillstone-look-up").daemon().start(() -> lookUp(found));
      lookUp = found;
    }
    return lookUp.copy();
  }

  private void lookUp(CompletableFuture<InetSocketAddress> found) {
    try {
      found.complete(withPort(names.lookUp(name)));
    } catch (UnknownHostException | IllegalArgumentException e) {
      found.completeExceptionally(e);
    }
  }

  private InetSocketAddress withPort(InetAddress address) {
    return new InetSocketAddress(address, port);
  }

  /** Whether the JDK can hold a certificate against the name. It refuses one with an underscore. */
  boolean isCheckedByTls() {
    return !name.contains("_");
  }

  /** Whether the server's certificate lists exactly this name. */
  boolean isNamedBy(SSLSession session) {
    try {
      var listed =
          ((X509Certificate) session.getPeerCertificates()[0]).getSubjectAlternativeNames();
      return listed != null
          && listed.stream()
              .anyMatch(
                  each ->
                      each.get(0).equals(DNS_NAME) && name.equalsIgnoreCase((String) each.get(1)));
    } catch (SSLPeerUnverifiedException | CertificateParsingException _) {
      return false;
    }
  }
}
