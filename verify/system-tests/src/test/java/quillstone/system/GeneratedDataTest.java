package quillstone.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

/** A cluster of 1,000 shards against brute force, while documents are replaced and deleted. */
class GeneratedDataTest {
  private static final long SEED = 20;
  private static final int SHARDS = 1000;

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final RandomCorpus corpus = new RandomCorpus(random, Mapping.DEFAULT, SHARDS);
  private final RandomQueries queries = new RandomQueries(random, corpus);
  private final BruteForce bruteForce = new BruteForce(Mapping.DEFAULT);

  @Test
  void theTopTwentyEqualsBruteForce(@TempDir Path folder) throws IOException {
    try (var cluster = new RunningCluster(folder, 6, SHARDS, "--heap", "4g")) {
      write(cluster.http("n1"), corpus.add(5_000));
      int hits = 0;
      for (int round = 0; round < 12; round++) {
        write(cluster.http("n" + (1 + round % 6)), corpus.churn(500));
        if (round == 6) {
          quillstone("cluster", "down", "--dir", folder).expectSuccess();
          quillstone("cluster", "up", "--dir", folder).expectSuccess();
        }
        for (int i = 0; i < 50; i++) {
          hits +=
              compare(
                  cluster.http("n" + (1 + i % 6)),
                  Stream.generate(queries::plain)
                      .filter(QueryJson::canSpell)
                      .findFirst()
                      .orElseThrow());
        }
      }
      assertThat(hits).isGreaterThan(3_000);

      for (String node : cluster.names()) {
        assertThat(count(cluster.pid(node), "task")).as("threads of %s", node).isLessThan(100);
        assertThat(count(cluster.pid(node), "fd")).as("open files of %s", node).isLessThan(20_000);
      }
    }
  }

  private int compare(Http api, Query query) {
    var expected =
        bruteForce.search(Search.top(query, 20, Fetch.NOTHING), corpus.documents()).hits();
    var body = Http.JSON.createObjectNode().put("timeout", "30s");
    body.set("query", Http.JSON.valueToTree(QueryJson.of(query)));

    Http.Reply reply =
        api.post("/archive/_search?search_type=dfs_query_then_fetch", body.toString());

    assertThat(reply.partial()).isFalse();
    assertThat(
            reply.hits().stream()
                .map(hit -> hit.get("_id").asText() + " " + hit.get("_score").floatValue()))
        .as("seed %d: %s", SEED, body)
        .containsExactlyElementsOf(
            expected.stream().map(hit -> hit.id() + " " + hit.score()).toList());
    return expected.size();
  }

  private static void write(Http api, List<Change> changes) {
    var bulk = new StringBuilder();
    for (Change change : changes) {
      var line = Http.JSON.createObjectNode();
      boolean put = change.action() == Action.PUT;
      line.putObject(put ? "index" : change.action().name().toLowerCase(Locale.ROOT))
          .put("_id", change.key().id());
      bulk.append(line).append('\n').append(put ? new String(change.body(), UTF_8) + "\n" : "");
    }
    var items = api.post("/archive/_bulk?timeout=60s", bulk.toString()).json().get("items");
    assertThat(items.valueStream().map(item -> item.elements().next().get("status").asInt()))
        .hasSameSizeAs(changes)
        .isSubsetOf(200, 201, 404, 410);
  }

  private static long count(long pid, String what) throws IOException {
    try (var entries = Files.list(Path.of("/proc", Long.toString(pid), what))) {
      return entries.count();
    }
  }
}
