package quillstone.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quillstone.cli.text.LockFile;
import quillstone.security.HostNames;
import quillstone.security.Keyring;
import quillstone.security.Scope;

/** Creates and changes a cluster's credentials. */
@Command(
    name = "credentials",
    sortOptions = false,
    description =
        "Makes a cluster's certificate authority and four API keys, or adds to those in the folder.")
public final class CredentialsCommand implements Callable<Integer> {
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Option(
      names = "--out",
      required = true,
      paramLabel = "FOLDER",
      description = "Where they are kept.")
  Path out;

  @Option(
      names = "--node",
      split = ",",
      paramLabel = "NAME=HOST",
      description =
          "Make FOLDER/nodes/NAME, for that node's --credentials. Give a NAME again to add another host to its certificate.")
  List<String> nodes = new ArrayList<>();

  @Option(
      names = "--key",
      paramLabel = "NAME=SCOPE[:INDEX,...]",
      description =
          "Make FOLDER/keys/NAME.key, to read, write, takedown or admin. After a colon, the only indices and aliases that it may use, where * is any text.")
  List<String> keys = new ArrayList<>();

  @Option(names = "--revoke", paramLabel = "NAME", description = "Withdraw that API key.")
  List<String> revoked = new ArrayList<>();

  @Option(
      names = "--renew",
      description = "Make the authority's certificate and every node's anew.")
  boolean renew;

  @Override
  public Integer call() throws IOException {
    Map<String, List<String>> hosts = byName("--node NAME=HOST", nodes);
    hosts.values().forEach(ofNode -> ofNode.forEach(HostNames::require));
    var grants = new LinkedHashMap<String, Grant>();
    byName("--key NAME=SCOPE", keys)
        .forEach((name, given) -> grants.put(name, grantOf(name, given)));
    revoked.forEach(NodeOptions::requireName);
    var keyring = new Keyring(out);
    boolean existed = keyring.exists();
    if (!existed && (renew || !revoked.isEmpty())) {
      throw new IOException("there are no credentials in " + out);
    }
    keyring.createIfAbsent();
    try (var _ = new LockFile(out.resolve(".lock"))) {
      if (!revoked.isEmpty()) {
        keyring.revokeKeys(revoked);
      }
      for (var key : grants.entrySet()) {
        keyring.addKey(key.getKey(), key.getValue().scope, key.getValue().indices);
      }
      if (renew) {
        keyring.renew();
      }
      for (var node : hosts.entrySet()) {
        keyring.addNode(node.getKey(), node.getValue().toArray(String[]::new));
      }
    }
    System.out.println("The credentials are in " + out + ".");
    if (renew) {
      System.out.println(
          "Copy each node's folder to it, which needs no restart, and give the clients the new ca.pem.");
    }
    if (existed && !keys.isEmpty()) {
      System.out.println("A node learns of a new key once its copy of api-keys.json is replaced.");
    }
    if (!revoked.isEmpty()) {
      System.out.println(
          "Replace the nodes' copies of api-keys.json. Once one has read its own, it tells the others of the revocation.");
    }
    return 0;
  }

  /** An option that is a map would keep only the last value of a name. */
  private static Map<String, List<String>> byName(String form, List<String> pairs) {
    var values = new LinkedHashMap<String, List<String>>();
    for (String pair : pairs) {
      String[] parts = pair.split("=", 2);
      if (parts.length < 2) {
        throw new IllegalArgumentException("expected " + form + ", not [" + pair + "]");
      }
      NodeOptions.requireName(parts[0]);
      values.computeIfAbsent(parts[0], _ -> new ArrayList<>()).add(parts[1]);
    }
    return values;
  }

  private record Grant(Scope scope, List<String> indices) {}

  private static Grant grantOf(String key, List<String> given) {
    String[] parts = given.getFirst().split(":", 2);
    if (parts.length == 1) {
      return new Grant(scopeOf(key, given), List.of());
    }
    if (given.size() > 1) {
      throw new IllegalArgumentException(
          "give the key " + key + " once, with all its indices after the colon");
    }
    var grant = new Grant(scopeOf(key, List.of(parts[0])), List.of(parts[1].split(",", -1)));
    Keyring.requireFit(grant.scope, grant.indices);
    return grant;
  }

  private static Scope scopeOf(String key, List<String> given) {
    return Stream.of(Scope.values())
        .filter(scope -> given.stream().allMatch(scope.name()::equalsIgnoreCase))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the key %s needs one scope of read, write, takedown and admin, not %s"
                        .formatted(key, given)));
  }
}
