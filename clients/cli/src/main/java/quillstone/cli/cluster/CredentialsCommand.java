package quillstone.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quillstone.cli.text.LockFile;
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
      description = "Make FOLDER/nodes/NAME, for that node's --credentials.")
  Map<String, String> nodes = new LinkedHashMap<>();

  @Option(
      names = "--key",
      paramLabel = "NAME=SCOPE",
      description = "Make FOLDER/keys/NAME.key, to read, write, takedown or admin.")
  Map<String, Scope> keys = new LinkedHashMap<>();

  @Option(names = "--revoke", paramLabel = "NAME", description = "Withdraw that API key.")
  List<String> revoked = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    nodes.keySet().forEach(NodeOptions::requireName);
    keys.keySet().forEach(NodeOptions::requireName);
    revoked.forEach(NodeOptions::requireName);
    var keyring = new Keyring(out);
    boolean existed = keyring.exists();
    if (!existed && !revoked.isEmpty()) {
      throw new IOException("there are no credentials in " + out);
    }
    keyring.createIfAbsent();
    try (var _ = new LockFile(out.resolve(".lock"))) {
      if (!revoked.isEmpty()) {
        keyring.revokeKeys(revoked);
      }
      for (var key : keys.entrySet()) {
        keyring.addKey(key.getKey(), key.getValue());
      }
      for (var node : nodes.entrySet()) {
        keyring.addNode(node.getKey(), node.getValue());
      }
    }
    System.out.println("The credentials are in " + out + ".");
    if (existed && !(keys.isEmpty() && revoked.isEmpty())) {
      System.out.println("A node learns of the change once its copy of api-keys.json is replaced.");
    }
    return 0;
  }
}
