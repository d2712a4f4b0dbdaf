package quillstone.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

class IdlePracticeTest {
  private static final int DOCUMENTS = 10_000;

  /** The practice cluster's load is logged by then. */
  private static final long PRACTISED_BYTES = 4 << 20;

  @Test
  void anIdleNodePractisesOnceThereAreDocumentsAndNoUserSeesIt(@TempDir Path folder)
      throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 6, "--heap", "512m")) {
      cluster.stop("n3");
      cluster.set("n3", "warm-up", "true");
      cluster.start("n3");
      cluster.awaitGreen("n1");
      Http node = cluster.http("n3");
      Path practice = cluster.data("n3").resolve("practice");
      assertThat(practice).as("an empty cluster repays none").doesNotExist();

      load(cluster.http("n1"));
      List<String> searchesBefore = searchCounts(node);
      await().ignoreExceptions().until(() -> bytesIn(practice) > PRACTISED_BYTES);

      assertThat(searchCounts(node)).isEqualTo(searchesBefore);
      assertThat(node.get("/metrics").text()).doesNotContain("_bulk");
      assertThat(node.get("/_cat/indices").text()).doesNotContain("practice");
      assertThat(node.get("/_cat/nodes").text()).doesNotContain("practice");
      assertThat(node.get("/archive/_count").json().get("count").asInt()).isEqualTo(DOCUMENTS);
      assertThat(cluster.data("n1").resolve("practice")).as("warm-up=false").doesNotExist();

      cluster.stop("n3");
      assertThat(Files.readString(folder.resolve("n3.log"))).doesNotContain("practice");
      cluster.set("n3", "warm-up", "false");
      cluster.start("n3");
      await().untilAsserted(() -> assertThat(practice).doesNotExist());
    }
  }

  private static void load(Http node) {
    String lines =
        IntStream.range(0, DOCUMENTS)
            .mapToObj(
                i -> "{\"index\":{\"_id\":\"%d\"}}\n{\"body\":\"sealed %d\"}\n".formatted(i, i))
            .collect(joining());
    assertThat(node.post("/archive/_bulk?timeout=2m", lines).json().get("errors").asBoolean())
        .isFalse();
  }

  private static List<String> searchCounts(Http node) {
    return node.get("/metrics")
        .text()
        .lines()
        .filter(line -> line.matches("quillstone_(search_\\w+|index_remembered)_total.*"))
        .toList();
  }

  private static long bytesIn(Path folder) throws IOException {
    try (var files = Files.walk(folder)) {
      return files
          .filter(path -> !path.toString().contains("raft"))
          .mapToLong(path -> path.toFile().length())
          .sum();
    }
  }
}
