package quillstone.system;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Gatherers.mapConcurrent;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

class LargeUpdatesTest {
  private static final int DOCUMENTS = 4;

  @Test
  void smallUpdatesOfDocumentsWithManyKeysTakeTurns(@TempDir Path folder) throws IOException {
    String source =
        IntStream.range(0, 800_000)
            .mapToObj(key -> "\"" + Integer.toHexString(key) + "\":0")
            .collect(joining(",", "{\"table\":{", "}}"));
    try (var cluster = new RunningCluster(folder, 3, 3, "--heap", "512m")) {
      Http api = cluster.http("n1");
      for (int id = 0; id < DOCUMENTS; id++) {
        assertThat(api.send("PUT", "/archive/_doc/" + id + "?timeout=60s", source).status())
            .isEqualTo(201);
      }

      String update = "{\"doc\":{\"table\":{\"note\":1}},\"_source\":\"table.note\"}";
      List<Http.Reply> replies =
          IntStream.range(0, DOCUMENTS)
              .boxed()
              .gather(
                  mapConcurrent(
                      DOCUMENTS, id -> api.post("/archive/_update/" + id + "?timeout=60s", update)))
              .toList();

      assertThat(replies)
          .allSatisfy(reply -> assertThat(reply.text()).contains("{\"table\":{\"note\":1}}"));
    }
  }
}
