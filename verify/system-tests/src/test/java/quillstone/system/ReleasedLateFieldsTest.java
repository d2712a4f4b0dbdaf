package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** Release 622e13dd kept no record that an index's {@code dynamic} had been false. */
class ReleasedLateFieldsTest {
  @TempDir Path sample;
  private JsonCalls calls;

  @Test
  void anAliasIsRefusedOnlyIfADocumentStoresItsFieldUnindexed() throws IOException {
    Program.run(
            "tar", "-xf", "src/test/resources/released/622e13dd-late-fields.tar.xz", "-C", sample)
        .expectSuccess();
    try (var cluster =
        RunningCluster.reopen(ReleasedDataTest.relocate(sample.resolve("cluster")))) {
      calls = new JsonCalls(cluster.http("n1"));

      assertRefused("was-false-held");
      assertShows("was-true-held", "first", "open", "noted");
      assertShows("was-false-note", "first", "held", "open");

      calls.ok("PUT /was-false/_doc/later", "{'sealed': false}");
      calls.ok(
          "PUT /was-false/_alias/unsealed",
          "{'filter': {'bool': {'must_not': {'term': {'sealed': true}}}}}");
      assertRefused("unsealed");

      calls.ok("POST /was-false/_update_by_query", "");
      assertShows("was-false-held", "first", "open", "noted", "later");
      assertShows("unsealed", "first", "open", "noted", "later");
    }
  }

  private void assertRefused(String alias) {
    for (String path : List.of("_search?timeout=1m", "_count?timeout=1m", "_doc/held?timeout=1m")) {
      assertThat(calls.send("GET /" + alias + "/" + path, "").text()).contains("_update_by_query");
    }
  }

  private void assertShows(String alias, String... ids) {
    assertThat(calls.ids(alias, "{'timeout': '1m'}")).containsExactlyInAnyOrder(ids);
  }
}
