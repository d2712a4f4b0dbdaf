package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/** The way back from a swap stays open while a replica is away. */
class SwapBackTest {
  @Test
  void aSecondOneToACopyNeedsNoThirdReplica(@TempDir Path folder) throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 1, "--heap", "512m")) {
      var calls = new JsonCalls(cluster.http("n1"));
      calls.ok("PUT /news-0", "{'aliases':{'news':{}}}");
      reindexAndSwap(calls, 0, 1);
      calls.ok("DELETE /news-0", "");
      reindexAndSwap(calls, 1, 2);
      calls.ok("POST /_aliases", swap(2, 1));
      calls.ok("POST /_aliases", swap(1, 2));
      cluster.kill("n3");

      var reply = calls.http().post("/_aliases?timeout=10s", JsonCalls.json(swap(2, 1)));

      assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    }
  }

  private static void reindexAndSwap(JsonCalls calls, int from, int to) {
    calls.ok("PUT /news/_doc/" + from, "{}");
    calls.ok("PUT /news-" + to, "");
    calls.ok(
        "POST /_reindex",
        "{'source':{'index':'news-%d'},'dest':{'index':'news-%d'}}".formatted(from, to));
    calls.ok("POST /_aliases", swap(from, to));
  }

  private static String swap(int from, int to) {
    return "{'actions':[{'remove':{'index':'news-%d','alias':'news'}},{'add':{'index':'news-%d','alias':'news'}}]}"
        .formatted(from, to);
  }
}
