package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.Http.Reply;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/**
 * Indices and aliases on one real cluster. Changes go through one coordinator, and checks through
 * another.
 */
class CollectionsTest {
  private static final String WAIT = "?timeout=1m";
  private static final String FIELDS =
      "'mappings':{'properties':{'body':{'type':'text'},'court':{'type':'keyword'}}}";

  @TempDir static Path folder;

  @SuppressWarnings("NullAway.Init")
  private static RunningCluster cluster;

  private final Http one = cluster.http("n1");
  private final Http two = cluster.http("n2");

  @BeforeAll
  static void start() {
    cluster =
        new RunningCluster(folder.resolve("cluster"), 3, 2, "--set", "erase-within-seconds=4");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aTakedownOutlivesItsIndexAndSparesAnotherWithTheSameIds() throws IOException {
    create("opinions", 3);
    create("dockets", 2);
    for (String index : List.of("opinions", "dockets")) {
      assertThat(put(two, index, "1", "sealed", "tax").status()).isEqualTo(201);
      assertThat(put(two, index, "2", "public", "tax").status()).isEqualTo(201);
    }
    JsonNode receipt = ok(one.post("/opinions/_takedown/1" + WAIT, "")).get("receipt");
    String first = two.get("/_cat/indices/opinions?h=shard.numbers").text().split("-", -1)[0];

    acknowledged(one, "DELETE", "/opinions", "");
    assertThat(two.get("/opinions/_doc/2").status()).isEqualTo(404);
    assertThat(ok(two.get("/opinions/_takedown/1" + WAIT)).get("time"))
        .isEqualTo(receipt.get("time"));
    await()
        .atMost(PATIENCE)
        .until(() -> ok(two.get("/opinions/_takedown/1" + WAIT)).hasNonNull("erased"));
    assertThat(cluster.names())
        .noneMatch(node -> Files.exists(cluster.data(node).resolve("index/collection-" + first)));
    cluster.kill("n3");
    create("opinions", 5);

    assertThat(put(two, "opinions", "1", "sealed", "tax").status()).isEqualTo(410);
    assertThat(put(two, "opinions", "2", "public", "tax").status()).isEqualTo(201);
    cluster.start("n3");
    cluster.awaitGreen("n1");
    Reply both =
        cluster
            .http("n3")
            .post(
                "/opinions,dock*/_search" + WAIT,
                json("{'sort':['_id'],'aggs':{'courts':{'terms':{'field':'court'}}}}"));
    assertThat(both.hits())
        .extracting(hit -> hit.get("_index").asText() + hit.get("_id").asText())
        .containsExactlyInAnyOrder("dockets1", "dockets2", "opinions2");
    assertThat(both.json().at("/aggregations/courts/buckets/0/doc_count").asInt()).isEqualTo(3);
    assertThat(both.json().at("/coverage/covered").asText()).isEqualTo("0-6");
  }

  @Test
  void anAliasTakesItsTakedownsAlongAndLosesNoWrite() {
    create("v1", 2);
    create("v2", 1);
    acknowledged(one, "PUT", "/v1/_alias/current", "");
    for (String id : List.of("old", "new", "later")) {
      ok(put(two, "current", id, "text", "tax"));
      ok(put(two, "v2", id, "text", "tax"));
    }
    ok(one.post("/current/_takedown/old" + WAIT, ""));
    ok(one.post("/v2/_takedown/new" + WAIT, ""));
    String move =
        "{'actions':[{'remove':{'index':'v1','alias':'current'}},{'add':{'index':'v2','alias':'current'}}]}";
    assertThat(one.post("/_aliases" + WAIT, move.replace('\'', '"')).text())
        .contains("would join two lineages");
    ok(one.get("/v2/_doc/old" + WAIT));
    var swapped = new AtomicBoolean();
    var writer =
        CompletableFuture.supplyAsync(
            () -> {
              var landed = new HashMap<String, String>();
              for (int i = 0; !swapped.get(); i++) {
                landed.put(
                    "w" + i,
                    ok(put(two, "current", "w" + i, "text", "tax")).get("_index").asText());
              }
              return landed;
            });

    await().atMost(PATIENCE).until(() -> one.get("/v1/_doc/w0" + WAIT).status() == 200);
    acknowledged(one, "POST", "/v1,v2/_lineage", "");
    acknowledged(one, "POST", "/_aliases", move);
    assertThat(ok(put(two, "current", "after", "text", "tax")).get("_index").asText())
        .isEqualTo("v2");
    swapped.set(true);
    ok(two.post("/v1/_takedown/later" + WAIT, ""));

    for (String index : List.of("v1", "v2")) {
      assertThat(two.get("/" + index + "/_search" + WAIT + "&size=10000").ids())
          .doesNotContain("old", "new", "later");
    }
    writer
        .join()
        .forEach(
            (id, index) ->
                assertThat(two.get("/v1,v2/_search" + WAIT + "&q=_id:" + id).hits())
                    .singleElement()
                    .matches(hit -> hit.get("_index").asText().equals(index)));
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                ok(two.get("/v1/_takedown/old" + WAIT)).hasNonNull("erased")
                    && ok(two.get("/v2/_takedown/old" + WAIT)).hasNonNull("erased"));
  }

  @Test
  void aReceiptFromBeforeAJoinWaitsForTheJoinedIndexEvenIfThatIsDeleted() {
    create("first", 1);
    create("second", 1);
    ok(put(two, "second", "1", "sealed", "tax"));
    ok(one.post("/first/_takedown/1" + WAIT, ""));
    Predicate<String> erased =
        index -> ok(two.get("/" + index + "/_takedown/1" + WAIT)).hasNonNull("erased");
    await().atMost(PATIENCE).until(() -> erased.test("first"));
    cluster.kill("n3");
    try {
      acknowledged(one, "POST", "/first,second/_lineage", "");
      assertThat(erased.test("first")).isFalse();
      assertThat(ok(two.get("/first/_takedowns")).at("/receipts/0/erased").isNull()).isTrue();

      acknowledged(one, "DELETE", "/second", "");
      assertThat(erased.test("first")).isFalse();
      acknowledged(one, "PUT", "/first/_alias/second", "");
      assertThat(erased.test("first")).as("with the deleted name as its alias").isFalse();
      acknowledged(one, "DELETE", "/first/_alias/second", "");
      create("second", 1);
      assertThat(erased.test("second")).isFalse();
    } finally {
      cluster.start("n3");
    }
    cluster.awaitGreen("n1");
    await().atMost(PATIENCE).until(() -> erased.test("first") && erased.test("second"));
  }

  @Test
  void anAliasThatSpansIndicesJoinsNoneAndCannotSlipFromOneToTheOther() {
    create("briefs", 1);
    create("orders", 1);
    ok(put(two, "orders", "7", "text", "tax"));
    acknowledged(one, "PUT", "/briefs/_alias/papers", "");
    acknowledged(one, "PUT", "/orders/_alias/papers", "");
    ok(one.post("/briefs/_takedown/7" + WAIT, ""));

    assertThat(two.post("/papers/_takedown/7", "").text()).contains("must name the index");
    assertThat(put(two, "papers", "8", "text", "tax").text()).contains("no write index");
    assertThat(one.send("DELETE", "/briefs/_alias/papers", "").text()).contains("another lineage");
    ok(one.send("DELETE", "/briefs/_alias/papers" + WAIT + "&lineage=separate", ""));
    assertThat(two.get("/papers/_search" + WAIT).ids()).containsExactly("7");
  }

  @Test
  void noDeletionLetsAnAliasThatHasSpannedLeaveItsTakedowns() {
    for (String index : List.of("load-1", "load-2")) {
      acknowledged(one, "PUT", "/" + index, "{'aliases':{'loaded':{}}}");
      ok(one.post("/" + index + "/_takedown/" + index + WAIT, ""));
    }
    create("load-3", 1);

    assertThat(one.send("DELETE", "/load-1", "").text()).contains("would leave [load-1]");
    ok(one.send("DELETE", "/load-1" + WAIT + "&lineage=separate", ""));
    acknowledged(one, "DELETE", "/load-2", "");
    assertThat(two.send("PUT", "/load-3/_alias/loaded", "").text()).contains("a deleted index");
    assertThat(two.send("PUT", "/loaded", "").text()).contains("an alias of several lineages");
    create("load-2", 1);
    acknowledged(one, "POST", "/load-2,load-3/_lineage", "");
    acknowledged(one, "PUT", "/load-3/_alias/loaded", "");

    assertThat(put(two, "loaded", "load-2", "text", "tax").status()).isEqualTo(410);
    assertThat(put(two, "loaded", "load-1", "text", "tax").status()).isEqualTo(201);
  }

  @Test
  void aFilteredAliasHidesDocumentsFromSearchesAndReads() {
    acknowledged(
        one,
        "PUT",
        "/cases",
        "{" + FIELDS + ",'aliases':{'open-cases':{'filter':{'term':{'court':'tax'}}}}}");
    Reply bulk =
        two.post(
            "/cases/_bulk" + WAIT,
            json(
                """
        {'index':{'_id':'shown'}}
        {'body':'estate',  'court':'tax'}
        {'index':{'_id':'hidden'}}
        {'body':'estate','court':'family'}
        {'index':{'_index':'archive','_id':'shown'}}
        {'body':'elsewhere'}
        {'index':{'_index':'absent','_id':'shown'}}
        {}
        """));

    assertThat(bulk.json().findValuesAsText("status")).containsExactly("201", "201", "201", "404");
    assertThat(two.get("/open-cases/_search" + WAIT + "&q=estate").ids()).containsExactly("shown");
    assertThat(ok(two.get("/open-cases/_count" + WAIT)).get("count").asInt()).isEqualTo(1);
    assertThat(
            two.post("/open-cases/_mget" + WAIT, json("{'ids':['shown','hidden']}"))
                .json()
                .findValuesAsText("found"))
        .containsExactly("true", "false");
    assertThat(two.get("/absent").status()).isEqualTo(404);
    assertThat(one.send("PUT", "/cases", "").text()).contains("resource_already_exists_exception");
  }

  @Test
  void theCommandsWorkOnTheIndexThatIsNamedAndLeaveNoneOutInSilence() throws IOException {
    create("motions", 2);
    Path file =
        Files.writeString(
            folder.resolve("motions.ndjson"),
            json("{'id':'1','body':'a'}\n{'id':'2','body':'b'}\n"));
    ok(one.put("1", "stays"));

    run("load", "--collection", "motions", file).expectSuccess();
    run("takedown", "--collection", "motions", "1").expectSuccess();

    assertThat(two.get("/motions/_search" + WAIT).ids()).containsExactly("2");
    ok(two.get("/archive/_doc/1" + WAIT));
    assertThat(run("backup", "--collection", "motions", folder.resolve("named")).expectSuccess())
        .contains("1 documents, 0 deletions and 1 takedowns");
    assertThat(List.of(run("backup", folder.resolve("unnamed")), run("receipts")))
        .allMatch(result -> result.exitCode() == 1 && result.output().contains("motions"));
  }

  @Test
  void aBackupIsRestoredBesideItsIndexAndInItsPlaceWithoutWhatWasTakenDownSince() {
    create("appeals", 2);
    for (String id : List.of("kept", "sealed", "later")) {
      ok(put(two, "appeals", id, "text", "tax"));
    }
    Path backup = folder.resolve("appeals");
    run("backup", "--collection", "appeals", backup).expectSuccess();
    ok(one.post("/appeals/_takedown/sealed" + WAIT, ""));

    run("restore", "--collection", "appeals-copy", "--no-takedowns-since-backup", backup)
        .expectSuccess();
    assertThat(two.get("/appeals-copy/_search" + WAIT).ids())
        .containsExactlyInAnyOrder("kept", "later");
    ok(one.post("/appeals-copy/_takedown/later" + WAIT, ""));
    assertThat(two.get("/appeals/_search" + WAIT).ids()).containsExactly("kept");

    acknowledged(one, "DELETE", "/appeals*", "");
    run("restore", "--collection", "appeals", "--no-takedowns-since-backup", backup)
        .expectSuccess();
    assertThat(two.get("/appeals/_search" + WAIT).ids()).containsExactly("kept");
    ok(put(two, "appeals", "new", "text", "tax"));
    assertThat(
            run(
                    "restore",
                    "--collection",
                    "appeals",
                    "--no-takedowns-since-backup",
                    "--resume",
                    backup)
                .output())
        .contains("takes no backup");
  }

  @Test
  void theCopiesOfAnIndexThatLeftNoTraceShareTheirTakedowns() {
    create("writs", 1);
    ok(put(two, "writs", "kept", "text", "tax"));
    ok(put(two, "writs", "sealed", "text", "tax"));
    Path backup = folder.resolve("writs");
    run("backup", "--collection", "writs", backup).expectSuccess();
    acknowledged(one, "DELETE", "/writs", "");
    run("restore", "--collection", "writs-1", "--no-takedowns-since-backup", backup)
        .expectSuccess();
    ok(one.post("/writs-1/_takedown/sealed" + WAIT, ""));

    for (String copy : List.of("writs-2", "writs")) {
      run("restore", "--collection", copy, "--no-takedowns-since-backup", backup).expectSuccess();
      assertThat(two.get("/" + copy + "/_search" + WAIT).ids()).containsExactly("kept");
    }
  }

  @Test
  void anIndexThatAwaitsItsRestoreHoldsUpNoOther() {
    ok(one.send("PUT", "/awaited" + WAIT + "&restoring=true", ""));

    assertThat(put(two, "awaited", "1", "text", "tax").status()).isEqualTo(503);
    ok(two.put("elsewhere", "text"));
    assertThat(two.send("DELETE", "/awaited/_restore", "").text()).contains("not finished");
    acknowledged(one, "DELETE", "/awaited", "");
  }

  private static Program.Result run(String command, Object... arguments) {
    return quillstone(
        Stream.concat(Stream.of(command, "--dir", cluster.folder()), Arrays.stream(arguments))
            .toArray());
  }

  private void create(String name, int shards) {
    acknowledged(
        one, "PUT", "/" + name, "{'settings':{'number_of_shards':" + shards + "}," + FIELDS + "}");
  }

  private static void acknowledged(Http api, String method, String path, String body) {
    assertThat(ok(api.send(method, path + WAIT, json(body))).findValuesAsText("acknowledged"))
        .containsExactly("true");
  }

  private static Reply put(Http api, String index, String id, String body, String court) {
    return api.send(
        "PUT",
        "/" + index + "/_doc/" + id + WAIT,
        json("{'body':'" + body + "','court':'" + court + "'}"));
  }

  private static JsonNode ok(Reply reply) {
    assertThat(reply.status()).as(reply.text()).isBetween(200, 201);
    return reply.json();
  }

  private static String json(String quoted) {
    return quoted.replace('\'', '"');
  }
}
