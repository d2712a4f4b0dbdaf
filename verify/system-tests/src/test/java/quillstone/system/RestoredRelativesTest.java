package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.api.document.Receipt;
import quillstone.records.backup.Bundle;
import quillstone.system.harness.CuttingProxy;
import quillstone.system.harness.EarlierManifest;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** What a restore into a running cluster does to the indices and clients that are there. */
class RestoredRelativesTest {
  private static final String NO_LIST = "--no-takedowns-since-backup";

  @TempDir static Path folder;

  @SuppressWarnings("NullAway.Init")
  private static RunningCluster cluster;

  @SuppressWarnings("NullAway.Init")
  private static RunningCluster drill;

  private final JsonCalls calls = new JsonCalls(cluster.http("n1"));

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder.resolve("real"), 3, 1);
    drill = new RunningCluster(folder.resolve("drill"), 3, 1);
  }

  @AfterAll
  static void stop() throws IOException {
    try (var _ = drill) {
      cluster.close();
    }
  }

  @Test
  void aDrillsTakedownsRemoveNoRealDocumentWithoutTheOperatorsWord() throws IOException {
    fill("dockets");
    Path real = backUp(cluster, "dockets", "of-dockets");
    Path list = folder.resolve("drill.ndjson");
    run("restore", drill, "practice", real, NO_LIST).expectSuccess();
    Path before = backUp(drill, "practice", "before");
    run("takedown", drill, "practice", "1").expectSuccess();
    Path after = backUp(drill, "practice", "after");
    run("receipts", drill, "practice", "--out", list).expectSuccess();

    for (Program.Result refused :
        List.of(
            run("restore", cluster, "scratch", before, "--takedowns", list),
            run("restore", cluster, "scratch", after, NO_LIST),
            run("restore", cluster, "scratch", after, NO_LIST, "--copy-of=archive"))) {
      assertThat(refused.exitCode()).isEqualTo(1);
      assertThat(refused.output()).contains("[1]", "--copy-of dockets", "--lineage separate");
    }
    assertThat(calls.http().get("/scratch").status()).isEqualTo(404);
    run("restore", cluster, "apart", after, NO_LIST, "--lineage=separate").expectSuccess();
    assertThat(calls.ids("apart", "")).containsExactly("2");
    assertThat(calls.ids("dockets", "")).containsExactlyInAnyOrder("1", "2");

    run("restore", cluster, "scratch", after, NO_LIST, "--copy-of=dockets").expectSuccess();
    assertThat(calls.ids("dockets", "")).containsExactly("2");
  }

  @Test
  void aRestoreThatIsResumedOrBegunAgainTakesDocumentsOnlyFromTheIndicesThatTheOperatorNamed()
      throws IOException {
    fill("appeals");
    fill("mirror");
    calls.ok("PUT /mirror/_doc/3", "{}");
    Path backup = backUp(cluster, "appeals", "of-appeals");
    run("restore", drill, "rehearsal", backup, NO_LIST).expectSuccess();
    run("takedown", drill, "rehearsal", "--include-absent", "3").expectSuccess();
    Path list = folder.resolve("rehearsal.ndjson");
    run("receipts", drill, "rehearsal", "--out", list).expectSuccess();
    Path key =
        Files.writeString(
            folder.resolve("key"), drill.http("n1").get("/_cluster/public_key").text());
    Object[] restore = {
      backup,
      "--takedowns=" + list,
      "--list-of-successor",
      "--public-key=" + key,
      "--copy-of=mirror",
      "--resume"
    };
    try (var proxy = new CuttingProxy(URI.create(calls.http().url()), "PUT", "verified=true")) {
      Object[] through = {"restore", "--url", proxy.url(), "--collection=appeals-2"};
      assertThat(quillstone(Stream.of(through, restore).flatMap(Stream::of).toArray()).output())
          .contains("cut short");
    }
    calls.ok("PUT /appeals/_doc/3", "{}");

    assertThat(run("restore", cluster, "appeals-2", restore).output())
        .contains("[3]", "--copy-of appeals");
    assertThat(calls.ids("appeals", "")).contains("3");
    calls.ok("DELETE /appeals-2", "");
    assertThat(run("restore", cluster, "appeals-2", restore).output())
        .contains("[3]", "--copy-of appeals");
    assertThat(calls.ids("appeals", "")).contains("3");
    Object[] ofBoth = Stream.concat(Stream.of(restore), Stream.of("--copy-of=appeals")).toArray();
    run("restore", cluster, "appeals-2", ofBoth).expectSuccess();
    for (String index : List.of("appeals", "appeals-2", "mirror")) {
      assertThat(calls.ids(index, "")).containsExactlyInAnyOrder("1", "2");
      assertThat(calls.http().get("/" + index + "/_takedown/3").text())
          .contains("\"restored\":true");
    }
  }

  @Test
  void aBundleThatNobodyHasCheckedRemovesNoRelativesDocument() throws Exception {
    fill("briefs");
    calls.ok("PUT /briefs-copy?restoring=true&succeeds=briefs", "");
    var takedown = new Receipt(Instant.EPOCH, "A drill", "", null).takedown("1");
    var bundle =
        HttpRequest.BodyPublishers.ofByteArray(new Bundle(List.of(takedown), true).encode());
    var request = HttpRequest.newBuilder(URI.create(calls.http().url() + "/briefs-copy/_restore"));
    try (var client = HttpClient.newHttpClient()) {
      var answer = client.send(request.POST(bundle).build(), HttpResponse.BodyHandlers.ofString());
      assertThat(answer.statusCode()).isEqualTo(400);
      assertThat(answer.body()).contains("[1] is new to the indices");
    }
    assertThat(calls.ids("briefs", "")).containsExactlyInAnyOrder("1", "2");
    calls.ok("DELETE /briefs-copy", "");
  }

  @Test
  void aNodeThatIsCutOffGivesABackupNoMapping() throws IOException {
    fill("orders");
    var cut = cluster.http("n3");
    new JsonCalls(cut).ids("orders", "");
    cut.send(
        "POST",
        "/_faults",
        JsonCalls.json("{'kind':'cut','direction':'both','peers':['n1','n2']}"));
    try {
      calls.ok("PUT /orders/_mapping", "{'properties':{'status':{'type':'keyword'}}}");
      assertThat(cut.get("/orders/_backup/origin").status()).isEqualTo(503);
    } finally {
      cut.send("DELETE", "/_faults", "");
    }
    cluster.awaitGreen("n3");
    assertThat(Files.readString(backUp(cluster, "orders", "of-orders").resolve("mapping.json")))
        .contains("status");
  }

  @Test
  void aTakedownThroughAnAliasTakesLinesThatNameItsIndex() throws IOException {
    fill("motions-1");
    calls.ok("PUT /motions-1/_alias/motions", "");
    Path lines =
        Files.writeString(
            folder.resolve("hits.ndjson"),
            JsonCalls.json("{'_index':'motions-1','_id':'1'}\n{'_index':'archive','_id':'2'}\n"));

    assertThat(run("takedown", cluster, "motions", "--file", lines).exitCode()).isEqualTo(1);
    assertThat(calls.ids("motions", "")).containsExactly("2");
  }

  @Test
  void aRefusedCreationGivesAdviceThatWorks() {
    fill("sealed");
    calls.ok("POST /sealed/_takedown/1", "");
    calls.ok("DELETE /sealed", "");
    fill("news");
    calls.ok("PUT /news/_alias/latest", "");
    calls.ok("DELETE /news/_alias/latest", "");

    assertThat(calls.send("PUT /sealed", "{'aliases':{'latest':{}}}").text())
        .contains("POST /_aliases?lineage=separate");
    calls.ok("PUT /sealed", "");
    calls.ok(
        "POST /_aliases?lineage=separate",
        "{'actions':[{'add':{'index':'sealed','alias':'latest'}}]}");
    assertThat(calls.ids("news", "")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void anAliasDoesNotMoveToARestoredIndexThatWasRetired() {
    fill("blue");
    calls.ok("PUT /blue/_alias/live", "");
    calls.ok("PUT /green", "");
    calls.ok("POST /_reindex", "{'source':{'index':'blue'},'dest':{'index':'green'}}");
    calls.ok("POST /_aliases", move("live", "blue", "green"));
    calls.ok("PUT /live/_doc/3", "{}");
    for (String index : List.of("blue", "green")) {
      run("restore", cluster, index + "-2", backUp(cluster, index, index), NO_LIST).expectSuccess();
    }
    calls.ok("PUT /green-2/_alias/live-2", "");
    calls.send("POST /_aliases", move("live-2", "green-2", "blue-2"));

    assertThat(calls.ids("live-2", "")).contains("3");
  }

  @Test
  void anAliasMovesToTheBackupOfAnUnswappedCopyOnlyOnTheOperatorsWord() {
    fill("rules-1");
    calls.ok("PUT /rules-1/_alias/rules", "");
    reindex("rules-1", "rules-2");
    calls.ok("PUT /rules/_doc/3", "{}");
    run("restore", cluster, "rules-3", backUp(cluster, "rules-2", "rules-2"), NO_LIST)
        .expectSuccess();
    run("restore", cluster, "rules-4", backUp(cluster, "rules-3", "rules-3"), NO_LIST)
        .expectSuccess();
    reindex("rules-3", "rules-5");

    for (String lagging : List.of("rules-3", "rules-4", "rules-5")) {
      assertThat(calls.send("POST /_aliases", move("rules", "rules-1", lagging)).text())
          .contains("not yet swapped in", "catch_up=false");
    }
    assertThat(calls.ids("rules", "")).contains("3");
    calls.ok("POST /_aliases?catch_up=false", move("rules", "rules-1", "rules-3"));
    run("restore", cluster, "rules-6", backUp(cluster, "rules-3", "in-use"), NO_LIST)
        .expectSuccess();
    calls.ok("POST /_aliases", move("rules", "rules-3", "rules-5"));
    calls.ok("POST /_aliases", move("rules", "rules-5", "rules-6"));
  }

  @Test
  void aBackupThatDoesNotSayWhetherItLaggedReplacesOnlyItsOwnIndex() throws IOException {
    fill("acts-1");
    calls.ok("PUT /acts-1/_alias/acts", "");
    reindex("acts-1", "acts-2");
    calls.ok("POST /_aliases", move("acts", "acts-1", "acts-2"));
    calls.ok("PUT /acts/_doc/3", "{}");
    for (String index : List.of("acts-1", "acts-2")) {
      run("restore", cluster, index + "-again", backUpWithoutStanding(index), NO_LIST)
          .expectSuccess();
    }

    calls.ok("POST /_aliases", move("acts", "acts-2", "acts-2-again"));
    assertThat(calls.send("POST /_aliases", move("acts", "acts-2-again", "acts-1-again")).text())
        .contains("may have been retired");
    assertThat(calls.ids("acts", "")).contains("3");
  }

  @Test
  void aLaggingBackupReachesOnlyTheNamesThatItsIndexHad() {
    fill("bills-1");
    calls.ok("PUT /bills-1/_alias/bills", "");
    calls.ok("PUT /bills-1/_alias/preview", "");
    reindex("bills-1", "bills-2");
    calls.ok("POST /_aliases", move("preview", "bills-1", "bills-2"));
    calls.ok("PUT /bills/_doc/3", "{}");
    run("restore", cluster, "bills-3", backUp(cluster, "bills-2", "bills-2"), NO_LIST)
        .expectSuccess();
    calls.ok("POST /_aliases", move("bills", "bills-1", "bills-2"));

    expectLagging("POST /_aliases", move("bills", "bills-2", "bills-3"));
    expectLagging("POST /_reindex", "{'source':{'index':'bills-3'},'dest':{'index':'bills-2'}}");
    reindex("bills-3", "bills-4");
    calls.ok("DELETE /bills-3", "");
    expectLagging("POST /_aliases", move("bills", "bills-2", "bills-4"));
    calls.ok("DELETE /bills-1,bills-2", "");
    expectLagging("PUT /bills-4/_alias/bills", "");
    calls.ok("PUT /bills-4/_alias/preview", "");
  }

  @Test
  void aBackupOfTheLiveIndexLagsOnlyForTheNamesOfTheRetiredOne() {
    fill("writs-1");
    calls.ok("PUT /writs-1/_alias/writs", "");
    reindex("writs-1", "writs-2");
    calls.ok("POST /_aliases", move("writs", "writs-1", "writs-2"));
    calls.ok("PUT /writs-1/_alias/previous", "");
    calls.ok("PUT /previous/_doc/3", "{}");
    run("restore", cluster, "writs-3", backUp(cluster, "writs", "writs"), NO_LIST).expectSuccess();
    calls.ok("POST /_aliases", move("writs", "writs-2", "writs-3"));

    calls.ok("PUT /writs-3/_alias/reports", "");
    reindex("writs-3", "writs-4");
    calls.ok("PUT /writs-4/_alias/digests", "");
    run("restore", cluster, "writs-5", backUp(cluster, "writs", "writs-3"), NO_LIST)
        .expectSuccess();
    calls.ok("PUT /writs-5/_alias/extracts", "");

    calls.ok("PUT /writs-1/_alias/former", "");
    expectLagging("POST /_aliases", move("former", "writs-1", "writs-3"));
    expectLagging("POST /_reindex", "{'source':{'index':'writs-3'},'dest':{'index':'writs-1'}}");
    calls.ok("DELETE /writs-1,writs-2", "");
    for (String index : List.of("writs-3", "writs-4", "writs-5")) {
      expectLagging("PUT /" + index + "/_alias/previous", "");
    }
  }

  @Test
  void aBackupThatIsCompletedAfterTheSwapLagsAsItsFirstPartDid() {
    fill("pleas-1");
    calls.ok("PUT /pleas-1/_alias/pleas", "");
    reindex("pleas-1", "pleas-2");
    calls.ok("PUT /pleas/_doc/3", "{}");
    Path backup = folder.resolve("pleas");
    run("backup", cluster, "pleas-2", backup, "--part=1/1").expectSuccess();
    calls.ok("POST /_aliases", move("pleas", "pleas-1", "pleas-2"));
    run("backup", cluster, "pleas-2", backup, "--resume").expectSuccess();
    run("restore", cluster, "pleas-3", backup, NO_LIST).expectSuccess();

    expectLagging("POST /_aliases", move("pleas", "pleas-2", "pleas-3"));
    assertThat(calls.ids("pleas", "")).contains("3");
  }

  @Test
  void aBackupThatDoesNotSayWhetherItLaggedGetsNoNameInANewCluster() throws IOException {
    fill("deeds-1");
    calls.ok("PUT /deeds-1/_alias/deeds", "");
    reindex("deeds-1", "deeds-2");
    calls.ok("POST /_aliases", move("deeds", "deeds-1", "deeds-2"));
    calls.ok("PUT /deeds/_doc/3", "{}");
    Path backup = backUpWithoutStanding("deeds-1");

    run("restore", drill, "deeds-3", backup, NO_LIST).expectSuccess();
    var there = new JsonCalls(drill.http("n1"));
    assertThat(there.send("PUT /deeds-3/_alias/deeds", "").text()).contains("catch_up=false");
    there.ok("PUT /deeds-3/_alias/previous?catch_up=false", "");
    there.ok("PUT /deeds-3/_alias/former", "");
  }

  @Test
  void anIndexThatARestoredCopyHasReplacedGetsItsAliasBackByNoWay() {
    fill("suits-1");
    calls.ok("PUT /suits-1/_alias/suits", "");
    run("restore", cluster, "suits-2", backUp(cluster, "suits-1", "suits-a"), NO_LIST)
        .expectSuccess();
    calls.ok("POST /_aliases", move("suits", "suits-1", "suits-2"));
    calls.ok("PUT /suits/_doc/3", "{}");
    Path replaced = backUp(cluster, "suits-1", "suits-b");
    run("restore", cluster, "suits-3", replaced, NO_LIST).expectSuccess();

    expectLagging("POST /_aliases", move("suits", "suits-2", "suits-3"));
    assertThat(calls.send("POST /_aliases", move("suits", "suits-2", "suits-1")).text())
        .contains("would go back", "catch_up=false");
    assertThat(calls.ids("suits", "")).contains("3");

    reindex("suits-2", "suits-5");
    calls.ok("POST /_aliases", move("suits", "suits-2", "suits-5"));
    calls.ok("DELETE /suits-2", "");
    assertThat(calls.send("POST /_aliases", move("suits", "suits-5", "suits-1")).text())
        .contains("would go back");

    calls.ok("PUT /suits-4?restoring=true", "");
    calls.ok("POST /_aliases", move("suits", "suits-5", "suits-4"));
    assertThat(run("restore", cluster, "suits-4", replaced, NO_LIST).output())
        .contains("may lack writes that [suits] had");
    calls.ok("DELETE /suits-4?catch_up=false", "");
  }

  private static Path backUpWithoutStanding(String index) throws IOException {
    Path backup = backUp(cluster, index, index);
    EarlierManifest.dropFromOrigin(backup, "lagging");
    return backup;
  }

  @Test
  void aBackupOfARetiredIndexIsNotCountedAsOneOfItsSuccessor() {
    fill("bonds-1");
    calls.ok("PUT /bonds-1/_alias/bonds", "");
    reindex("bonds-1", "bonds-2");
    calls.ok("POST /_aliases", move("bonds", "bonds-1", "bonds-2"));

    assertThat(run("backup", cluster, "bonds-1", folder.resolve("retired-bonds")).expectSuccess())
        .contains("health does not count it");

    String health = "/_cluster/health/bonds-2";
    assertThat(calls.http().get(health).json().path("backup_age_seconds").isNumber()).isFalse();
    backUp(cluster, "bonds-2", "bonds-2");
    assertThat(calls.http().get(health).json().path("backup_age_seconds").isNumber()).isTrue();
  }

  private void expectLagging(String request, String body) {
    assertThat(calls.send(request, body).text()).contains("not yet swapped in", "catch_up=false");
  }

  private void reindex(String source, String target) {
    calls.ok("PUT /" + target, "");
    calls.ok(
        "POST /_reindex",
        "{'source':{'index':'%s'},'dest':{'index':'%s'}}".formatted(source, target));
  }

  private static String move(String alias, String from, String to) {
    return "{'actions':[{'remove':{'index':'%2$s','alias':'%1$s'}},{'add':{'index':'%3$s','alias':'%1$s'}}]}"
        .formatted(alias, from, to);
  }

  private void fill(String index) {
    calls.ok("PUT /" + index, "");
    calls.ok("PUT /" + index + "/_doc/1", "{}");
    calls.ok("PUT /" + index + "/_doc/2", "{}");
  }

  private static Path backUp(RunningCluster from, String index, String name) {
    run("backup", from, index, folder.resolve(name)).expectSuccess();
    return folder.resolve(name);
  }

  private static Program.Result run(
      String command, RunningCluster on, String index, Object... rest) {
    return quillstone(
        Stream.concat(
                Stream.of(command, "--dir", on.folder(), "--collection", index), Stream.of(rest))
            .toArray());
  }
}
