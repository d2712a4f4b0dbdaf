package quillstone.system.limits;

import static java.util.Collections.nCopies;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

class RefusedEditTest {
  @Test
  void aMappingThatFitsOnlySomeOfTheIndicesChangesNone(@TempDir Path folder) throws IOException {
    try (var cluster = new RunningCluster(folder.resolve("cluster"), 3, 1, "--heap", "512m")) {
      Http http = cluster.http("n1");
      String filter = "{'s':{'type':'stop','stopwords':[" + each(100_000, "'wx%d'") + "]}}";
      String large = "{'settings':{'analysis':{'filter':" + filter + "}}}";
      IntStream.range(0, 10)
          .forEach(i -> assertThat(put(http, "/other-" + i, large)).isEqualTo(200));
      IntStream.range(0, 6).forEach(i -> assertThat(put(http, "/logs-" + i, "{}")).isEqualTo(200));

      String fields = each(900, "'f%d_" + "x".repeat(200) + "':{'type':'keyword'}");
      int status = put(http, "/logs-*/_mapping", "{'properties':{" + fields + "}}");

      assertThat(status).isEqualTo(400);
      assertThat(http.get("/logs-*/_mapping").text().indexOf("f0_")).isNegative();
    }
  }

  @Test
  void ofTwoChangesThatExcludeEachOtherOneChangesAllAndOneNone(@TempDir Path folder)
      throws IOException {
    try (var cluster = new RunningCluster(folder.resolve("cluster"), 3, 1, "--heap", "512m")) {
      Http http = cluster.http("n1");
      IntStream.range(0, 8).forEach(i -> assertThat(put(http, "/logs-" + i, "{}")).isEqualTo(200));

      for (int round = 0; round < 20; round++) {
        String field = "f" + round;
        String change = "{'properties':{'" + field + "':{'type':'%s'}}}";
        var first =
            CompletableFuture.supplyAsync(
                () -> put(cluster.http("n2"), "/logs-*/_mapping", change.formatted("long")),
                Thread::startVirtualThread);
        int second = put(http, "/logs-7,logs-5,logs-3/_mapping", change.formatted("keyword"));

        assertThat(List.of(first.join(), second)).containsExactlyInAnyOrder(200, 400);
        assertThat(http.get("/logs-*/_mapping").json().findValues(field))
            .extracting(each -> each.path("type").asText())
            .isEqualTo(second == 200 ? nCopies(3, "keyword") : nCopies(8, "long"));
      }
    }
  }

  @Test
  void mappingsThatNoOneCommandHoldsAreAllChanged(@TempDir Path folder) throws IOException {
    try (var cluster = new RunningCluster(folder.resolve("cluster"), 3, 1, "--heap", "2g")) {
      Http http = cluster.http("n1");
      for (int i = 0; i < 20; i++) {
        String own = "{'mappings':{'properties':{'f" + i + "':{'type':'long'}}}}";
        assertThat(put(http, "/logs-" + i, own)).isEqualTo(200);
      }
      String words = each(8_000, "'w%d" + "x".repeat(210) + "'");
      String filter = "{'analysis':{'filter':{'s':{'type':'stop','stopwords':[" + words + "]}}}}";

      assertThat(put(http, "/logs-*/_settings", filter)).isEqualTo(200);
      assertThat(http.get("/logs-0,logs-19/_settings").json().findValues("stopwords")).hasSize(2);
    }
  }

  private static int put(Http http, String path, String body) {
    return http.send("PUT", path + "?timeout=60s", body.replace('\'', '"')).status();
  }

  private static String each(int count, String form) {
    return IntStream.range(0, count).mapToObj(form::formatted).collect(joining(","));
  }
}
