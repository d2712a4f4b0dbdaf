package quillstone.system.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import quillstone.cli.cluster.ClusterFile;
import quillstone.client.Client;
import quillstone.client.Request;

/**
 * A cluster of real processes, with {@code /_faults} on. Closing it stops them and prints their
 * logs' ends.
 */
public final class RunningCluster implements AutoCloseable {
  public static final Duration PATIENCE = Duration.ofMinutes(2);

  /** {@code bin/test} sets it, except for the classes that {@code needs.txt} marks as warm. */
  private static final boolean COLD = Boolean.getBoolean("quillstone.coldNodes");

  private static final String WARM_UP = "--set=warm-up=" + !COLD;

  private final Path folder;

  /** The options are those of {@code cluster up}. */
  public RunningCluster(Path folder, int nodes, int shards, Object... options) {
    this.folder = folder;
    var command =
        new ArrayList<Object>(List.of("cluster", "up", "--dir", folder, "--faults", WARM_UP));
    command.addAll(List.of("--nodes", nodes, "--shards", shards, "--port", FreePorts.block()));
    command.addAll(List.of(options));
    quillstone(command.toArray()).expectSuccess();
    // A restore brings the settings of its backup.
    if (COLD && !command.contains("--restoring")) {
      allowForColdNodes();
    }
  }

  private RunningCluster(Path folder) {
    this.folder = folder;
  }

  /** Starts the stopped cluster that the folder holds. */
  public static RunningCluster reopen(Path folder) {
    quillstone("cluster", "up", "--dir", folder, "--faults", WARM_UP).expectSuccess();
    return new RunningCluster(folder);
  }

  /** Their first searches would miss the default deadline. */
  private void allowForColdNodes() {
    byte[] patient = "{\"persistent\":{\"search.default_search_timeout\":\"10s\"}}".getBytes(UTF_8);
    try (var client = new Client(ClusterFile.clientOptions(folder))) {
      var reply = client.send(Request.write("PUT", "/_cluster/settings", patient)).join();
      assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Path folder() {
    return folder;
  }

  public List<String> names() {
    return entries().map(node -> node.get("name").asText()).toList();
  }

  public Http http(String node) {
    return new Http(entry(node).get("http").asText());
  }

  public long pid(String node) {
    return entry(node).get("pid").asLong();
  }

  public Path data(String node) {
    return Path.of(entry(node).get("data").asText());
  }

  public Path settings(String node) {
    return folder.resolve(node + ".properties");
  }

  public String setting(String node, String name) throws IOException {
    return Files.readAllLines(settings(node)).stream()
        .filter(line -> line.startsWith(name + "="))
        .map(line -> line.substring(name.length() + 1))
        .findFirst()
        .orElseThrow();
  }

  /** Changes a node's setting, from its next start. */
  public void set(String node, String name, String value) throws IOException {
    var lines = new ArrayList<>(Files.readAllLines(settings(node)));
    lines.removeIf(line -> line.startsWith(name + "="));
    lines.add(name + "=" + value);
    Files.write(settings(node), lines);
  }

  /** The nodes that hold the shard. */
  public List<String> replicasOf(int shard, String askedNode) {
    return http(askedNode)
        .get("/_cat/shards?format=json")
        .json()
        .valueStream()
        .filter(row -> row.get("shard").asInt() == shard)
        .map(row -> row.get("node").asText())
        .toList();
  }

  public void pause(String node) {
    signal("STOP", node);
  }

  public void resume(String node) {
    signal("CONT", node);
  }

  public void kill(String node) {
    end("KILL", node);
  }

  /** Stops a node cleanly. */
  public void stop(String node) {
    end("TERM", node);
  }

  private void end(String signal, String node) {
    signal(signal, node);
    await().atMost(PATIENCE).until(() -> !isRunning(node));
  }

  /** Starts a stopped node, and waits until it serves clients. */
  public void start(String node) {
    launch(node);
    await().atMost(PATIENCE).ignoreExceptions().until(() -> http(node).get("/").status() == 200);
  }

  public void launch(String node) {
    quillstone("cluster", "start-node", "--dir", folder, node).expectSuccess();
  }

  /** The node sees one core, so it warms up for 12 s, and its replicas start long before that. */
  public void launchWithLongWarmUp(String node) throws IOException {
    set(node, "warm-up", "true"); // Also in a cluster that started cold.
    Program.run(
            "env",
            "QUILLSTONE_JAVA_OPTS=-XX:ActiveProcessorCount=1",
            Program.HOME.resolve("bin/quillstone"),
            "cluster",
            "start-node",
            "--dir",
            folder,
            node)
        .expectSuccess();
  }

  public void awaitGreen(String askedNode) {
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              Http.Reply health = http(askedNode).get("/_cluster/health");
              assertThat(health.json().get("status").asText()).as(health.text()).isEqualTo("green");
            });
  }

  @Override
  public void close() throws IOException {
    names().stream()
        .filter(this::isRunning)
        .forEach(node -> Program.run("bash", "-c", "kill -CONT " + pid(node)));
    quillstone("cluster", "down", "--dir", folder).expectSuccess();
    for (String node : names()) {
      Files.readAllLines(folder.resolve(node + ".log")).stream()
          .filter(line -> !line.matches("(?i).*(INFO|incubator).*"))
          .limit(40)
          .forEach(line -> System.out.println(node + ": " + line));
    }
  }

  public boolean isRunning(String node) {
    return ProcessHandle.of(pid(node))
        .flatMap(process -> process.info().commandLine())
        .filter(line -> line.contains(folder.getFileName().toString()))
        .isPresent();
  }

  private void signal(String name, String node) {
    Program.run("bash", "-c", "kill -" + name + " " + pid(node)).expectSuccess();
  }

  private JsonNode entry(String node) {
    return entries()
        .filter(entry -> entry.get("name").asText().equals(node))
        .findFirst()
        .orElseThrow();
  }

  private Stream<JsonNode> entries() {
    try {
      return Http.JSON.readTree(folder.resolve("cluster.json").toFile()).get("nodes").valueStream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
