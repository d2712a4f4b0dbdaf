package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/**
 * The copies and lineages that a release stored go on in this build. {@code
 * released/make-indices-sample.sh} made each sample, which is never made again.
 */
@ParameterizedClass
@ValueSource(strings = {"5c2822c0", "622e13dd", "db8e610e"})
class ReleasedIndicesTest {
  private static final Path SAMPLES = Path.of("src/test/resources/released");

  @Parameter String release;
  @TempDir Path sample;
  private JsonCalls calls;

  @ParameterizedTest
  @ValueSource(strings = {"cluster", "cluster-with-snapshot"})
  void aCatalogOpensWhole(String image) throws IOException {
    Program.run("tar", "-xf", SAMPLES.resolve(release + "-indices.tar.xz"), "-C", sample)
        .expectSuccess();
    try (var cluster = RunningCluster.reopen(ReleasedDataTest.relocate(sample.resolve(image)))) {
      cluster.awaitGreen("n1");
      calls = new JsonCalls(cluster.http("n1"));

      expectAWaitingCopyToCatchUp();
      expectASwapBackToCatchUp();
      expectBackupsToFindTheirLineages();
      expectTemplatesFiltersAndClosedIndices();
    }
  }

  private void expectAWaitingCopyToCatchUp() {
    assertThat(ids("opinions-2")).containsExactly("1", "2", "4", "5");
    calls.ok("PUT /opinions/_doc/7", "{'text': 'after the upgrade'}");

    swap("opinions", "opinions-1", "opinions-2");

    assertThat(ids("opinions-2")).containsExactly("1", "4", "5", "6", "7");
    assertThat(textOf("opinions", "1")).isEqualTo("edited");
  }

  private void expectASwapBackToCatchUp() {
    assertThat(ids("dockets-1")).containsExactly("1", "2", "4", "5");

    swap("dockets", "dockets-2", "dockets-1");

    assertThat(ids("dockets-1")).containsExactly("1", "4", "5", "6");
    assertThat(textOf("dockets", "1")).isEqualTo("edited");
  }

  /** Each list lacks a takedown that the cluster has. */
  private void expectBackupsToFindTheirLineages() {
    restore("dockets-1", "old-dockets");
    restore("notices", "old-notices");

    assertThat(ids("old-dockets")).containsExactly("1", "2", "4", "5");
    assertThat(ids("old-notices")).containsExactly("1", "2", "3");
    assertThat(ids("dockets")).as("an unrelated index").contains("4", "5");
  }

  private void expectTemplatesFiltersAndClosedIndices() {
    String depots = "{'query': {'match': {'text': 'depot'}}, 'sort': ['_id']}";
    calls.ok("PUT /news-2", "");
    calls.ok("PUT /news-2/_doc/3", "{'text': 'More dépôts'}");

    assertThat(calls.ids("news", depots)).containsExactly("1", "2", "3");
    assertThat(calls.ids("public", depots)).containsExactly("1");
    assertThat(calls.send("GET /shelved/_doc/1", "").text()).contains("index_closed_exception");
    calls.ok("POST /shelved/_open", "");
    assertThat(textOf("shelved", "1")).isEqualTo("shelved");
  }

  private void swap(String alias, String from, String to) {
    calls.ok(
        "POST /_aliases",
        "{'actions': [{'remove': {'index': '%s', 'alias': '%s'}}, {'add': {'index': '%s', 'alias': '%s'}}]}"
            .formatted(from, alias, to, alias));
  }

  private void restore(String original, String target) {
    quillstone(
            "restore",
            "--url",
            calls.http().url(),
            "--collection",
            target,
            sample.resolve(original + "-backup"),
            "--takedowns",
            sample.resolve(original + "-takedowns.ndjson"))
        .expectSuccess();
  }

  private List<String> ids(String index) {
    return calls.ids(index, "{'sort': ['_id']}");
  }

  private String textOf(String index, String id) {
    return calls.ok("GET /" + index + "/_doc/" + id, "").at("/_source/text").asText();
  }
}
