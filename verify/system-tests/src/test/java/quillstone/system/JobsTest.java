package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/** Reindexing and the calls by query, on a real cluster. */
class JobsTest {
  @TempDir static Path folder;

  @SuppressWarnings("NullAway.Init")
  private static RunningCluster cluster;

  private final JsonCalls one = new JsonCalls(cluster.http("n1"));
  private final JsonCalls two = new JsonCalls(cluster.http("n2"));

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder.resolve("cluster"), 3, 2);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void noEmptyIndexTakesThePlaceOfOneThatIsDeletedWithItsDocuments() {
    one.ok("PUT /filled", "{'aliases':{'shared':{}}}");
    one.ok("PUT /filled/_doc/1", "{}");
    one.ok("PUT /unfilled", "{'aliases':{'shared':{}}}");
    String form =
        "{'actions':[{'remove_index':{'index':'filled'}},{'add':{'index':'unfilled','alias':'%s'}}]}";
    String swap = form.formatted("filled");

    for (String each : List.of(swap, form.formatted("shared"))) {
      assertThat(two.send("POST /_aliases", each).text())
          .contains("[unfilled] is empty", "catch_up=false");
    }
    assertThat(two.ids("filled", "")).containsExactly("1");

    two.ok("POST /_aliases?catch_up=false", swap);
    assertThat(two.ids("filled", "")).isEmpty();

    two.ok("PUT /filled/_doc/1", "{}");
    two.ok("PUT /rolled-over", "{'aliases':{'filled':{'is_write_index':true}}}");
    two.ok("POST /_aliases", "{'actions':[{'remove_index':{'index':'unfilled'}}]}");
    two.ok("DELETE /rolled-over", "");
  }

  @Test
  void anIndexThatClientsHaveLoadedMayReplaceAnother() {
    one.ok("PUT /outdated", "");
    one.ok("PUT /outdated/_doc/1", "{}");
    one.ok("PUT /reloaded", "");
    one.ok("PUT /reloaded/_doc/2", "{}");

    two.ok(
        "POST /_aliases",
        "{'actions':[{'remove_index':{'index':'outdated'}},{'add':{'index':'reloaded','alias':'outdated'}}]}");

    assertThat(two.ids("outdated", "")).containsExactly("2");
  }

  @Test
  void noSwapDeletesAnIndexWhileACoordinatorMayHoldAReindexOfIt() {
    for (String source : List.of("unheard-own", "unheard-part")) {
      one.ok("PUT /" + source, "{'mappings':{'properties':{'n':{'type':'long'}}}}");
      one.ok("PUT /" + source + "/_doc/1", "{'n':1}");
      one.ok("PUT /" + source + "/_doc/2", "{'n':2}");
      one.ok("PUT /" + source + "-2", "");
    }
    one.ok("PUT /unheard-own-2/_doc/3", "{}");
    String reindex = "{'source':{'index':'%1$s'%2$s},'dest':{'index':'%1$s-2'}}";
    one.ok("POST /_reindex", reindex.formatted("unheard-part", ",'query':{'term':{'n':1}}"));
    String swap =
        "{'actions':[{'remove_index':{'index':'%1$s'}},{'add':{'index':'%1$s-2','alias':'%1$s'}}]}";

    cluster.awaitGreen("n2");
    cluster.pause("n1");
    var unheard =
        CompletableFuture.runAsync(
            () -> one.send("POST /_reindex", reindex.formatted("unheard-own", "")));
    try {
      for (String source : List.of("unheard-own", "unheard-part")) {
        var refusal = two.send("POST /_aliases", swap.formatted(source));
        assertThat(two.ids(source, "")).containsExactlyInAnyOrder("1", "2");
        assertThat(refusal.status()).isEqualTo(503);
        assertThat(refusal.text()).contains("[n1]", "catch_up=false");
      }
    } finally {
      cluster.resume("n1");
      unheard.join();
    }

    two.ok("POST /_aliases", swap.formatted("unheard-part"));
    assertThat(two.ids("unheard-part", "")).containsExactly("1");
  }

  @Test
  void aReindexIsOnRecordAsSoonAsTheTargetThatItCreatesExists() {
    String allowed = JsonCalls.json("{'persistent':{'action.auto_create_index':'made-*'}}");
    assertThat(one.http().send("PUT", "/_cluster/settings", allowed).status()).isEqualTo(200);
    one.ok("PUT /unmade", "{'aliases':{'making':{}}}");
    one.ok("PUT /unmade/_doc/1", "{}");
    var reindex =
        CompletableFuture.runAsync(
            () ->
                one.send(
                    "POST /_reindex", "{'source':{'index':'unmade'},'dest':{'index':'made-1'}}"));
    await()
        .pollInterval(Duration.ofMillis(1))
        .atMost(RunningCluster.PATIENCE)
        .until(() -> two.http().get("/made-1").status() != 404);

    cluster.pause("n1");
    try {
      two.send("POST /_aliases", swap("making", "unmade", "made-1"));
      assertThat(two.ids("making", "")).containsExactly("1");
    } finally {
      cluster.resume("n1");
      reindex.join();
    }
  }

  @Test
  void aReindexThatWakesAfterTheMoveUndoesNoWrite() {
    one.ok("PUT /dozed", "{'aliases':{'dozing':{}}}");
    one.ok("PUT /woken", "");
    one.ok("POST /dozed,woken/_lineage", "");
    List.of("edited", "deleted").forEach(id -> one.ok("PUT /dozing/_doc/" + id, "{'n':1}"));
    String body = "{'source':{'index':'dozed'},'dest':{'index':'woken'},'conflicts':'proceed'}";

    cluster.pause("n1");
    var reindex = CompletableFuture.runAsync(() -> one.send("POST /_reindex", body));
    try {
      two.ok("POST /_aliases", swap("dozing", "dozed", "woken"));
      two.ok("PUT /dozing/_doc/edited", "{'n':2}");
      assertThat(two.send("DELETE /dozing/_doc/deleted", "").status()).isEqualTo(404);
    } finally {
      cluster.resume("n1");
      reindex.join();
    }
    // The first may have been refused for the pause alone.
    one.send("POST /_reindex", body);

    assertThat(two.ids("dozing", "")).containsExactly("edited");
    assertThat(two.ok("GET /dozing/_doc/edited", "").at("/_source/n").asInt()).isEqualTo(2);
    assertThat(two.ids("dozed", "")).hasSize(2);
  }

  @Test
  void anAliasMovesToACopyAndBackWithEveryAcknowledgedWrite() {
    fill("v1", 3, 300);
    one.ok("PUT /v1/_alias/live", "");
    JsonNode receipt = one.ok("POST /live/_takedown/7", "").get("receipt");
    one.ok("DELETE /live/_doc/8?version=9&version_type=external", "");
    one.ok("PUT /v2", "{'settings':{'number_of_shards':5}}");
    var stop = new AtomicBoolean();
    var steps = new AtomicInteger();
    Runnable someWrites =
        () -> {
          int wanted = steps.get() + 60;
          await().atMost(RunningCluster.PATIENCE).until(() -> steps.get() > wanted || stop.get());
        };

    try (var threads = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Void>> writers =
          IntStream.range(0, 6)
              .mapToObj(
                  seed ->
                      CompletableFuture.runAsync(() -> writeAndCheck(seed, steps, stop), threads))
              .toList();
      try {
        someWrites.run();
        one.ok("POST /_reindex", "{'source':{'index':'live'},'dest':{'index':'v2'}}");
        someWrites.run();
        one.ok("POST /_aliases", swap("live", "v1", "v2"));
        someWrites.run();
        cluster.kill("n3");
        two.ok("POST /_aliases", swap("live", "v2", "v1"));
        someWrites.run();
        one.ok("POST /_aliases", swap("live", "v1", "v2"));
      } finally {
        stop.set(true);
      }
      writers.forEach(CompletableFuture::join);
    }

    assertThat(two.ids("live", "{'size':999,'query':{'exists':{'field':'docket'}}}")).hasSize(298);
    assertThat(two.ok("GET /v2/_takedown/7", "").get("time")).isEqualTo(receipt.get("time"));
    assertThat(two.send("PUT /live/_doc/8?version=5&version_type=external", "{}").status())
        .isEqualTo(409);

    // Other tests of this cluster pause a node.
    cluster.start("n3");
    cluster.awaitGreen("n1");
  }

  /**
   * Each write is of a new id or of one of the last few, so that none is hidden by many later ones.
   */
  private void writeAndCheck(int seed, AtomicInteger steps, AtomicBoolean stop) {
    var random = new Random(seed);
    JsonCalls calls = seed % 2 == 0 ? one : two;
    var possible = new HashMap<String, Set<Integer>>();
    try {
      for (int n = 1; !stop.get(); n++, steps.incrementAndGet()) {
        String id = "w" + seed + "-" + (n - random.nextInt(5));
        int kind = random.nextInt(4);
        int status =
            switch (kind) {
              case 0 -> calls.send("DELETE /live/_doc/" + id, "").status();
              case 1 -> calls.send("PUT /live/_doc/" + id, "{'n':" + n + "}").status();
              case 2 ->
                  calls
                      .send(
                          "PUT /live/_doc/" + id + "?version_type=external&version=" + n,
                          "{'n':" + n + "}")
                      .status();
              default ->
                  calls
                      .send(
                          "POST /live/_update/" + id,
                          "{'doc':{'n':" + n + "},'doc_as_upsert':true}")
                      .status();
            };
        assertThat(status).isIn(200, 201, 404, 409, 500);
        Set<Integer> values = possible.computeIfAbsent(id, _ -> new HashSet<>(List.of(0)));
        if (status < 409) {
          values.clear();
        }
        if (status != 409) {
          values.add(kind == 0 ? 0 : n);
        }
      }
    } finally {
      stop.set(true);
    }
    possible.forEach(
        (id, values) ->
            assertThat(calls.send("GET /live/_doc/" + id, "").json().at("/_source/n").asInt())
                .as(id)
                .isIn(values));
  }

  @Test
  void anAliasStaysWhileItsCopyIsUnfinishedOrCannotTakeAWrite() {
    fill("old", 1, 30);
    one.ok("PUT /old/_alias/name", "");
    one.ok("PUT /new", "{'mappings':{'properties':{'pages':{'type':'long'}}}}");
    String reindex = "{'source':{'index':'old','size':10},'dest':{'index':'new'}}";
    String task =
        one.ok("POST /_reindex?wait_for_completion=false&requests_per_second=0.001", reindex)
            .get("task")
            .asText();
    await()
        .atMost(RunningCluster.PATIENCE)
        .until(() -> two.ok("GET /_tasks/" + task, "").at("/task/status/created").asInt() == 10);
    assertThat(two.ok("GET /_tasks?actions=*reindex", "").at("/nodes/n1/tasks").has(task)).isTrue();
    two.ok("POST /_tasks/" + task + "/_cancel", "");
    assertThat(
            two.ok("GET /_tasks/" + task + "?wait_for_completion=true", "")
                .get("response")
                .has("canceled"))
        .isTrue();
    assertThat(one.send("POST /_aliases", swap("name", "old", "new")).text())
        .contains("has not ended well");

    assertThat(one.ok("POST /_reindex", reindex).toString())
        .contains("\"updated\":10,\"created\":20");
    two.ok("PUT /name/_doc/odd", "{'pages':'many'}");
    assertThat(one.send("POST /_aliases", swap("name", "old", "new")).text())
        .contains("[odd]", "does not fit");
    assertThat(two.ok("PUT /name/_doc/odd", "{'pages':'3'}").get("_index").asText())
        .isEqualTo("old");
    two.ok("DELETE /new/_doc/3", "");
    one.ok(
        "POST /_aliases",
        "{'actions':[{'remove_index':{'index':'old'}},{'add':{'index':'new','alias':'old'}}]}");
    assertThat(two.ids("old", "{'size':99}")).hasSize(30).contains("odd").doesNotContain("3");
  }

  @Test
  void noReindexUndoesWhatIsWrittenAfterTheSwap() {
    fill("blue", 1, 30);
    one.ok("PUT /blue/_alias/colour", "");
    one.ok("PUT /green", "");
    String reindex = "{'source':{'index':'blue','size':20},'dest':{'index':'green'}}";
    String task =
        one.ok("POST /_reindex?wait_for_completion=false&requests_per_second=5", reindex)
            .get("task")
            .asText();
    await()
        .atMost(RunningCluster.PATIENCE)
        .until(() -> two.ok("GET /_tasks/" + task, "").at("/task/status/created").asInt() >= 20);
    two.ok("POST /_reindex", reindex);
    two.ok("POST /_aliases", swap("colour", "blue", "green"));
    two.ok("PUT /colour/_doc/9", "{'text':'redacted'}");
    two.ok("DELETE /colour/_doc/8", "");

    two.ok("GET /_tasks/" + task + "?wait_for_completion=true", "");
    assertThat(one.send("POST /_reindex", reindex).text()).contains("is in service");

    assertThat(one.ids("colour", "{'size':99,'query':{'match':{'text':'order'}}}"))
        .hasSize(28)
        .doesNotContain("8", "9");
  }

  @Test
  void anAliasLeapsToNoCopyThatCannotCatchUp() {
    fill("root", 1, 3);
    one.ok("PUT /root/_alias/tree", "");
    copy("root", "left");
    copy("root", "right");
    copy("left", "twig");
    one.ok("PUT /left/_alias/edition", "");
    assertThat(one.send("POST /_aliases", swap("edition", "left", "right")).status())
        .isEqualTo(400);
    one.ok("POST /_aliases?catch_up=false", swap("edition", "left", "right"));

    assertLeap("root", "twig");
    one.ok("POST /_aliases?catch_up=false", swap("tree", "root", "left"));
    assertLeap("left", "root");
    one.ok("POST /_aliases?catch_up=false", swap("tree", "left", "root"));
    one.ok("POST /_aliases", swap("tree", "root", "left"));
    assertLeap("left", "right");
    one.ok("DELETE /root", "");
    assertLeap("left", "right");
    one.ok("POST /_aliases", swap("tree", "left", "twig"));
  }

  @Test
  void anIndexIsNotCopiedWhileItIsBeingRestored() {
    one.ok("PUT /half?restoring=true", "");
    one.ok("PUT /early", "");

    assertThat(
            one.send("POST /_reindex", "{'source':{'index':'half'},'dest':{'index':'early'}}")
                .text())
        .contains("[half] is being restored");
    one.ok("DELETE /half", "");
  }

  private void assertLeap(String from, String to) {
    assertThat(one.send("POST /_aliases", swap("tree", from, to)).text())
        .contains("[%s] is no direct copy of [%s]".formatted(to, from));
  }

  private void copy(String from, String to) {
    one.ok("PUT /" + to, "");
    one.ok("POST /_reindex", "{'source':{'index':'%s'},'dest':{'index':'%s'}}".formatted(from, to));
  }

  @Test
  void aReindexJoinsNoLineagesThatMerelyShareIds() {
    fill("opinions", 1, 20);
    fill("dockets", 1, 20);
    one.ok("PUT /all", "");
    String part =
        "{'source':{'index':'%s','query':{'term':{'docket':1}},'_source':['text']},'dest':{'index':'all','op_type':'create'}}";
    assertThat(one.ok("POST /_reindex", part.formatted("opinions")).get("created").asInt())
        .isEqualTo(2);
    assertThat(two.ok("GET /all/_doc/11", "").get("_source")).hasToString("{\"text\":\"order\"}");
    assertThat(one.send("POST /_reindex", part.formatted("dockets")).text())
        .contains("several lineages");
    assertThat(one.send("POST /_reindex?lineage=separate", part.formatted("dockets")).status())
        .isEqualTo(409);

    two.ok("POST /opinions/_takedown/1", "");
    assertThat(one.ids("all", "{}")).containsExactly("11");
    assertThat(one.ids("dockets", "{}")).contains("1");
  }

  @Test
  void callsByQueryChangeExactlyWhatTheirPreviewShows() {
    fill("filings", 3, 200);
    one.ok("PUT /filings/_alias/low", "{'filter':{'range':{'docket':{'lt':2}}}}");
    String docket = "{'query':{'term':{'docket':3}},'reason':'sealed'}";
    JsonNode preview = one.ok("POST /filings/_takedown_by_query?dry_run=true", docket);
    assertThat(two.ids("filings", "{'size':999}")).hasSize(200);

    assertThat(one.ok("POST /filings/_takedown_by_query?scroll_size=3", docket).get("taken_down"))
        .isEqualTo(preview.get("total"));
    assertThat(
            one.ok("POST /low/_delete_by_query?q=text:order&scroll_size=7", "")
                .get("deleted")
                .asInt())
        .isEqualTo(40);
    assertThat(two.ids("filings", "{'size':999}"))
        .hasSize(140)
        .doesNotContainAnyElementsOf(preview.findValuesAsText("_id"));
    assertThat(two.ok("GET /filings/_takedown/13", "").get("reason").asText()).isEqualTo("sealed");
    assertThat(one.send("POST /filings/_delete_by_query", "{}").status()).isEqualTo(400);

    one.ok(
        "PUT /filings/_mapping",
        "{'properties':{'text':{'type':'text','fields':{'raw':{'type':'keyword'}}}}}");
    two.ok("POST /filings/_update_by_query", "");
    assertThat(one.ids("filings", "{'size':999,'query':{'term':{'text.raw':'order'}}}"))
        .hasSize(140);
  }

  private void fill(String index, int shards, int documents) {
    one.ok("PUT /" + index, "{'settings':{'number_of_shards':" + shards + "}}");
    String bulk =
        IntStream.range(0, documents)
            .mapToObj(
                i -> "{'index':{'_id':'%d'}}\n{'docket':%d,'text':'order'}\n".formatted(i, i % 10))
            .collect(Collectors.joining());
    assertThat(one.ok("POST /" + index + "/_bulk", bulk).get("errors").asBoolean()).isFalse();
  }

  private static String swap(String alias, String from, String to) {
    return "{'actions':[{'remove':{'index':'%s','alias':'%s'}},{'add':{'index':'%s','alias':'%s'}}]}"
        .formatted(from, alias, to, alias);
  }
}
