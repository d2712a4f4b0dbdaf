package quillstone.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.mapping.MappingJson;
import quillstone.cli.cluster.ClusterFile;
import quillstone.client.Client;
import quillstone.client.ClientOptions;
import quillstone.client.Request;
import quillstone.model.cluster.FeatureVersion;
import quillstone.system.harness.FreePorts;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/**
 * What a release stored must open, whole, in this build. Each sample was made by {@code
 * released/make-sample.sh}, and is never made again: a change of format needs a migration.
 */
@ParameterizedClass
@ValueSource(strings = {"b975c48", "f9b1651", "6880e6d3", "5c2822c0", "622e13dd", "db8e610e"})
class ReleasedDataTest {
  private static final Path SAMPLES = Path.of("src/test/resources/released");
  private static final Pattern SAMPLE_PORT = Pattern.compile(":2299([0-9])");
  private static final Pattern SAMPLE_FOLDER = Pattern.compile("/tmp/quillstone-sample[^/]*/live");

  @Parameter String release;
  @TempDir Path sample;

  @BeforeEach
  void unpack() {
    Program.run("tar", "-xf", SAMPLES.resolve(release + ".tar.xz"), "-C", sample).expectSuccess();
  }

  @Test
  void aClusterGivesTheSameAnswersAndGoesOn() throws IOException {
    expectSameAnswersBeforeAndAfterWrites("cluster");
  }

  @Test
  void soDoesOneWhoseControllersHaveASnapshot() throws IOException {
    expectSameAnswersBeforeAndAfterWrites("cluster-with-snapshot");
  }

  /**
   * Both are crash images of four nodes, with masked rows in segments, saved rows, fences, and
   * writes that are only in the log. The last of those, takedowns among them, never reached n3.
   */
  private void expectSameAnswersBeforeAndAfterWrites(String name) throws IOException {
    Path folder = relocate(sample.resolve(name));
    try (var cluster = RunningCluster.reopen(folder)) {
      expectSameAnswers(askerOf(cluster.http("n3")), false);
      expectWritesToHonourThePast(cluster.http("n1"));
      assertThat(cluster.http("n1").metric("quillstone_control_feature_version"))
          .isEqualTo(FeatureVersion.LATEST);

      // What the first start has rewritten must open too. Without n2, n3 is in every majority.
      quillstone("cluster", "down", "--dir", folder).expectSuccess();
      quillstone("cluster", "up", "--dir", folder).expectSuccess();
      cluster.kill("n2");
      expectSameAnswers(askerOf(cluster.http("n4")), false);
    }
  }

  @Test
  void aBackupIsRestoredWithItsTakedownListAndApiKeys() throws IOException {
    Path folder = sample.resolve("restored");
    // b975c48 left k1 and b out of the backup's own mapping, and the order of hits needs them.
    Path mapping = sample.resolve("cluster/mapping.json");
    try (var cluster =
        new RunningCluster(
            folder, 3, 5, "--heap", "512m", "--secure", "--restoring", "--mapping", mapping)) {
      quillstone("cluster", "down", "--dir", folder).expectSuccess();
      Path credentials = folder.resolve("credentials");
      replace(sample.resolve("keys/admin.key"), credentials.resolve("keys"));
      for (String node : cluster.names()) {
        replace(sample.resolve("api-keys.json"), credentials.resolve("nodes").resolve(node));
      }
      quillstone("cluster", "up", "--dir", folder).expectSuccess();

      Path takedowns = sample.resolve("takedowns.ndjson");
      quillstone("restore", "--dir", folder, sample.resolve("backup"), "--takedowns", takedowns)
          .expectSuccess();

      ClientOptions options =
          ClusterFile.clientOptions(folder)
              .withCoordinators(List.of(URI.create(cluster.http("n1").url())))
              .withApiKey(Files.readString(sample.resolve("keys/court-feed.key")).strip());
      try (var client = new Client(options)) {
        expectSameAnswers(request -> client.send(request).join().json(), true);
        assertThat(client.put("new", "{}".getBytes(UTF_8)).join().status()).isEqualTo(403);
        assertThat(client.takedown("d51", "").join().json().at("/receipt/by").asText())
            .isEqualTo("court-feed");
      }

      Path again = sample.resolve("backup-again");
      quillstone("backup", "--dir", folder, again).expectSuccess();
      assertThat(MappingJson.parse(Files.readAllBytes(again.resolve("mapping.json"))))
          .as("this build's backup has k1 and b")
          .isEqualTo(MappingJson.parse(Files.readAllBytes(mapping)));
    }
  }

  /** None of these changes what the sample's requests find. */
  private static void expectWritesToHonourThePast(Http http) {
    // The first of each pair is in a segment, and the second in the log.
    for (String takenDown : List.of("d4", "d34")) {
      assertThat(http.put(takenDown, "back").status()).isEqualTo(410);
    }
    for (String versioned : List.of("d100?version=70", "d130?version=70")) {
      assertThat(putExternal(http, versioned)).isEqualTo(409);
    }
    for (String deleted : List.of("d101?version=80", "d131?version=80")) {
      assertThat(putExternal(http, deleted)).isEqualTo(409);
    }
    assertThat(putExternal(http, "d101?version=81")).isEqualTo(201);
    String delete = "/archive/_doc/d101?version=82&version_type=external&timeout=20s";
    assertThat(http.send("DELETE", delete, "").status()).isEqualTo(200);
  }

  private static int putExternal(Http http, String target) {
    return http.send("PUT", "/archive/_doc/" + target + "&version_type=external&timeout=20s", "{}")
        .status();
  }

  private static Function<Request, JsonNode> askerOf(Http http) {
    return request ->
        http.send(request.method(), request.target(), new String(request.body(), UTF_8)).json();
  }

  private void expectSameAnswers(Function<Request, JsonNode> asker, boolean restored)
      throws IOException {
    List<String> lines = Files.readAllLines(sample.resolve("answers.ndjson"));
    assertThat(lines).hasSizeGreaterThan(300);
    for (String line : lines) {
      JsonNode recorded = Http.JSON.readTree(line);
      String target = recorded.get("target").asText();
      String body = recorded.get("body").asText();
      Request request =
          body.isEmpty()
              ? Request.read(target + (target.contains("/_doc/") ? "?timeout=20s" : ""))
              : Request.read(target, body.getBytes(UTF_8));
      JsonNode then = recorded.get("answer");
      JsonNode now = asker.apply(request.withTimeout(Duration.ofMinutes(1)));

      assertThat(essence(now, then, restored))
          .as("%s %s gave %s", target, body, now)
          .isEqualTo(essence(then, then, restored));
    }
  }

  /** The part of an answer that stored data decides, and that must not change. */
  private static JsonNode essence(JsonNode answer, JsonNode then, boolean restored) {
    ObjectNode kept = answer.deepCopy();
    kept.retain("_id", "found", "_source", "_version", "time", "reason", "by", "erased");
    // A restore keeps only external versions, which the sample gives to the ids d100 to d139.
    if (restored && !then.path("_id").asText().matches("d1[0-9][0-9]")) {
      kept.remove("_version");
    }
    if (restored || then.path("erased").isNull()) {
      kept.remove("erased");
    }
    kept.set("partial", answer.at("/coverage/partial"));
    kept.set("kinds", answer.at("/aggregations/kinds/buckets"));
    var hits = kept.putArray("hits");
    answer.at("/hits/hits").forEach(hit -> hits.add(hit.get("_id")).add(hit.get("_source")));
    return kept;
  }

  /** Gives the cluster free ports, and tells it where its folder now is. */
  static Path relocate(Path folder) throws IOException {
    int firstPort = FreePorts.block();
    try (var files = Files.newDirectoryStream(folder, "{cluster.json,*.properties}")) {
      for (Path file : files) {
        String moved =
            SAMPLE_PORT
                .matcher(Files.readString(file))
                .replaceAll(port -> ":" + (firstPort + Integer.parseInt(port.group(1))));
        Files.writeString(
            file,
            SAMPLE_FOLDER.matcher(moved).replaceAll(Matcher.quoteReplacement(folder.toString())));
      }
    }
    return folder;
  }

  private static void replace(Path file, Path folder) throws IOException {
    Files.copy(file, folder.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
  }
}
