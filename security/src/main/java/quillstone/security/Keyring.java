package quillstone.security;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Locale;
import org.apache.lucene.util.IOUtils;
import quillstone.model.runtime.DurableFiles;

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
    writeSecret(authorityKey(), authority.keyPem());
    DurableFiles.replace(authorityCertificate(), authority.certificatePem());
  }

  /** Gives the node a new certificate, for clients that call it at this host. */
  public void addNode(String node, String host) throws IOException {
    Authority.Identity identity =
        Authority.read(authorityCertificate(), authorityKey()).issue(node, host);
    Path own = privateFolder(nodeFolder(node));
    writeSecret(own.resolve(NodeCredentials.KEY), identity.keyPem());
    DurableFiles.replace(own.resolve(NodeCredentials.CERTIFICATE), identity.certificatePem());
    DurableFiles.replace(
        own.resolve(NodeCredentials.AUTHORITY), Files.readAllBytes(authorityCertificate()));
    DurableFiles.replace(own.resolve(NodeCredentials.API_KEYS), apiKeys().toJson());
  }

  public void addKey(String name, Scope scope) throws IOException {
    ApiKeys keys = apiKeys();
    if (keys.has(name)) {
      throw new IllegalArgumentException("there is already a key called " + name);
    }
    String secret = ApiKeys.newSecret();
    writeSecret(keyFile(name), (secret + "\n").getBytes(StandardCharsets.US_ASCII));
    publish(keys.with(name, scope, secret));
  }

  public void revokeKey(String name) throws IOException {
    ApiKeys keys = apiKeys();
    if (!keys.has(name)) {
      throw new IllegalArgumentException("there is no key called " + name);
    }
    publish(keys.without(name));
    Files.deleteIfExists(keyFile(name));
  }

  private Path authorityKey() {
    return folder.resolve("ca.key");
  }

  private ApiKeys apiKeys() throws IOException {
    return ApiKeys.read(folder.resolve(NodeCredentials.API_KEYS));
  }

  private void publish(ApiKeys keys) throws IOException {
    byte[] json = keys.toJson();
    DurableFiles.replace(folder.resolve(NodeCredentials.API_KEYS), json);
    try (var nodes = Files.newDirectoryStream(folder.resolve("nodes"), Files::isDirectory)) {
      for (Path node : nodes) {
        DurableFiles.replace(node.resolve(NodeCredentials.API_KEYS), json);
      }
    }
  }

  private static Path privateFolder(Path path) throws IOException {
    return Files.createDirectories(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** The file is private from its first moment. */
  private static void writeSecret(Path file, byte[] secret) throws IOException {
    Files.deleteIfExists(file);
    Files.write(
        Files.createFile(
            file,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))),
        secret);
    IOUtils.fsync(file, false);
    DurableFiles.syncFolder(file.resolveSibling("."));
  }
}
