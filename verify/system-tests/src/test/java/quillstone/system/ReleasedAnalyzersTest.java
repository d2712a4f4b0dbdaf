package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/**
 * An index whose analyzers a release misread still finds its documents. {@code
 * released/make-analyzers-sample.sh} made the sample, which is never made again.
 */
class ReleasedAnalyzersTest {
  private static final Path SAMPLES = Path.of("src/test/resources/released");
  private static final Map<String, String> DOCUMENT =
      Map.of(
          "commas",
          "securities",
          "lenient",
          "irs",
          "accents",
          "koln",
          "classes",
          "21-cv-88",
          "grams",
          "law",
          "quoted",
          "damages awarded");

  @TempDir Path sample;
  private JsonCalls calls;

  @Test
  void theIndexKeepsItsReadingAndARestoredOneGetsTheNew() throws IOException {
    Program.run("tar", "-xf", SAMPLES.resolve("5c2822c0-analyzers.tar.xz"), "-C", sample)
        .expectSuccess();
    try (var cluster =
        RunningCluster.reopen(ReleasedDataTest.relocate(sample.resolve("cluster")))) {
      cluster.awaitGreen("n1");
      calls = new JsonCalls(cluster.http("n1"));
      expectEachFieldToFind("law", "match_phrase", "old");

      calls.ok(
          "PUT /law/_mapping",
          Http.JSON
              .readTree(SAMPLES.resolve("analyzers.json").toFile())
              .get("mappings")
              .toString());
      calls.ok("PUT /law/_settings", "{'analysis.analyzer.later.type': 'simple'}");
      calls.ok("PUT /law/_doc/new", Http.JSON.writeValueAsString(DOCUMENT));
      expectEachFieldToFind("law", "match_phrase", "new", "old");

      quillstone(
              "restore",
              "--url",
              calls.http().url(),
              "--collection",
              "again",
              sample.resolve("backup"),
              "--takedowns",
              sample.resolve("takedowns.ndjson"))
          .expectSuccess();
      expectEachFieldToFind("again", "match", "old");
      assertThat(calls.ids("again", "{'query': {'match': {'classes': '21cv88'}}}"))
          .containsExactly("old");
    }
  }

  private void expectEachFieldToFind(String index, String kind, String... ids) {
    DOCUMENT.forEach(
        (field, text) -> {
          String search =
              "{'query': {'%s': {'%s': '%s'}}, 'sort': ['_id']}".formatted(kind, field, text);
          assertThat(calls.ids(index, search)).as(field).containsExactly(ids);
        });
  }
}
