package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/** Green and ready rest on positive answers, and not on heartbeats. */
class HealthTest {
  @TempDir static Path folder;
  private static RunningCluster cluster;

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder, 3, 6, "--heap", "512m");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @AfterEach
  void greenAndReadyComeBack() {
    cluster.names().forEach(node -> cluster.http(node).send("DELETE", "/_faults", ""));
    cluster.awaitGreen("n3");
    cluster.names().forEach(node -> awaitCheck(node, 200));
  }

  @Test
  void oneLaggingReplicaIsYellowAndTwoAreRed() {
    inject("n1", "{\"kind\":\"lag\"}");
    await().atMost(PATIENCE).until(() -> cluster.http("n3").put("one", "order").status() < 300);
    awaitHealth("yellow", "n1: shards", "are behind", "n1 gets no answer from n2");

    inject("n2", "{\"kind\":\"lag\"}");
    await().atMost(PATIENCE).until(() -> cluster.http("n3").put("two", "order").status() == 500);
    awaitHealth("red", "have no majority that works");
  }

  @Test
  void oneFailingDiskIsYellowAndTwoAreRed() throws IOException {
    refuseProbes("n1");
    awaitHealth("yellow", "The disk of n1 fails writes");

    refuseProbes("n2");
    awaitHealth("red", "The disk of n1 fails", "The disk of n2 fails", "no majority that works");

    for (String node : List.of("n1", "n2")) {
      Files.delete(probeOf(node));
    }
  }

  @Test
  void aCoordinatorThatReachesTheControllersButNoShardIsNotReady() {
    for (String node : cluster.names()) {
      inject(node, "{\"kind\":\"slow_shards\",\"share\":1,\"delay_ms\":5000}");
    }

    awaitCheck("n1", 503);

    assertThat(cluster.http("n1").get("/").text()).contains("no shard answers");
  }

  @Test
  void aRestartedDataNodeTakesSearchesByTheTimeThatHealthIsGreen() throws IOException {
    cluster.kill("n1");
    awaitHealth("yellow", "are away: n1");

    cluster.launchWithLongWarmUp("n1");
    cluster.awaitGreen("n3");

    assertThat(cluster.http("n1").get("/metrics").text())
        .as("the meter of the part that takes searches")
        .contains("quillstone_search_shard_searches_total");
  }

  @Test
  void aNodeIsNotReadyUntilItsReplicasHaveCaughtUp() {
    cluster.kill("n1");
    assertThat(cluster.http("n2").put("missed", "by n1").status()).isEqualTo(201);
    List<String> peers = List.of("n2", "n3");
    peers.forEach(peer -> inject(peer, "{\"kind\":\"cut\",\"peers\":[\"n1\"]}"));
    cluster.launch("n1");
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .untilAsserted(() -> inject("n1", "{\"kind\":\"lag\"}"));
    peers.forEach(peer -> cluster.http(peer).send("DELETE", "/_faults", ""));

    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(() -> cluster.http("n1").get("/").text().contains("replicas are catching up"));

    assertThat(cluster.http("n1").get("/").status()).isEqualTo(503);
  }

  private static void inject(String node, String fault) {
    assertThat(cluster.http(node).post("/_faults", fault).status()).isEqualTo(200);
  }

  /** A folder in its place makes each write of the file fail at once. */
  private static void refuseProbes(String node) {
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              Files.deleteIfExists(probeOf(node));
              Files.createDirectory(probeOf(node));
            });
  }

  private static Path probeOf(String node) {
    return cluster.data(node).resolve("membership/probe");
  }

  private static void awaitCheck(String node, int status) {
    await().atMost(PATIENCE).until(() -> cluster.http(node).get("/").status() == status);
  }

  private static void awaitHealth(String colour, String... words) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () -> {
              Http.Reply health = cluster.http("n3").get("/_cluster/health");
              assertThat(health.json().get("status").asText()).as(health.text()).isEqualTo(colour);
              assertThat(health.text()).contains(words);
            });
  }
}
