package quillstone.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/** An alias goes to an index that is no copy: by a rollover, a reload, or a mistake. */
class MovedAliasesTest {
  private static final String REINDEX = "{'source':{'index':'%1$s-1'},'dest':{'index':'%1$s-2'}}";
  private static final String SWAP =
      "{'actions':[{'remove':{'index':'%1$s-1','alias':'%1$s'}},{'add':{'index':'%1$s-2','alias':'%1$s'}}]}";
  private static final String DEMOTE =
      "{'add':{'index':'%1$s-1','alias':'%1$s','is_write_index':false}}";
  private static final String PROMOTE =
      "{'add':{'index':'%1$s-2','alias':'%1$s','is_write_index':true}}";
  private static final String ROLLOVER = "{'actions':[" + DEMOTE + "," + PROMOTE + "]}";

  @TempDir static Path folder;

  @SuppressWarnings("NullAway.Init")
  private static RunningCluster cluster;

  private final JsonCalls calls = new JsonCalls(cluster.http("n1"));

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder.resolve("cluster"), 3, 1);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "parameter | ?require_alias=false | " + REINDEX,
        "timeout   | ?timeout=600         | " + REINDEX,
        "comma     | ?refresh=true        | {'source':{'index':'%1$s-1',},'dest':{'index':'%1$s-2'}}",
        "source    | ?refresh=true        | {'source':{'index':'%1$s_1'},'dest':{'index':'%1$s-2'}}",
        "target    | ?refresh=true        | {'source':{'index':'%1$s-1'},'dest':{'index':'%1$s_2'}}"
      })
  void noSwapFollowsAReindexThatWasMistyped(String alias, String options, String body) {
    create(alias);

    int status =
        calls.http().post("/_reindex" + options, JsonCalls.json(body.formatted(alias))).status();

    assertThat(status).isIn(400, 404);
    assertSwapAwaitsAReindex(alias);
  }

  @ParameterizedTest
  @CsvSource({"closed-source, 1", "closed-target, 2"})
  void norOneOfAClosedIndex(String alias, int closed) {
    create(alias);
    calls.ok("POST /%s-%d/_close".formatted(alias, closed), "");
    assertThat(calls.send("POST /_reindex", REINDEX.formatted(alias)).status()).isEqualTo(400);
    calls.ok("POST /%s-%d/_open".formatted(alias, closed), "");

    assertSwapAwaitsAReindex(alias);
  }

  @Test
  void norOneWhoseTakedownsClashed() {
    create("clash");
    calls.ok("PUT /clash/_doc/2", "{}");
    calls.ok("POST /clash-2/_takedown/2", "");
    assertThat(calls.send("POST /_reindex", REINDEX.formatted("clash")).status()).isEqualTo(400);
    calls.ok("POST /clash-1,clash-2/_lineage", "");

    assertSwapAwaitsAReindex("clash");
  }

  private void assertSwapAwaitsAReindex(String alias) {
    assertThat(calls.send("POST /_aliases", SWAP.formatted(alias)).text())
        .contains("has not ended well");
    calls.ok("POST /_reindex", REINDEX.formatted(alias));
    calls.ok("POST /_aliases", SWAP.formatted(alias));
    assertThat(calls.ids(alias, "")).containsExactly("1");
  }

  @Test
  void takedownsFollowTheWritesOfARollover() {
    create("news");
    calls.ok("POST /news/_takedown/1", "");

    calls.ok("POST /_aliases", ROLLOVER.formatted("news"));

    assertThat(calls.send("PUT /news/_doc/1", "{}").status()).isEqualTo(410);
    assertThat(calls.send("POST /news/_update/1", "{'doc':{},'doc_as_upsert':true}").status())
        .isEqualTo(410);
    assertThat(bulk("news", "{'index':{'_id':'1'}}", "{}", "{'index':{'_id':'2'}}", "{}"))
        .containsExactly("410", "201");
    assertThat(calls.ids("news", "")).containsExactly("2");
  }

  @Test
  void aRolloverJoinsNothing() {
    create("terms");
    calls.ok("POST /_aliases", ROLLOVER.formatted("terms"));
    calls.ok("PUT /terms/_doc/1", "{}");

    calls.ok("POST /terms-2/_takedown/1", "");

    assertThat(calls.ids("terms-1", "")).containsExactly("1");
  }

  @Test
  void theyFollowOneInTwoStepsToAnIndexThatIsCreatedWithThem() {
    create("steps");
    calls.ok("POST /steps/_takedown/1", "");
    calls.ok("POST /_aliases", ("{'actions':[" + DEMOTE + "]}").formatted("steps"));

    calls.ok("PUT /steps-3", "{'aliases':{'steps':{'is_write_index':true}}}");

    assertThat(calls.send("PUT /steps/_doc/1", "{}").status()).isEqualTo(410);
    calls.ok("PUT /steps-3/_doc/1", "{}");
  }

  @Test
  void aBulksWriteThroughTheAliasIsJudgedAfterTheActionsAheadOfIt() {
    create("feed");
    calls.ok("POST /_aliases", ROLLOVER.formatted("feed"));
    calls.ok("PUT /feed/_doc/1", "{}");

    assertThat(
            bulk(
                "feed",
                "{'delete':{'_index':'feed-1','_id':'1'}}",
                "{'delete':{'_id':'1'}}",
                "{'index':{'_index':'feed-1','_id':'late'}}",
                "{}",
                "{'delete':{'_id':'late'}}",
                "{'takedown':{'_index':'feed-1','_id':'sealed'}}",
                "{'index':{'_id':'sealed'}}",
                "{}"))
        .containsExactly("200", "200", "201", "400", "200", "410");
  }

  /** Gives each item's status. */
  private List<String> bulk(String name, String... lines) {
    return calls
        .ok("POST /" + name + "/_bulk", String.join("\n", lines) + "\n")
        .get("items")
        .findValuesAsText("status");
  }

  @Test
  void noDeleteIsAcknowledgedWhileTheAliasShowsTheDocument() {
    create("wire");
    calls.ok("POST /_aliases", ROLLOVER.formatted("wire"));
    calls.ok("PUT /wire/_doc/1", "{}");
    calls.ok("PUT /wire/_doc/2", "{}");

    assertThat(calls.send("DELETE /wire/_doc/1", "").text()).contains("from [wire-1]");
    var items =
        calls
            .ok("POST /wire/_bulk", "{'delete':{'_id':'1'}}\n{'delete':{'_id':'2'}}\n")
            .get("items");
    assertThat(items.findValuesAsText("status")).containsExactly("400", "200");
    assertThat(calls.ids("wire-2", "")).containsExactly("1");

    calls.ok("DELETE /wire-1/_doc/1", "");
    calls.ok("DELETE /wire/_doc/1", "");
    assertThat(calls.ids("wire", "")).isEmpty();
  }

  /** The nodes' folders know each index by its first name, so two of them are restarted. */
  @Test
  void anIndexThatASwapDeletedWithNoCopyCanBeHadBackWithoutItsLaterTakedowns() {
    for (String id : List.of("kept", "sealed")) {
      calls.ok("PUT /archive/_doc/" + id, "{}");
    }
    calls.ok("PUT /archive-2", "");
    calls.ok("PUT /archive-2/_doc/trial", "{}");
    calls.ok(
        "POST /_aliases",
        "{'actions':[{'remove_index':{'index':'archive'}},{'add':{'index':'archive-2','alias':'archive'}}]}");
    assertThat(calls.ids("archive*", "")).containsExactly("trial");
    calls.ok("POST /archive/_takedown/sealed", "");
    create("reloaded");
    calls.ok("PUT /reloaded-2/_doc/2", "{}");
    calls.ok(
        "POST /_aliases",
        "{'actions':[{'remove_index':{'index':'reloaded-1'}},{'add':{'index':'reloaded-2','alias':'reloaded'}}]}");
    for (String node : List.of("n2", "n3")) {
      cluster.kill(node);
      cluster.start(node);
      cluster.awaitGreen("n1");
    }

    assertThat(calls.http().get("/_cat/indices").text()).contains("replaced-0-archive");
    calls.ok("POST /_all/_open", "");
    assertThat(calls.http().get("/replaced-0-archive/_search").status()).isEqualTo(400);
    calls.ok("POST /replaced-0-archive/_open", "");
    calls.ok(
        "POST /_reindex", "{'source':{'index':'replaced-0-archive'},'dest':{'index':'archive'}}");

    assertThat(calls.ids("archive", "")).containsExactlyInAnyOrder("trial", "kept");
  }

  @Test
  void aReindexByQueryCopiesNoDocumentInPlaceOfItsDeletion() {
    create("part");
    String reindex =
        "{'source':{'index':'part-1','query':{'ids':{'values':['1']}}},'dest':{'index':'part-2'}}";
    var stop = new AtomicBoolean();
    var feed =
        CompletableFuture.runAsync(
            () -> {
              for (int version = 1; !stop.get(); version++) {
                String line = "{'%s':{'_id':'%%d','version':%d,'version_type':'external'}}\n";
                String action =
                    version % 2 == 0
                        ? line.formatted("index", version) + "{}\n"
                        : line.formatted("delete", version);
                calls.send(
                    "POST /part/_bulk",
                    IntStream.range(2, 200).mapToObj(action::formatted).collect(joining()));
              }
            },
            Thread::startVirtualThread);
    try {
      IntStream.range(0, 15).forEach(_ -> calls.send("POST /_reindex?conflicts=proceed", reindex));
    } finally {
      stop.set(true);
      feed.join();
    }

    assertThat(calls.ids("part-2", "")).containsExactly("1");
  }

  @Test
  void aReindexIntoAnAliasRevivesNoTakedownOfItsOtherIndices() {
    create("staged");
    calls.ok("POST /staged/_takedown/1", "");
    calls.ok("POST /_aliases", ROLLOVER.formatted("staged"));
    calls.ok("PUT /staging", "");
    calls.ok("PUT /staging/_doc/1", "{}");
    String reindex = "{'source':{'index':'staging'},'dest':{'index':'staged'}}";

    assertThat(calls.send("POST /_reindex", reindex).text()).contains("staged-1,staged-2/_lineage");
    assertThat(calls.ids("staged", "")).isEmpty();
  }

  @Test
  void theTakedownsOfAFormerWriteIndexOutlastIt() {
    calls.ok("PUT /paired-1", "");
    calls.ok("PUT /paired-2", "");
    calls.ok(
        "POST /_aliases",
        "{'actions':[{'add':{'index':'paired-1','alias':'paired','is_write_index':true}},"
            + "{'add':{'index':'paired-2','alias':'paired'}}]}");
    calls.ok("POST /paired-1/_takedown/1", "");
    calls.ok("POST /_aliases", ROLLOVER.formatted("paired"));

    assertThat(calls.send("DELETE /paired-1", "").text()).contains("would leave [paired-1]");

    assertThat(calls.send("PUT /paired/_doc/1", "{}").status()).isEqualTo(410);
  }

  private void create(String alias) {
    calls.ok("PUT /%s-1".formatted(alias), "{'aliases':{'%s':{}}}".formatted(alias));
    calls.ok("PUT /%s-2".formatted(alias), "");
    calls.ok("PUT /%s/_doc/1".formatted(alias), "{}");
  }
}
