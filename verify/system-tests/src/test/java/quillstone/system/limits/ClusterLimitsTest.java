package quillstone.system.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** Three real nodes with small heaps. A node that runs out of heap exits, and so fails the test. */
class ClusterLimitsTest {
  private static final int HEAP_MB = 512;
  private static final int BULK_CHARS = 4 << 20;
  private static final String WAIT = "?timeout=100s";

  static Stream<Extremes> extremes() {
    return Extremes.chosen("FIELDS+GRAMS");
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("extremes")
  void whatIsNotRefusedOutlastsAKillAndARebuild(Extremes extremes, @TempDir Path folder)
      throws IOException {
    List<String> sources = extremes.sources((long) HEAP_MB << 20, Long.getLong("seed", 1));
    try (var cluster =
        new RunningCluster(folder.resolve("cluster"), 3, 1, "--heap", HEAP_MB + "m")) {
      Http http = cluster.http("n1");
      assertThat(http.put("other", "unrelated").status()).isEqualTo(201);
      int indices = create(http, extremes);

      var loading = CompletableFuture.runAsync(() -> load(http, extremes, indices, sources));
      do {
        awaitCount(cluster.http("n2"), "archive", 1);
      } while (!loading.isDone());
      loading.join();

      cluster.names().forEach(cluster::kill);
      cluster.names().forEach(cluster::launch);
      cluster.awaitGreen("n1");

      cluster.kill("n3");
      IOUtils.rm(cluster.data("n3"));
      cluster.start("n3");
      await()
          .atMost(PATIENCE)
          .until(
              () -> cluster.http("n3").metric("quillstone_index_documents") == sources.size() + 1);
      cluster.awaitGreen("n1");

      for (int index = 0; index < Math.min(10, indices); index++) {
        awaitCount(http, "c" + index, Math.ceilDiv(sources.size() - index, indices));
      }
      Path backup = folder.resolve("backup");
      Program.quillstone("backup", "--dir", cluster.folder(), "--collection", "c0", backup)
          .expectSuccess();
      Program.quillstone("verify-backup", backup).expectSuccess();
      cluster.names().forEach(node -> awaitCount(cluster.http(node), "archive", 1));
    }
  }

  /** Returns how many indices there were room for. */
  private static int create(Http http, Extremes extremes) {
    String definition = extremes.definition();
    for (int index = 0; index < extremes.indices(); index++) {
      // Indices with the same fields would share their heap.
      Http.Reply reply =
          http.send(
              "PUT",
              "/c" + index + WAIT,
              definition.replace(
                  "\"tags\":{", "\"tags\":{\"ignore_above\":" + (100 + index) + ","));
      if (reply.status() != 200) {
        assertThat(reply.status()).as(reply.text()).isEqualTo(400);
        assertThat(reply.text()).contains("MB of heap");
        System.out.printf("%s: %d indices fit%n", extremes, index);
        return index;
      }
    }
    return extremes.indices();
  }

  private static void load(Http http, Extremes extremes, int indices, List<String> sources) {
    var bulk = new ArrayList<String>();
    int count = sources.size() + extremes.takedowns();
    for (int i = 0, chars = 0; i < count; i++) {
      ObjectNode action = Http.JSON.createObjectNode();
      boolean isPut = i < sources.size();
      ObjectNode target =
          action.putObject(isPut ? "index" : "takedown").put("_index", "c" + i % indices);
      if (isPut) {
        target.put("_id", "d" + i);
      } else {
        target.put("_id", extremes.takedownId(i)).put("reason", extremes.reason());
      }
      bulk.add(action + "\n" + (isPut ? sources.get(i) + "\n" : ""));
      chars += bulk.getLast().length();
      if (chars >= BULK_CHARS || i == count - 1) {
        await().atMost(PATIENCE).untilAsserted(() -> send(http, bulk));
        chars = 0;
      }
    }
  }

  /**
   * Leaves in the list the actions that are to be sent again, as any client would on a slow
   * machine.
   */
  private static void send(Http http, List<String> actions) {
    Http.Reply reply = http.post("/_bulk" + WAIT, String.join("", actions));
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    JsonNode items = reply.json().get("items");
    for (int i = items.size() - 1; i >= 0; i--) {
      if (items.get(i).findValue("error") == null) {
        actions.remove(i);
      }
    }
    assertThat(items.findValues("error").stream().limit(1)).isEmpty();
  }

  private static void awaitCount(Http http, String index, int count) {
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(http.get("/" + index + "/_count" + WAIT).json().path("count").asInt(-1))
                    .isEqualTo(count));
  }
}
