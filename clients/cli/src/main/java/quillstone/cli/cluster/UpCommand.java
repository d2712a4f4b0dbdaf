package quillstone.cli.cluster;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import quillstone.model.runtime.MemoryPlan;

/** Creates or restarts a cluster on this machine. */
@Command(
    name = "up",
    sortOptions = false,
    description =
        "Starts node processes on loopback, and returns once every shard can be searched and written. On an existing folder it restarts that cluster.")
final class UpCommand implements Callable<Integer> {
  static final String LOOPBACK = "127.0.0.1";

  /** The command itself goes by these settings, so it must learn them from its own options. */
  private static final List<String> HAVE_OPTIONS = List.of("collection", "shards", "mapping");

  /** The other settings that count only when a cluster is created. */
  private static final List<String> FOUNDING = List.of("copysets", "founding-nodes", "restoring");

  @Mixin final FolderOption dir = new FolderOption();

  @Option(names = "--nodes", paramLabel = "N", description = "How many nodes.")
  int nodes = 3;

  @Option(names = "--racks", paramLabel = "R", description = "How many racks to spread them over.")
  int racks = 3;

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "The most nodes that serve clients.")
  int coordinators = Layout.DEFAULT_COORDINATORS;

  @Option(
      names = "--relays",
      paramLabel = "N",
      description = "How many of the nodes of a new cluster are relays too.")
  int relays;

  @Option(names = "--port", paramLabel = "P", description = "The first of 2N ports.")
  int port = 9400;

  @Option(
      names = "--heap",
      paramLabel = "SIZE",
      description = "Each node's Java heap. By default 2g, or less where memory is short.")
  @Nullable String heap;

  @Option(names = "--secure", description = "Use TLS and API keys, made in D/credentials.")
  boolean secure;

  @Option(
      names = "--api-key-file",
      paramLabel = "FILE",
      description = "Holds an admin key, if D/credentials no longer has one.")
  @Nullable Path apiKeyFile;

  @Option(names = "--faults", description = "Serve /_faults, which injects faults.")
  boolean faults;

  @Option(
      names = "--repair-after-seconds",
      paramLabel = "N",
      description = "As for the command node.")
  @Nullable Integer repairAfterSeconds;

  @Option(
      names = "--erase-within-seconds",
      paramLabel = "N",
      description = "As for the command node.")
  @Nullable Integer eraseWithinSeconds;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Another option of the command node, for every node.")
  Map<String, String> extra = new LinkedHashMap<>();

  @Mixin final CollectionOptions collection = new CollectionOptions();

  Duration patience = Readiness.PATIENCE;

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (heap != null && !heap.matches("[1-9][0-9]*[mMgG]")) {
      throw new IllegalArgumentException("--heap takes a size such as 512m or 4g, not " + heap);
    }
    if (eraseWithinSeconds != null && eraseWithinSeconds < 1) {
      throw new IllegalArgumentException("--erase-within-seconds must be 1 or more");
    }
    NodeOptions.requireCommon(extra);
    for (String name : HAVE_OPTIONS) {
      if (extra.containsKey(name)) {
        throw new IllegalArgumentException("give --" + name + ", not --set " + name);
      }
    }
    if (Files.exists(ClusterFile.in(dir.path))) {
      requireSameFounding();
    } else {
      create();
    }
    var options = ClusterFile.clientOptions(dir.path, keyToWatchWith());
    var started = new LinkedHashMap<NodeProcess, Process>();
    ClusterFile file;
    try {
      file = startStopped(started);
      new Readiness(started, options, patience).await(file);
    } catch (Readiness.StillStarting e) {
      // Stopping them would have a long migration begin again each time.
      throw e;
    } catch (IOException e) {
      started.values().forEach(Process::destroy);
      throw e;
    }
    System.out.printf(
        "%d nodes serve %d shards of 3 replicas at %s. They are listed in %s.%n",
        file.nodes().size(),
        file.shards(),
        file.coordinators().getFirst(),
        ClusterFile.in(dir.path));
    return 0;
  }

  /** Anyone's will do, since the wait changes nothing in that person's name. */
  private @Nullable Path keyToWatchWith() throws IOException {
    var keyring = ClusterFile.keyring(dir.path);
    return apiKeyFile == null && keyring.exists()
        ? keyring.anyAdminKeyFile().orElse(null)
        : apiKeyFile;
  }

  private ClusterFile startStopped(Map<NodeProcess, Process> started)
      throws IOException, InterruptedException {
    try (var cluster = LocalCluster.open(dir.path)) {
      if (cluster.nodes().stream().anyMatch(NodeProcess::runsFromFormerPath)) {
        throw new IOException(
            dir.path
                + " was moved while its nodes ran: stop them with `quillstone cluster down` first");
      }
      configure(cluster);
      for (NodeProcess node : cluster.nodes()) {
        if (node.running().isEmpty()) {
          started.put(node, cluster.start(node.entry().name()));
        }
      }
      return cluster.file();
    }
  }

  private void create() throws IOException {
    var _ = collection.spec(false); // Refuses a bad definition before anything is written.
    if (racks < 1 || port < 1 || port + 2L * nodes > 65_536) {
      throw new IllegalArgumentException(
          "--racks must be 1 or more, and the ports must lie from 1 to 65535");
    }
    var places = new ArrayList<Layout.Place>();
    for (int i = 0; i < nodes; i++) {
      places.add(
          new Layout.Place(
              "n" + (i + 1), "r" + (i % racks + 1), LOOPBACK, port + i, port + nodes + i));
    }
    var layout = new Layout(places, Map.of(), coordinators, relays);
    Ports.requireFree(port, 2 * nodes);
    Files.createDirectories(dir.path);
    for (var place : places) {
      if (Files.exists(dir.path.resolve(place.name()))) {
        throw new IOException(
            dir.path + " holds " + place.name() + " but no cluster.json: choose another folder");
      }
    }
    if (secure) {
      ClusterFile.keyring(dir.path).createIfAbsent();
    }
    new ClusterFile(
            ClusterFile.FORMAT, collection.name, collection.shards, heapOrDefault(), List.of())
        .write(dir.path);
    try (var cluster = LocalCluster.open(dir.path)) {
      for (var place : places) {
        cluster.add(place, layout.settings(place, collection));
      }
      if (collection.mapping != null) {
        Files.write(dir.path.resolve("mapping.json"), collection.mappingJson(collection.mapping));
        cluster.set(Map.of("mapping", "mapping.json"));
      }
    }
  }

  /** Half of a node's share of the memory, between 512 MB and 2 GB. */
  private String heapOrDefault() {
    if (heap != null) {
      return heap;
    }
    long megabytes = (MemoryPlan.totalBytes() >> 20) / nodes / 2;
    return megabytes >= 2048 ? "2g" : Math.max(512, megabytes) + "m";
  }

  /** Applies the options that may change at a restart, and refuses a change of the others. */
  private void configure(LocalCluster cluster) throws IOException {
    ClusterFile file = cluster.file();
    requireSame("--nodes", nodes, file.nodes().size());
    requireSame("--shards", collection.shards, file.shards());
    requireSame("--collection", collection.name, file.collection());
    requireSame("--port", port, URI.create(file.nodes().getFirst().http()).getPort());
    requireSame(
        "--racks",
        Math.min(racks, file.nodes().size()),
        (int) file.nodes().stream().map(ClusterFile.Entry::rack).distinct().count());
    requireSame(
        "--coordinators", Math.min(coordinators, file.nodes().size()), file.coordinators().size());
    requireSame(
        "--relays",
        Math.min(relays, file.nodes().size()),
        (int) file.nodes().stream().filter(node -> node.roles().contains("relay")).count());
    requireSame("--secure", secure, ClusterFile.keyring(dir.path).exists());
    Path kept = dir.path.resolve("mapping.json");
    if (collection.mapping != null && (!Files.exists(kept) || !collection.hasMappingOf(kept))) {
      throw new IllegalArgumentException(
          "the cluster in " + dir.path + " was created with another mapping");
    }
    var changes = new LinkedHashMap<>(extra);
    if (faults) {
      changes.put("faults", "true");
    }
    if (eraseWithinSeconds != null) {
      changes.put("erase-within-seconds", eraseWithinSeconds.toString());
    }
    if (repairAfterSeconds != null) {
      changes.put("repair-after-seconds", repairAfterSeconds.toString());
    }
    cluster.set(changes);
    if (heap != null) {
      cluster.setHeap(heap);
    }
  }

  private void requireSameFounding() throws IOException {
    var first = new NodeProcess(dir.path, ClusterFile.read(dir.path).nodes().getFirst());
    Map<String, String> kept = NodeFile.read(first.settings());
    requireSame(
        "--copysets", Integer.toString(collection.copysets), kept.getOrDefault("copysets", "0"));
    for (String name : FOUNDING) {
      if (extra.containsKey(name) && !extra.get(name).equals(kept.get(name))) {
        throw new IllegalArgumentException(
            "the cluster in %s has %s=%s, which a restart cannot change"
                .formatted(dir.path, name, kept.get(name)));
      }
    }
  }

  private void requireSame(String option, Object asked, Object actual) {
    if (given(option) && !asked.equals(actual)) {
      throw new IllegalArgumentException(
          "the cluster in "
              + dir.path
              + " has "
              + option
              + " "
              + actual
              + ", which a restart cannot change");
    }
  }

  private boolean given(String option) {
    return spec.commandLine().getParseResult().hasMatchedOption(option);
  }
}
