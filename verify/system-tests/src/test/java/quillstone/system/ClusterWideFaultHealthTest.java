package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/** What health and readiness say of a fault that all three replicas share. */
class ClusterWideFaultHealthTest {
  private static final List<String> REPLICAS = List.of("n1", "n2", "n3");

  @TempDir static Path folder;
  private static RunningCluster cluster;

  /** A coordinator that holds no replica, so that none of its writes is stored without a link. */
  private static Http front;

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder, 4, 4, "--heap", "512m");
    front = cluster.http("n4");
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                front.send("PUT", "/_cluster/drain/n4", "").json().path("replicas").asInt(1) == 0);
    cluster.awaitGreen("n4");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @AfterEach
  void heal() {
    REPLICAS.forEach(node -> cluster.http(node).send("DELETE", "/_faults", ""));
    cluster.awaitGreen("n4");
  }

  @Test
  void healthIsNotGreenWhileNoReplicaGetsAWrite() {
    inject("{\"kind\":\"lag\"}");

    // Longer than health takes to notice a silent link.
    await()
        .atMost(PATIENCE)
        .during(Duration.ofSeconds(12))
        .until(() -> front.put("one", "order").status() >= 500);

    for (int i = 0; i < 5; i++) {
      var _ = front.put("one", "order");
      assertThat(front.get("/_cluster/health").json().get("status").asText()).isNotEqualTo("green");
    }
  }

  @Test
  void healthNamesAReplicaThatLeavesSearchesUnanswered() {
    cluster.pause("n3");
    try {
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () -> {
                var _ = front.match("order", "1s");
                assertThat(front.get("/_cluster/health").text())
                    .contains("n3 does not answer the searches of n4");
              });
    } finally {
      cluster.resume("n3");
    }
  }

  @Test
  void aCoordinatorThatServesWritesAndPatientSearchesStaysReady() throws InterruptedException {
    inject("{\"kind\":\"slow_shards\",\"share\":1,\"delay_ms\":1500}");
    await().atMost(PATIENCE).until(() -> front.get("/archive/_doc/absent").status() == 404);
    await().atMost(PATIENCE).until(() -> !front.match("order", "30s").partial());

    // An answer keeps a coordinator ready for 2 s.
    for (int i = 0; i < 6; i++) {
      Thread.sleep(1_000);
      assertThat(front.get("/").status()).isEqualTo(200);
    }
  }

  private static void inject(String fault) {
    for (String node : REPLICAS) {
      await()
          .atMost(PATIENCE)
          .until(() -> cluster.http(node).post("/_faults", fault).status() == 200);
    }
  }
}
