package quillstone.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** A restore is whole or says that it is not, and a refused one leaves nothing. */
class RestoreSafetyTest {
  private static final String NO_LIST = "--no-takedowns-since-backup";

  @TempDir static Path folder;

  @SuppressWarnings("NullAway.Init")
  private static RunningCluster cluster;

  private final JsonCalls one = new JsonCalls(cluster.http("n1"));

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder.resolve("cluster"), 3, 2);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aHalfRestoredIndexNeverPassesForWhole() {
    Path backup = backUp("halves", 20);
    run("restore", "half", backup, NO_LIST, "--part", "1/2").expectSuccess();

    JsonNode found = one.ok("POST /half/_search", "");
    assertThat(found.at("/hits/hits")).isNotEmpty();
    assertThat(found.at("/coverage/partial").asBoolean()).isTrue();
    assertThat(one.ok("POST /hal*/_search", "").at("/coverage/restoring").asText())
        .isEqualTo("0-1");
    assertThat(one.send("POST /half/_count", "").text()).contains("being restored");
    assertThat(one.send("POST /half/_search?scroll=1m", "").partial()).isTrue();
    for (String job : List.of("takedown_by_query", "delete_by_query?dry_run=true")) {
      assertThat(one.send("POST /half/_" + job, "{'query':{'match_all':{}}}").status())
          .isEqualTo(409);
    }
    assertThat(IntStream.range(1, 20).map(id -> one.send("GET /half/_doc/" + id, "").status()))
        .containsOnly(200, 503);
    assertThat(one.send("GET /half/_takedown/never", "").json().required("live").isNull()).isTrue();
    one.ok("POST /half/_takedown/1", "");
    assertThat(one.send("GET /half/_doc/1", "").status()).isEqualTo(404);

    run("restore", "half", backup, NO_LIST, "--part", "2/2").expectSuccess();
    for (String node : cluster.names()) {
      assertThat(new JsonCalls(cluster.http(node)).ids("half", "{'size':99}")).hasSize(19);
      assertThat(new JsonCalls(cluster.http(node)).send("GET /half/_doc/never", "").status())
          .isEqualTo(404);
    }
  }

  @Test
  void theRequestsOfARestoreThatWasGivenUpReachNoLaterIndex() {
    Path backup = backUp("stalls", 4);
    run("restore", "stalled", backup, NO_LIST, "--part", "1/2").expectSuccess();
    Http http = one.http();
    String uuid = http.get("/stalled/_takedowns/origin").json().required("index_uuid").asText();
    one.ok("DELETE /stalled", "");
    run("restore", "stalled", backup, NO_LIST, "--part", "1/2").expectSuccess();

    for (String method : List.of("PUT", "POST", "DELETE")) {
      assertThat(http.send(method, "/stalled/_restore?index_uuid=" + uuid, "").text())
          .contains("deleted or replaced");
    }
  }

  @Test
  void aFeedWaitsForTheEndOnlyIfTheBackupHasRoutings() {
    Path plain = backUp("shared-out", 8);
    for (int id = 0; id < 8; id++) {
      one.ok("PUT /shared-out/_doc/t" + id + "?routing=a", "{'title':'tenant'}");
    }
    Path routed = folder.resolve("routed");
    run("backup", "shared-out", routed).expectSuccess();
    run("restore", "fed", plain, NO_LIST, "--part", "1/2").expectSuccess();
    run("restore", "tenants", routed, NO_LIST, "--part", "1/2").expectSuccess();

    assertThat(feed("fed")).containsOnly(201);
    assertThat(feed("tenants")).containsOnly(503);
    one.ok("POST /tenants/_takedown/0", "");

    run("restore", "tenants", routed, NO_LIST, "--part", "2/2").expectSuccess();
    assertThat(feed("tenants")).containsOnly(409);
    assertThat(one.ids("tenants", "{'query':{'match':{'title':'tenant'}}}")).hasSize(8);
  }

  private List<Integer> feed(String index) {
    String put = "PUT /" + index + "/_doc/t";
    String version = "?version=9&version_type=external";
    return IntStream.range(0, 8)
        .mapToObj(id -> one.send(put + id + version, "{'title':'other'}").status())
        .toList();
  }

  @Test
  void partsMayStartTogether() {
    Path backup = backUp("shares", 6);

    Stream.of("1/2", "2/2")
        .map(
            part ->
                CompletableFuture.supplyAsync(
                    () -> run("restore", "shared", backup, NO_LIST, "--part", part),
                    Thread::startVirtualThread))
        .toList()
        .forEach(command -> command.join().expectSuccess());

    assertThat(one.ids("shared", "")).hasSize(6);
  }

  @Test
  void aDamagedBackupLeavesNoIndex() throws IOException {
    Path backup = backUp("damaged", 2);
    Files.writeString(backup.resolve("shard-00000.zst"), "torn");

    assertThat(run("restore", "check", backup, NO_LIST).output()).contains("checksum");

    assertThat(one.http().get("/check").status()).isEqualTo(404);
  }

  @Test
  void aPreparedIndexJoinsTheOriginalUnlessThatWouldLoseADocument() throws IOException {
    Path backup = backUp("original", 3);
    one.ok("POST /original/_takedown/0", "");
    one.ok("PUT /prepared?restoring=true", Files.readString(backup.resolve("mapping.json")));
    run("takedown", "prepared", "1").expectSuccess();
    assertThat(one.ids("prepared", "")).isEmpty();
    assertThat(one.send("POST /prepared/_takedown_by_query?q=matter", "").status()).isEqualTo(409);

    assertThat(run("restore", "prepared", backup, NO_LIST).output())
        .contains("[1] of [original]", "_lineage", "--lineage separate");
    one.ok("POST /original/_takedown/1", "");
    run("restore", "prepared", backup, NO_LIST).expectSuccess();

    assertThat(one.ids("prepared", "")).containsExactly("2");
  }

  @Test
  void documentsThatDisagreeOnANewFieldAreFoundBeforeAnyIsWritten() throws IOException {
    one.ok("PUT /loose", "{'mappings':{'dynamic':false}}");
    one.ok("PUT /loose/_doc/a", "{'pages':4}");
    one.ok("PUT /loose/_doc/z", "{'pages':'iv'}");
    Path mapping = Files.writeString(folder.resolve("dynamic.json"), "{\"dynamic\":true}");
    run("backup", "loose", folder.resolve("mixed")).expectSuccess();
    one.ok("PUT /loose/_doc/z", "{'pages':5}");
    run("backup", "loose", folder.resolve("alike")).expectSuccess();

    assertThat(
            run("restore", "typed", folder.resolve("mixed"), NO_LIST, "--mapping", mapping)
                .output())
        .contains("[z] does not fit");
    assertThat(one.http().get("/typed").status()).isEqualTo(404);
    run("restore", "typed", folder.resolve("alike"), NO_LIST, "--mapping", mapping).expectSuccess();
    assertThat(one.ids("typed", "{'query':{'range':{'pages':{'gt':4}}}}")).containsExactly("z");
  }

  @Test
  void aMappingIsRestoredHoweverDeepOrElseRefused() {
    String name = "a.".repeat(499) + "a";
    one.ok("PUT /deep", "{'mappings':{'properties':{'" + name + "':{'type':'keyword'}}}}");
    one.ok("PUT /deep/_doc/1", "{'" + name + "':'x'}");
    String meta = "{'_meta':" + "{'a':".repeat(99) + "1" + "}".repeat(100);
    assertThat(one.send("PUT /deep/_mapping", meta).text()).contains("a backup could not hold");

    run("backup", "deep", folder.resolve("deep")).expectSuccess();
    run("restore", "deeper", folder.resolve("deep"), NO_LIST).expectSuccess();

    assertThat(one.ids("deeper", "{'query':{'term':{'" + name + "':'x'}}}")).containsExactly("1");
  }

  @Test
  void aListFitsItsLineageUnderAnyNameAndNoOtherUnderItsOwn() {
    Path backup = backUp("writs", 3);
    Path list = folder.resolve("writs.ndjson");
    run("restore", "writs-2", backup, NO_LIST).expectSuccess();
    one.ok("POST /writs/_takedown/0", "");
    run("receipts", "writs-2", "--out", list).expectSuccess();
    run("restore", "writs-3", backup, "--takedowns", list).expectSuccess();
    run("takedown", "writs-3", "--file", list).expectSuccess();

    backUp("strangers", 3);
    one.ok(
        "POST /_aliases?lineage=separate",
        "{'actions':[{'remove_index':{'index':'writs'}},{'add':{'index':'strangers','alias':'writs'}}]}");
    assertThat(run("takedown", "writs", "--file", list).output()).contains("--list-of writs-2");
    one.ok("POST /writs/_takedown/1", "");
    one.ok("DELETE /strangers", "");
    Path namesake = folder.resolve("namesake.ndjson");
    run("receipts", "writs", "--out", namesake).expectSuccess();

    assertThat(run("restore", "writs-4", backup, "--takedowns", namesake).output())
        .contains("--list-of writs");
    assertThat(one.ids("writs-3", "")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void aSeparateCopyTakesTheListAndNothingFromTheNextRestore() {
    Path backup = backUp("deeds", 3);
    Path list = folder.resolve("deeds.ndjson");
    run("receipts", "deeds", "--out", list).expectSuccess();
    one.ok("DELETE /deeds", "");
    run("restore", "drill", backup, "--takedowns", list, "--lineage", "separate").expectSuccess();
    one.ok("POST /drill/_takedown/0", "");

    run("restore", "deeds", backup, "--takedowns", list).expectSuccess();
    one.ok("POST /drill/_takedown/1", "");

    assertThat(one.ids("deeds", "")).containsExactlyInAnyOrder("0", "1", "2");
  }

  @Test
  void anExportThatNamesNoIndexIsRefusedBeforeItWritesEvenIfTheOtherIsClosed() {
    one.ok("PUT /shelved", "");
    one.ok("POST /shelved/_close", "");

    assertThat(quillstone("backup", "--dir", cluster.folder(), folder.resolve("all")).output())
        .contains("The cluster also has", "shelved");
    assertThat(
            quillstone("receipts", "--dir", cluster.folder(), "--out", folder.resolve("all.ndjson"))
                .output())
        .contains("The cluster also has", "shelved");
    assertThat(List.of(folder.resolve("all"), folder.resolve("all.ndjson")))
        .noneMatch(Files::exists);
  }

  @Test
  void aFieldThatWasFilledDuringTheBackupIsLateIfADocumentLacksIt() {
    one.ok("PUT /sealings", "{'mappings':{'dynamic':false}}");
    one.ok("PUT /sealings/_doc/1", "{'sealed':true,'pages':'n/a'}");
    Path backup = folder.resolve("sealings");
    run("backup", "sealings", backup, "--part=1/1").expectSuccess();
    one.ok(
        "PUT /sealings/_mapping",
        "{'properties':{'sealed':{'type':'boolean'},'pages':{'type':'integer'}}}");
    one.ok("PUT /sealings/_doc/1", "{'sealed':true}");
    one.ok("POST /sealings/_update_by_query", "");
    run("backup", "sealings", backup, "--resume").expectSuccess();

    run("restore", "sealings-2", backup, NO_LIST).expectSuccess();

    String filter = "{'filter':{'bool':{'must_not':{'term':{'sealed':true}}}}}";
    Http.Reply added = one.send("PUT /sealings-2/_alias/unsealed", filter);
    assertThat((added.status() == 200 ? one.send("POST /unsealed/_search", "") : added).text())
        .contains("_update_by_query");
  }

  @Test
  void anIndexThatWouldShowOrMapMoreThanTheBackupsIsRefused() {
    String fields = "'properties':{'title':{'type':'text'}}";
    String hiding = "'_source':{'excludes':['ssn']},";
    one.ok("PUT /private", "{'mappings':{'dynamic':false," + hiding + fields + "}}");
    Path backup = folder.resolve("private");
    run("backup", "private", backup).expectSuccess();

    one.ok("PUT /showing?restoring=true", "{'mappings':{'dynamic':false," + fields + "}}");
    assertThat(run("restore", "showing", backup, NO_LIST).output()).contains("[_source.excludes]");
    one.ok("PUT /growing?restoring=true", "{'mappings':{" + hiding + fields + "}}");
    assertThat(run("restore", "growing", backup, NO_LIST).output()).contains("[dynamic]");
    one.ok("DELETE /showing,growing", "");
  }

  @Test
  void aWalkOfTheListEndsIfItsLineageIsJoined() throws IOException {
    one.ok("PUT /walked", "{'settings':{'number_of_shards':1}}");
    one.ok("PUT /joining", "");
    String ids = IntStream.range(0, 2500).mapToObj(i -> "order-" + i).collect(joining("\n"));
    Path file = Files.writeString(folder.resolve("orders.txt"), ids);
    run("takedown", "walked", "--include-absent", "--file", file).expectSuccess();
    one.ok("POST /joining/_takedown/early", "");
    JsonNode first = one.http().get("/walked/_takedowns").json();
    assertThat(first.path("next").textValue()).isNotNull();

    one.ok("POST /walked,joining/_lineage", "");

    String next =
        "/walked/_takedowns?after=%s&chain=%s"
            .formatted(first.get("next").asText(), first.get("chain").asText());
    assertThat(one.http().get(next).text()).contains("begin the list again");
    assertThat(run("receipts", "walked").expectSuccess()).contains("early");
  }

  @Test
  void aVersionedWriteDuringARestoreEndsAsIfTheBackupHadComeFirst() {
    String five = "?version=5&version_type=external";
    one.ok("PUT /feed", "{'settings':{'number_of_shards':2}}");
    List<String> ids = IntStream.range(0, 6).mapToObj(Integer::toString).toList();
    for (String id : ids) {
      one.ok("PUT /feed/_doc/redacted" + id + five, "{'title':'minor'}");
      one.ok("POST /feed/_update/redacted" + id, "{'doc':{'title':'redacted'}}");
      one.ok("PUT /feed/_doc/deleted" + id + five, "{'title':'minor'}");
      one.ok("DELETE /feed/_doc/deleted" + id, "");
      one.ok("PUT /feed/_doc/edited" + id + five, "{'title':'minor'}");
    }
    Path backup = folder.resolve("feed");
    run("backup", "feed", backup).expectSuccess();
    run("restore", "feed-2", backup, NO_LIST, "--part=1/2").expectSuccess();

    var answers = new TreeSet<Integer>();
    for (String id : ids) {
      for (String kind : List.of("redacted", "deleted")) {
        answers.add(one.send("PUT /feed-2/_doc/" + kind + id + five, "{'title':'minor'}").status());
      }
      one.ok("PUT /feed-2/_doc/edited" + id + five + "_gte", "{'title':'amended'}");
    }
    run("restore", "feed-2", backup, NO_LIST, "--part=2/2").expectSuccess();

    assertThat(answers).containsExactly(201, 409);
    assertThat(one.ids("feed-2", "{'query':{'match':{'title':'minor'}}}")).isEmpty();
    assertThat(one.ids("feed-2", "{'query':{'match':{'title':'redacted'}}}")).hasSize(6);
    assertThat(one.ids("feed-2", "{'query':{'match':{'title':'amended'}}}")).hasSize(6);
  }

  @Test
  void aTakenDownDocumentNeitherAddsAFieldToAnotherMappingNorIsRefusedByOne() throws IOException {
    one.ok("PUT /minors", "{'mappings':{'dynamic':false}}");
    one.ok("PUT /minors/_doc/1", "{'age':40}");
    one.ok("PUT /minors/_doc/2", "{'age':'twelve','janedoe':1}");
    Path backup = folder.resolve("minors");
    Path list = folder.resolve("minors.ndjson");
    run("backup", "minors", backup).expectSuccess();
    one.ok("POST /minors/_takedown/2", "");
    run("receipts", "minors", "--out", list).expectSuccess();
    Path mapping =
        Files.writeString(
            folder.resolve("minors.json"),
            "{\"dynamic\":true,\"properties\":{\"age\":{\"type\":\"long\"}}}");

    run("restore", "minors-2", backup, "--takedowns", list, "--mapping", mapping).expectSuccess();

    assertThat(one.ids("minors-2", "")).containsExactly("1");
    assertThat(one.http().get("/minors-2/_mapping").text()).doesNotContain("janedoe");
  }

  @Test
  void aListIsNotReplacedByThatOfAnotherLineage() {
    Path list = folder.resolve("shared.ndjson");
    for (String index : List.of("bonds", "notes")) {
      one.ok("PUT /" + index, "");
      one.ok("POST /" + index + "/_takedown/1", "");
    }
    run("receipts", "bonds", "--out", list).expectSuccess();

    assertThat(run("receipts", "notes", "--out", list).output()).contains("the list of bonds");

    assertThat(list).content().contains("bonds");
  }

  private Path backUp(String index, int documents) {
    one.ok("PUT /" + index, "{'settings':{'number_of_shards':2}}");
    for (int id = 0; id < documents; id++) {
      one.ok("PUT /" + index + "/_doc/" + id, "{'title':'matter'}");
    }
    run("backup", index, folder.resolve(index)).expectSuccess();
    return folder.resolve(index);
  }

  private static Program.Result run(String command, String index, Object... arguments) {
    return quillstone(
        Stream.concat(
                Stream.of(command, "--dir", cluster.folder(), "--collection", index),
                Arrays.stream(arguments))
            .toArray());
  }
}
