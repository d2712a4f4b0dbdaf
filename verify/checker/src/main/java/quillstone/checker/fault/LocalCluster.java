package quillstone.checker.fault;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quillstone.checker.load.Endpoint;

/**
 * A cluster of real processes in {@code dir}, and the means to harm them. Owned by one thread, but
 * any may call {@link #coordinators} and {@link #close}.
 */
public final class LocalCluster implements AutoCloseable {
  private static final String BACKUP = "backup";
  private static final String TAKEDOWNS = "takedowns.ndjson";
  private static final Duration TIME_TO_EXIT = Duration.ofMinutes(1);
  private static final ObjectMapper JSON = new ObjectMapper();

  private final int port;
  private final Path launcher;
  private final Path dir;
  private final Shell shell;
  private final Map<String, Endpoint> endpoints = new ConcurrentHashMap<>();
  private volatile List<Node> nodes = List.of();
  private volatile List<Endpoint> coordinators = List.of();

  /** An entry of {@code cluster.json}. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Node(String name, String rack, long pid, List<String> roles, String http, String data) {
    /** A spare has no other role, and votes only within a fault that is about that. */
    boolean isController() {
      return roles.contains("controller") && roles.size() > 1;
    }
  }

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Listing(List<Node> nodes) {}

  /** It uses the ports from {@code port}, or any that are free if that is 0. */
  public LocalCluster(Path launcher, Path workDir, int port) {
    this.port = port;
    this.launcher = launcher;
    dir = workDir.resolve("cluster");
    shell = new Shell(workDir.resolve("commands.log"));
  }

  public void up(int nodes, int shards, String heap, List<String> options)
      throws IOException, InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    int first = port == 0 ? freePorts(4 * nodes) : port;
    quillstone(
        Stream.concat(
                Stream.of("cluster", "up", "--faults", "--erase-within-seconds", "20"),
                options.stream())
            .toList(),
        List.of("--nodes", nodes, "--shards", shards, "--port", first, "--heap", heap));
  }

  /** The options that make a cluster of any size search as a wide one does. */
  public static List<String> relayOptions(int relays) {
    return relays == 0
        ? List.of()
        : List.of("--relays=" + relays, "--set=cell-leaves=1", "--set=pilot-leaves=1");
  }

  /** The first of a run of free ports, below those that the system gives to outgoing sockets. */
  private static int freePorts(int count) {
    int first = ThreadLocalRandom.current().nextInt(20_000, 30_000);
    for (int next = first; next < first + count; next++) {
      try {
        new ServerSocket(next, 1, InetAddress.getLoopbackAddress()).close();
      } catch (IOException inUse) {
        first = next + 1;
      }
    }
    return first;
  }

  public List<Endpoint> coordinators() {
    return coordinators;
  }

  /** The cluster as the coordinators on all but these nodes show it. */
  Status statusWithout(List<String> names) {
    var others = new ArrayList<>(coordinators);
    names.forEach(name -> others.remove(endpoint(node(name))));
    return new Status(() -> others);
  }

  public List<Path> folders() {
    return nodes.stream().map(node -> Path.of(node.data())).toList();
  }

  public List<Path> logs() {
    return all().stream().map(name -> dir.resolve(name + ".log")).toList();
  }

  /** A node's setting, such as {@code listen}. */
  String setting(String name, String key) throws IOException {
    return settingsOf(name).getProperty(key);
  }

  /** Changes a setting for the node's next start. */
  void set(String name, String key, String value) throws IOException {
    Properties settings = settingsOf(name);
    settings.setProperty(key, value);
    try (var file = Files.newBufferedWriter(settingsFile(name))) {
      settings.store(file, null);
    }
  }

  private Properties settingsOf(String name) throws IOException {
    var settings = new Properties();
    try (var file = Files.newBufferedReader(settingsFile(name))) {
      settings.load(file);
    }
    return settings;
  }

  private Path settingsFile(String name) {
    return dir.resolve(name + ".properties");
  }

  List<Node> nodes() {
    return nodes;
  }

  List<String> all() {
    return names(_ -> true);
  }

  List<String> others(String name) {
    return names(node -> !node.name().equals(name));
  }

  List<String> names(Predicate<Node> test) {
    return nodes.stream().filter(test).map(Node::name).toList();
  }

  Path newFolder(String prefix) throws IOException {
    return Files.createTempDirectory(dir.getParent(), prefix);
  }

  /** Returns a new folder that holds a backup. */
  Path backUp() throws IOException, InterruptedException {
    Path folder = newFolder("restore");
    quillstone(List.of("backup", "--collection", "archive"), List.of(folder.resolve(BACKUP)));
    return folder;
  }

  void exportTakedowns(Path folder) throws IOException, InterruptedException {
    quillstone(
        List.of("receipts", "--collection", "archive"),
        List.of("--out", folder.resolve(TAKEDOWNS)));
  }

  /** Another cluster, not yet started, in a folder that {@link #newFolder} gave. */
  LocalCluster beside(Path folder) {
    return new LocalCluster(launcher, folder, port == 0 ? 0 : port + 4 * nodes.size());
  }

  /** Restores what {@link #backUp} and {@link #exportTakedowns} have put in this one's folder. */
  void restore() throws IOException, InterruptedException {
    quillstone(
        List.of("restore"),
        List.of(dir.resolveSibling(BACKUP), "--takedowns", dir.resolveSibling(TAKEDOWNS)));
  }

  Shell shell() {
    return shell;
  }

  /** The node of that name as it is now. Its pid changes with each start. */
  Node node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst().orElseThrow();
  }

  boolean isRunning(String name) {
    return ProcessHandle.of(node(name).pid()).flatMap(p -> p.info().command()).isPresent();
  }

  void signal(String signal, List<String> names) throws IOException, InterruptedException {
    var words = new ArrayList<Object>(List.of("sh", "-c", "kill -s \"$@\"", "kill", signal));
    names.forEach(name -> words.add(node(name).pid()));
    shell.run(words);
  }

  /** Returns once the processes are gone, and their files and ports are free. */
  void kill(List<String> names) throws IOException, InterruptedException {
    end("KILL", names);
  }

  /** Asks a node to stop, and returns as {@link #kill} does. */
  void stop(String name) throws IOException, InterruptedException {
    end("TERM", List.of(name));
  }

  private void end(String signal, List<String> names) throws IOException, InterruptedException {
    signal(signal, names);
    Instant deadline = Instant.now().plus(TIME_TO_EXIT);
    while (names.stream().anyMatch(this::isRunning)) {
      if (Instant.now().isAfter(deadline)) {
        throw new IOException(names + " did not exit after SIG" + signal);
      }
      Thread.sleep(10);
    }
    // A process has no command line from the moment that it starts to give its memory back.
    Thread.sleep(500);
  }

  void start(List<String> names) throws IOException, InterruptedException {
    for (String name : names) {
      quillstone(List.of("cluster", "start-node"), List.of(name));
    }
  }

  void addNode(String rack) throws IOException, InterruptedException {
    quillstone(List.of("cluster", "add-node"), List.of("--rack", rack));
  }

  /** Runs one of the operator's commands to its end. */
  void operate(String... words) throws IOException, InterruptedException {
    quillstone(List.of(words), List.of());
  }

  /** Starts or cancels a drain, without waiting for it. */
  void setDraining(String via, String name, boolean draining)
      throws IOException, InterruptedException {
    insist(via, new Endpoint.Call(draining ? "PUT" : "DELETE", "/_cluster/drain/" + name, ""));
  }

  /** Gives the operator's word that the data folder which a node has replaced is gone. */
  void declareWiped(String name) throws IOException, InterruptedException {
    insist(name, new Endpoint.Call("POST", "/_cluster/override/wiped/" + name, ""));
  }

  /** Adds one of the faults of {@code /_faults}, until it is cleared. */
  void inject(String name, Map<String, ?> fault) throws IOException, InterruptedException {
    insist(name, new Endpoint.Call("POST", "/_faults", JSON.writeValueAsString(fault)));
  }

  void clearFaults(List<String> names) throws IOException, InterruptedException {
    for (String name : names) {
      insist(name, new Endpoint.Call("DELETE", "/_faults", ""));
    }
  }

  /** Sends a request on a connection of its own, and hangs up if no answer comes in time. */
  void abandon(String name, Endpoint.Call call, Duration patience)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(node(name).http() + call.path()))
            .method(call.method(), BodyPublishers.ofString(call.body()))
            .header("Content-Type", "application/json")
            .timeout(patience);
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var reply = client.send(request.build(), BodyHandlers.ofString());
      throw new IOException("%s was to be silent, and says %s".formatted(name, reply.body()));
    } catch (HttpTimeoutException expected) {
      // Closing the client closes its connection.
    }
  }

  private void insist(String name, Endpoint.Call call) throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      var reply = endpoint(node(name)).send(call, Duration.ofSeconds(10));
      if (reply.status() == 200) {
        return;
      } else if (tries == 120) {
        throw new IOException("%s answers %s with %s".formatted(name, call, reply));
      }
      Thread.sleep(500);
    }
  }

  private Endpoint endpoint(Node node) {
    return endpoints.computeIfAbsent(node.http(), Endpoint::new);
  }

  private void quillstone(List<String> command, List<?> options)
      throws IOException, InterruptedException {
    try {
      shell.run(
          Stream.of(List.of(launcher), command, List.of("--dir", dir), options)
              .flatMap(List::stream)
              .toList());
    } finally {
      if (dir.resolve("cluster.json").toFile().exists()) {
        nodes = JSON.readValue(dir.resolve("cluster.json").toFile(), Listing.class).nodes();
        coordinators =
            nodes.stream()
                .filter(node -> node.roles().contains("coordinator"))
                .map(this::endpoint)
                .toList();
      }
    }
  }

  /** Kills the nodes, paused ones too, and leaves their folders as evidence. */
  @Override
  public void close() {
    // A node that is being launched is not listed yet.
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    nodes.forEach(node -> ProcessHandle.of(node.pid()).ifPresent(ProcessHandle::destroyForcibly));
    nodes = List.of();
  }
}
