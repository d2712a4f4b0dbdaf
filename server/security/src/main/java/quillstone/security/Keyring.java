package quillstone.security;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.cert.X509CertificateHolder;
import quillstone.model.runtime.OperatorFiles;

/**
 * The operator's folder of credentials: the authority, a file for each API key, and a folder for
 * each node, which is all that its machine needs. Only the owner may enter it.
 */
public final class Keyring {
  private final Path folder;

  public Keyring(Path folder) {
    this.folder = folder;
  }

  /** The certificate that clients must trust. */
  public Path authorityCertificate() {
    return folder.resolve(NodeCredentials.AUTHORITY);
  }

  public Path keyFile(String name) {
    return folder.resolve("keys").resolve(name + ".key");
  }

  /** The file of the oldest admin key that is valid and still in this folder. */
  public Optional<Path> anyAdminKeyFile() throws IOException {
    return apiKeys().keys().stream()
        .filter(key -> key.scope() == Scope.ADMIN)
        .map(key -> keyFile(key.name()))
        .filter(Files::exists)
        .findFirst();
  }

  public Path nodeFolder(String node) {
    return folder.resolve("nodes").resolve(node);
  }

  public boolean exists() {
    return Files.exists(authorityCertificate());
  }

  /** Makes the authority and one key of each scope, unless they are there already. */
  public void createIfAbsent() throws IOException {
    if (exists()) {
      return;
    }
    if (Files.exists(authorityKey())) {
      throw new IOException(
          authorityCertificate()
              + " is missing: put it back, or copy it from a node's credentials");
    }
    privateFolder(folder.resolve("keys"));
    privateFolder(folder.resolve("nodes"));
    publish(ApiKeys.NONE);
    for (Scope scope : Scope.values()) {
      addKey(scope.name().toLowerCase(Locale.ROOT), scope);
    }
    Authority.Identity authority = Authority.create().own();
    OperatorFiles.replaceSecret(authorityKey(), authority.keyPem());
    OperatorFiles.replace(authorityCertificate(), authority.certificatePem());
  }

  /**
   * Gives the node a new certificate, for clients that call it at these hosts or its earlier ones.
   */
  public void addNode(String node, String... hosts) throws IOException {
    var names = new LinkedHashSet<GeneralName>();
    Path earlier = nodeFolder(node).resolve(NodeCredentials.CERTIFICATE);
    FormerAuthorities former = FormerAuthorities.NONE;
    if (Files.exists(earlier)) {
      former = formerAuthoritiesOf(nodeFolder(node));
      names.addAll(HostNames.in(Pem.read(earlier, X509CertificateHolder.class)));
    }
    Stream.of(hosts).map(HostNames::of).forEach(names::add);
    if (names.contains(HostNames.of("127.0.0.1"))) {
      names.add(HostNames.of("localhost"));
    }
    Authority.Identity identity =
        Authority.read(authorityCertificate(), authorityKey()).issue(node, names);
    Path own = privateFolder(nodeFolder(node));
    OperatorFiles.replaceSecret(own.resolve(NodeCredentials.KEY), identity.keyPem());
    OperatorFiles.replace(
        own.resolve(NodeCredentials.CERTIFICATE), former.above(identity.certificatePem()));
    OperatorFiles.replace(
        own.resolve(NodeCredentials.AUTHORITY), Files.readAllBytes(authorityCertificate()));
    OperatorFiles.replace(own.resolve(NodeCredentials.API_KEYS), apiKeys().toJson());
  }

  /** Those that the node's certificate names, and its signer if that is no longer the authority. */
  private FormerAuthorities formerAuthoritiesOf(Path own) throws IOException {
    Path file = own.resolve(NodeCredentials.CERTIFICATE);
    Path trusted = own.resolve(NodeCredentials.AUTHORITY);
    FormerAuthorities former = FormerAuthorities.in(file);
    X509Certificate certificate = Pem.readCertificates(file)[0];
    if (!Files.exists(trusted)
        || TlsIdentity.isSigned(certificate, Pem.readCertificates(authorityCertificate())[0])) {
      return former;
    }
    return Stream.of(Pem.readCertificates(trusted))
        .filter(signer -> TlsIdentity.isSigned(certificate, signer))
        .findFirst()
        .map(former::and)
        .orElse(former);
  }

  /** Makes the authority's certificate and every node's anew, for the same hosts. */
  public void renew() throws IOException {
    Authority authority = Authority.read(authorityCertificate(), authorityKey()).renewed();
    OperatorFiles.replace(authorityCertificate(), authority.own().certificatePem());
    for (Path list : listsOfNodes()) {
      if (Files.exists(list.resolveSibling(NodeCredentials.CERTIFICATE))) {
        addNode(list.getName(list.getNameCount() - 2).toString());
      }
    }
  }

  public void addKey(String name, Scope scope) throws IOException {
    addKey(name, scope, List.of());
  }

  /**
   * Adds a key that may use only the indices and aliases which fit these names and patterns, or any
   * if there are none.
   */
  public void addKey(String name, Scope scope, List<String> indices) throws IOException {
    requireFit(scope, indices);
    ApiKeys keys = apiKeys();
    if (keys.has(name)) {
      publish(keys); // The run that added it may not have reached every node's folder.
      throw new IllegalArgumentException("there is already a key called " + name);
    }
    String secret = ApiKeys.newSecret();
    OperatorFiles.replaceSecret(keyFile(name), (secret + "\n").getBytes(StandardCharsets.US_ASCII));
    publish(keys.with(name, scope, indices, secret));
  }

  /**
   * Withdraws the keys from every list that can be written, and only then fails for a list that
   * cannot, or for a name that none had. Running it again finishes a run that failed.
   */
  public void revokeKeys(Collection<String> names) throws IOException {
    var unknown = new ArrayList<>(names);
    ApiKeys keys = apiKeys();
    unknown.removeIf(keys::has);
    var hashes = new ArrayList<>(keys.hashesOf(names));
    for (Path list : listsOfNodes()) {
      try {
        ApiKeys ofNode = ApiKeys.read(list);
        unknown.removeIf(ofNode::has);
        hashes.addAll(ofNode.hashesOf(names));
      } catch (IOException _) {
        // It is replaced all the same, or named below.
      }
    }
    // A key that was only taken off these lists may still be in a node's own copy.
    for (String name : List.copyOf(unknown)) {
      try {
        hashes.add(ApiKeys.hash(Files.readString(keyFile(name)).strip()));
        unknown.remove(name);
      } catch (IOException _) {
        // It is named below, and must not keep the others from being revoked.
      }
    }
    publish(keys.revoking(hashes));
    for (String name : names) {
      if (!unknown.contains(name)) {
        Files.deleteIfExists(keyFile(name));
      }
    }
    if (!unknown.isEmpty()) {
      throw new IllegalArgumentException(
          "there is no key called "
              + String.join(" or ", unknown)
              + (unknown.size() < names.size() ? ". The others are revoked" : ""));
    }
  }

  /** Throws an {@link IllegalArgumentException} unless a key of this scope can be limited so. */
  public static void requireFit(Scope scope, List<String> indices) {
    if (scope == Scope.ADMIN && !indices.isEmpty()) {
      throw new IllegalArgumentException(
          "an admin key can give any index another name, so it cannot be limited to some");
    }
    for (String pattern : indices) {
      if (!pattern.matches("[a-z0-9*][a-z0-9_.*-]{0,254}")) {
        throw new IllegalArgumentException("[" + pattern + "] is no name or pattern of an index");
      }
    }
  }

  private Path authorityKey() {
    return folder.resolve("ca.key");
  }

  private ApiKeys apiKeys() throws IOException {
    return ApiKeys.read(folder.resolve(NodeCredentials.API_KEYS));
  }

  /** The folder's own list goes first, so that no later change brings a revoked key back. */
  private void publish(ApiKeys keys) throws IOException {
    byte[] json = keys.toJson();
    OperatorFiles.replace(folder.resolve(NodeCredentials.API_KEYS), json);
    var failures = new ArrayList<String>();
    for (Path list : listsOfNodes()) {
      try {
        OperatorFiles.replace(list, json);
      } catch (IOException e) {
        failures.add(list + ": " + e);
      }
    }
    if (!failures.isEmpty()) {
      throw new IOException(
          "these lists still have the earlier keys. Mend the cause, and run this again:\n"
              + String.join("\n", failures));
    }
  }

  private List<Path> listsOfNodes() throws IOException {
    try (var nodes = Files.list(folder.resolve("nodes"))) {
      // A link that leads nowhere just now is a node's folder too, and must not pass unnoticed.
      return nodes
          .filter(node -> !Files.isRegularFile(node))
          .map(node -> node.resolve(NodeCredentials.API_KEYS))
          .sorted()
          .toList();
    }
  }

  private static Path privateFolder(Path path) throws IOException {
    return Files.createDirectories(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }
}
