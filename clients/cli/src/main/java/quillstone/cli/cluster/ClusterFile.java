package quillstone.cli.cluster;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.client.ClientOptions;
import quillstone.model.runtime.OperatorFiles;
import quillstone.node.DataFolder;
import quillstone.security.Keyring;

/** The content of a local cluster's {@code cluster.json}. */
public record ClusterFile(
    int format, String collection, int shards, String heap, List<Entry> nodes) {
  static final int FORMAT = 1;

  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * One node.
   *
   * @param pid the JVM that last ran it, or 0 if none has
   */
  public record Entry(
      String name, String rack, long pid, List<String> roles, String http, String data) {
    Entry withPid(long started) {
      return new Entry(name, rack, started, roles, http, data);
    }
  }

  static Path in(Path folder) {
    return folder.resolve("cluster.json");
  }

  static Keyring keyring(Path folder) {
    return new Keyring(folder.resolve("credentials"));
  }

  /**
   * How to reach the cluster in this folder and no other that has taken its ports, with the
   * administrator's key if it takes keys.
   */
  public static ClientOptions clientOptions(Path folder) throws IOException {
    return clientOptions(folder, null);
  }

  /** The same, with the key in this file if there is one. */
  public static ClientOptions clientOptions(Path folder, @Nullable Path keyFile)
      throws IOException {
    ClusterFile cluster = read(folder);
    var options =
        ClientOptions.of(cluster.coordinators())
            .withCollection(cluster.collection)
            .withCluster(cluster.uuid(folder));
    Keyring keyring = keyring(folder);
    if (!keyring.exists()) {
      return options.withCredentials(null, keyFile);
    }
    Path shared = keyring.keyFile("admin");
    if (keyFile == null && Files.notExists(shared)) {
      throw new IOException(shared + " was revoked or moved: name your key with --api-key-file");
    }
    return options.withCredentials(
        keyring.authorityCertificate(), keyFile == null ? shared : keyFile);
  }

  /** While none of the folder's nodes runs, whatever answers on their ports is not its cluster. */
  public static void requireRunning(Path folder) throws IOException {
    List<Entry> nodes = read(folder).nodes;
    Path real = folder.toRealPath();
    if (nodes.stream().allMatch(node -> new NodeProcess(real, node).running().isEmpty())) {
      throw new IOException(
          "the cluster in " + folder + " is not running: start it with `quillstone cluster up`");
    }
  }

  public static ClusterFile read(Path folder) throws IOException {
    Path file = in(folder);
    if (!Files.exists(file)) {
      throw new IOException("there is no cluster in " + folder);
    }
    try {
      var tree = JSON.readTree(file.toFile());
      if (tree.path("format").asInt() != FORMAT) {
        throw new IOException(file + " is not in format " + FORMAT + ", which this release reads");
      }
      return JSON.treeToValue(tree, ClusterFile.class);
    } catch (JacksonException e) {
      throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  void write(Path folder) throws IOException {
    OperatorFiles.replace(
        in(folder), JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
  }

  public List<URI> coordinators() {
    return nodes.stream()
        .filter(node -> node.roles.contains("coordinator"))
        .map(node -> URI.create(node.http))
        .toList();
  }

  /** The cluster that most of the nodes' folders name, or null before any node has joined. */
  private @Nullable String uuid(Path folder) throws IOException {
    var votes = new TreeMap<String, Integer>();
    for (Entry node : nodes) {
      Path data = folder.resolve(node.name);
      // A data folder is closed to the machine's other users.
      if (Files.isReadable(data)) {
        DataFolder.clusterOf(data).ifPresent(uuid -> votes.merge(uuid, 1, Integer::sum));
      }
    }
    return votes.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  Entry node(String name) {
    return nodes.stream()
        .filter(node -> node.name.equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the cluster has no node called " + name));
  }

  ClusterFile withNodes(List<Entry> all) {
    return new ClusterFile(format, collection, shards, heap, all);
  }

  ClusterFile withHeap(String size) {
    return new ClusterFile(format, collection, shards, size, nodes);
  }
}
