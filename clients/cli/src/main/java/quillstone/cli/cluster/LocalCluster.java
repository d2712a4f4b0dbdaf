package quillstone.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quillstone.cli.text.LockFile;

/**
 * The nodes that run from one folder on this machine. While it is open, other commands on the
 * folder wait.
 */
final class LocalCluster implements AutoCloseable {
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(15);
  private static final Duration EXIT_PATIENCE = Duration.ofSeconds(3);

  private final Path folder;
  private final LockFile lock;
  private ClusterFile file;

  private LocalCluster(Path folder, LockFile lock, ClusterFile file) {
    this.folder = folder;
    this.lock = lock;
    this.file = file;
  }

  static LocalCluster open(Path folder) throws IOException {
    var _ = ClusterFile.read(folder); // Leaves no lock file where there is no cluster.
    var lock = new LockFile(folder.resolve("cluster.lock"));
    return new LocalCluster(folder.toRealPath(), lock, ClusterFile.read(folder));
  }

  ClusterFile file() {
    return file;
  }

  List<NodeProcess> nodes() {
    return file.nodes().stream().map(entry -> new NodeProcess(folder, entry)).toList();
  }

  NodeProcess node(String name) {
    return new NodeProcess(folder, file.node(name));
  }

  /** Records a node and its settings, without starting it. */
  void add(Layout.Place place, Map<String, String> settings) throws IOException {
    var all = new LinkedHashMap<>(settings);
    all.put("data", place.name());
    if (ClusterFile.keyring(folder).exists()) {
      Layout.secure(folder, place, all);
    }
    var entry =
        new ClusterFile.Entry(
            place.name(),
            place.rack(),
            0,
            List.of(settings.getOrDefault("roles", "").split(",")),
            Layout.url(all),
            folder.resolve(place.name()).toString());

    NodeFile.write(new NodeProcess(folder, entry).settings(), all);
    var entries = new ArrayList<>(file.nodes());
    entries.add(entry);
    save(file.withNodes(entries));
  }

  /** Changes settings of every node, from its next start, or none if a node would refuse them. */
  void set(Map<String, String> changes) throws IOException {
    if (changes.isEmpty()) {
      return;
    }
    var changed = new LinkedHashMap<Path, Map<String, String>>();
    for (NodeProcess node : nodes()) {
      Map<String, String> settings = NodeFile.read(node.settings());
      settings.putAll(changes);
      NodeOptions.check(node.settings(), settings);
      changed.put(node.settings(), settings);
    }
    for (var node : changed.entrySet()) {
      NodeFile.write(node.getKey(), node.getValue());
    }
  }

  void setHeap(String heap) throws IOException {
    save(file.withHeap(heap));
  }

  Process start(String name) throws IOException, InterruptedException {
    NodeProcess node = node(name);
    if (!awaitExit(List.of(node), EXIT_PATIENCE)) {
      throw new IOException(name + " is already running, as process " + node.entry().pid());
    }
    Ports.requireFreeFor(node);
    // Each node sizes its threads for twice its share of the cores, since not all are busy at once.
    int cores = Runtime.getRuntime().availableProcessors();
    Process process =
        node.launch(
            file.heap(),
            Math.clamp(2L * cores / file.nodes().size(), 2, Math.clamp(cores, 2, 12)),
            file.nodes().size());
    save(
        file.withNodes(
            file.nodes().stream()
                .map(e -> e.name().equals(name) ? e.withPid(process.pid()) : e)
                .toList()));
    return process;
  }

  void stop() throws IOException, InterruptedException {
    nodes().forEach(node -> node.running().ifPresent(ProcessHandle::destroy));
    if (!awaitExit(nodes(), STOP_PATIENCE)) {
      nodes().forEach(node -> node.running().ifPresent(ProcessHandle::destroyForcibly));
      if (!awaitExit(nodes(), STOP_PATIENCE)) {
        throw new IOException("some nodes are still running");
      }
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private void save(ClusterFile changed) throws IOException {
    changed.write(folder);
    file = changed;
  }

  private static boolean awaitExit(List<NodeProcess> nodes, Duration patience)
      throws InterruptedException {
    long start = System.nanoTime();
    while (nodes.stream().anyMatch(node -> node.running().isPresent())) {
      if (System.nanoTime() - start > patience.toNanos()) {
        return false;
      }
      Thread.sleep(20);
    }
    return true;
  }
}
