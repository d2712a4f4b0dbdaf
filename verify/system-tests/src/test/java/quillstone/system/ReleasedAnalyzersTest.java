package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/**
 * An index whose analyzers a release misread still finds its documents. {@code
 * released/make-analyzers-sample.sh} made the samples, which are never made again.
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

  private static final String SPELLED =
      "{'text': 'Hawai\\u02BBi juris\\u00AD\\n  diction', 'docket': '1 00 456'}";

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

  @Test
  void whatRelease622e13ddStoredKeepsItsReadingAndANewIndexKeepsTheThird() throws IOException {
    Program.run("tar", "-xf", SAMPLES.resolve("622e13dd-analyzers.tar.xz"), "-C", sample)
        .expectSuccess();
    try (var cluster =
        RunningCluster.reopen(ReleasedDataTest.relocate(sample.resolve("cluster")))) {
      cluster.awaitGreen("n1");
      calls = new JsonCalls(cluster.http("n1"));
      JsonNode definition = Http.JSON.readTree(SAMPLES.resolve("spellings.json").toFile());
      expectEachFieldToFind("law", "match", "old");
      expectReading(2, "spelled", "old");

      calls.ok("PUT /spelled/_mapping", definition.get("mappings").toString());
      calls.ok("PUT /spelled/_settings", "{'analysis.analyzer.later.type': 'simple'}");
      calls.ok("PUT /spelled/_doc/new", SPELLED);
      expectReading(2, "spelled", "new", "old");
      restore("spelled", "restored");
      expectReading(2, "restored", "old");
      calls.ok("PUT /spelled-later", "{}");
      calls.ok("PUT /spelled-later/_doc/new", SPELLED);
      expectReading(2, "spelled-later", "new");

      calls.ok("PUT /fresh", definition.toString());
      calls.ok("PUT /fresh/_doc/new", SPELLED);
      expectReading(3, "fresh", "new");
      String url = calls.http().url();
      quillstone("backup", "--url", url, "--collection", "fresh", sample.resolve("fresh"))
          .expectSuccess();
      quillstone(
              "receipts",
              "--url",
              url,
              "--collection",
              "fresh",
              "--out",
              sample.resolve("fresh.ndjson"))
          .expectSuccess();
      restore("fresh", "refreshed");
      expectReading(3, "refreshed", "new");

      JsonNode template =
          calls.ok("GET /_index_template/spelled", "").at("/index_templates/0/index_template");
      calls.ok("PUT /_index_template/spelled", template.toString());
      calls.ok("PUT /spelled-anew", "{}");
      calls.ok("PUT /spelled-anew/_doc/new", SPELLED);
      expectReading(3, "spelled-anew", "new");
      assertThat(
              calls.ok("GET /_index_template/spelled", "").at("/index_templates/0/index_template"))
          .isEqualTo(template);
    }
  }

  private void restore(String backup, String index) throws IOException {
    quillstone(
            "restore",
            "--url",
            calls.http().url(),
            "--collection",
            index,
            sample.resolve(backup),
            "--takedowns",
            sample.resolve(backup + ".ndjson"))
        .expectSuccess();
  }

  private void expectReading(int reading, String index, String... ids) {
    for (String field : List.of("text", "text.parts")) {
      expectPhrase(index, field, "Hawaii", ids);
      expectPhrase(index, field, "Hawai’i", reading == 3 ? ids : new String[0]);
      expectPhrase(index, field, reading == 3 ? "jurisdiction" : "juris diction", ids);
    }
    expectPhrase(index, "docket", "1 00 456", ids);
    expectPhrase(index, "docket", "00 1", reading == 3 ? new String[0] : ids);
  }

  private void expectPhrase(String index, String field, String text, String... ids) {
    String search =
        "{'query': {'match_phrase': {'%s': '%s'}}, 'sort': ['_id']}".formatted(field, text);
    assertThat(calls.ids(index, search))
        .as("%s in %s of %s", text, field, index)
        .containsExactly(ids);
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
