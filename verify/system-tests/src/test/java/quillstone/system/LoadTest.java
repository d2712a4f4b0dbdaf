package quillstone.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.JsonCalls.json;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.FaultyProxy;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** {@code load} judges each record by the index and the mapping that really get it. */
class LoadTest {
  private static final String DATED = "{'mappings': {'properties': {'filed': {'type': 'date'}}}}";
  private static final String IN_SECONDS = "{'id': 'm', 'text': 'storm', 'filed': 1706400000}\n";

  @AutoClose private static RunningCluster cluster;
  private static JsonCalls calls;

  @TempDir Path files;
  @AutoClose private FaultyProxy proxy;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new RunningCluster(folder, 3, 1, "--heap", "512m");
    calls = new JsonCalls(cluster.http("n1"));
  }

  @BeforeEach
  void connect() throws IOException {
    proxy = new FaultyProxy(calls.http(), "");
  }

  @Test
  void anAliasStandsForItsWriteIndex() throws IOException {
    calls.ok("PUT /wire-1", "{'aliases': {'wire': {}}}");
    calls.ok("PUT /wire-2", DATED);
    calls.ok("PUT /wire-2/_alias/wire", "");
    assertThat(load("wire", IN_SECONDS).output()).contains("no write index");

    calls.ok("PUT /wire-2/_alias/wire", "{'is_write_index': true}");

    assertThat(load("wire", IN_SECONDS).output()).contains("epoch milliseconds", "1 failed");
    assertThat(calls.ids("wire", "{}")).isEmpty();
  }

  @Test
  void aRecordThatFollowsAMovingAliasIsJudgedWhereItLands() throws IOException {
    calls.ok("PUT /roll-1", "{'aliases': {'roll': {}}}");
    calls.ok("PUT /roll-2", DATED);
    proxy.set(
        "/roll/_bulk",
        forward -> {
          calls.ok("PUT /roll-2/_alias/roll", "{'is_write_index': true}");
          return forward.get();
        });

    var result = load("roll", IN_SECONDS + IN_SECONDS.replace("'m'", "'n'"));

    assertThat(result.output()).contains("line 1: it was stored in [roll-2]", "0 loaded, 2 failed");
    assertThat(calls.ids("roll", "{}")).containsExactly("m");
  }

  @Test
  void aDateFieldThatTheLoadAddsIsCheckedThoughTheCoordinatorDescribesAnOldMapping()
      throws IOException {
    calls.ok("PUT /added", "");
    String empty = calls.http().get("/added").text();
    proxy.edit("/added", _ -> empty);

    var result =
        load("added", "{'id': 'a', 'text': 'ferry', 'filed': '2024-03-01'}\n" + IN_SECONDS);

    assertThat(result.output()).contains("line 2: field [filed]", "1 loaded, 1 failed");
    assertThat(calls.ids("added", "{}")).containsExactly("a");
  }

  @Test
  void soIsOneThatATemplateMakesOfTheRecordItself() throws IOException {
    calls.ok(
        "PUT /templated",
        "{'mappings': {'dynamic_templates': [{'t': {'match': 'filed', 'mapping': {'type': 'date'}}}]}}");

    assertThat(load("templated", IN_SECONDS).output()).contains("0 loaded, 1 failed");
    assertThat(calls.ids("templated", "{}")).isEmpty();
  }

  @Test
  void eachNewFieldGoesByItsFirstRecord() throws IOException {
    calls.ok("PUT /fees", "");

    load(
            "fees",
            IntStream.range(0, 200)
                .mapToObj(
                    i ->
                        "{'id': %d, 'text': 'order', 'fee%d': %s}\n"
                            .formatted(i, i / 25, i % 25 == 0 ? "9.99" : "10"))
                .collect(joining()))
        .expectSuccess();

    for (int field = 0; field < 8; field++) {
      String between = "{'query': {'range': {'fee%d': {'gt': 9.5, 'lt': 10}}}}".formatted(field);
      assertThat(calls.ids("fees", between)).isEqualTo(List.of(Integer.toString(25 * field)));
    }
  }

  @Test
  void itsOwnFirstTryIsNoDocumentThatWasThere() throws IOException {
    var first = new AtomicBoolean(true);
    proxy.edit(
        "/archive/_bulk",
        text -> first.getAndSet(false) ? text.replace("\"status\":201", "\"status\":500") : text);
    String record = "{'id': 'a', 'title': 'order'}";

    assertThat(load("archive", record).expectSuccess())
        .contains("1 loaded; 1 had to be sent again")
        .doesNotContain("replaced");
    assertThat(load("archive", record).expectSuccess()).contains("1 replaced documents");
  }

  private Program.Result load(String index, String records) throws IOException {
    Path file = Files.writeString(files.resolve("records.ndjson"), json(records));
    return quillstone("load", "--url", proxy.url(), "--collection", index, file);
  }
}
