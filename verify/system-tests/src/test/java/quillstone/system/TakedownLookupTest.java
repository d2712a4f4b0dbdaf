package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.FaultyProxy;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/** How the command {@code takedown} finds out that a document has the id. */
class TakedownLookupTest {
  private static final String SENT = "quillstone_network_sent_bytes_total";

  @Test
  void noSourceTravelsWhileAReplicaLacksTheDocument(@TempDir Path folder) throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 1, "--heap", "512m");
        var proxy = new FaultyProxy(cluster.http("n1"))) {
      Http api = cluster.http("n1");
      cluster.kill("n3");
      String text = "filing ".repeat(150_000);
      assertThat(api.put("large", text).status()).isEqualTo(201);
      double before = sentBytes(cluster);

      quillstone("takedown", "large", "--url", proxy.url()).expectSuccess();

      assertThat(sentBytes(cluster) - before).isLessThan(text.length());
      assertThat(proxy.requestsTo("/archive/_mget")).isZero();
      assertThat(api.put("large", "back").status()).isEqualTo(410);
    }
  }

  @Test
  void itFindsEveryDocumentThatTheApiWouldTakeDown(@TempDir Path folder) throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 1, "--heap", "512m")) {
      Http api = cluster.http("n1");
      List<String> ids = List.of("closed", "elsewhere", "aliased");
      for (String index : List.of("/old", "/new")) {
        assertThat(api.send("PUT", index, "{\"aliases\":{\"both\":{}}}").status()).isEqualTo(200);
      }
      assertThat(api.post("/old,new/_lineage", "").status()).isEqualTo(200);
      for (String id : ids) {
        assertThat(api.send("PUT", "/old/_doc/" + id + "?timeout=20s", "{}").status())
            .isEqualTo(201);
      }
      assertThat(api.post("/old/_close", "").status()).isEqualTo(200);

      quillstone("takedown", "--url", api.url(), "--collection", "old", "closed").expectSuccess();
      quillstone("takedown", "--url", api.url(), "--collection", "new", "elsewhere")
          .expectSuccess();
      var mixed =
          quillstone(
              "takedown", "--url", api.url(), "--collection", "both", "closed", "aliased", "typo");

      assertThat(mixed.output())
          .contains("closed is taken down, as it was already.", "no document has the id [typo]");
      assertThat(api.post("/old/_open", "").status()).isEqualTo(200);
      for (String id : ids) {
        assertThat(api.send("PUT", "/old/_doc/" + id + "?timeout=20s", "{}").status())
            .isEqualTo(410);
      }
      assertThat(api.send("PUT", "/old/_doc/typo?timeout=20s", "{}").status()).isEqualTo(201);
    }
  }

  private static double sentBytes(RunningCluster cluster) {
    return cluster
        .http("n1")
        .get("/metrics")
        .text()
        .lines()
        .filter(line -> line.startsWith(SENT) && !line.matches(".*protocol=\"\\d\".*"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }
}
