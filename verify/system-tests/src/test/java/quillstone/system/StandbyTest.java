package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** Two real clusters, of which the second takes TLS and keys. Each test has its own index. */
class StandbyTest {
  @TempDir static Path folder;

  @SuppressWarnings("NullAway.Init")
  private static RunningCluster first;

  @SuppressWarnings("NullAway.Init")
  private static RunningCluster second;

  private final Http http = first.http("n1");
  private final JsonCalls calls = new JsonCalls(http);

  @BeforeAll
  static void start() {
    first = new RunningCluster(folder.resolve("first"), 3, 1);
    second = new RunningCluster(folder.resolve("second"), 3, 1, "--secure");
  }

  @AfterAll
  static void stop() throws IOException {
    try (var _ = second) {
      first.close();
    }
  }

  @Test
  void aBrokenLinkFailsOnlyTheAnswersOfTakedownsWhichFollowByThemselves() {
    fill("filings");
    add("filings").expectSuccess();
    assertThat(calls.ok("POST /filings/_takedown/1", "").get("offsite").asBoolean()).isTrue();

    second.names().forEach(second::pause);
    try {
      Http.Reply unconfirmed = http.post("/filings/_takedown/2?timeout=4s", "");
      assertThat(unconfirmed.status()).isEqualTo(500);
      assertThat(unconfirmed.text()).contains("holds here, and is not yet off site", "[site-b]");
      assertThat(calls.ids("filings", "")).containsExactly("3");
      assertThat(calls.send("GET /filings/_doc/2", "").status()).isEqualTo(404);
      assertThat(calls.send("PUT /filings/_doc/2", "{}").status()).isEqualTo(410);
      assertThat(http.get("/filings/_takedown/2?timeout=4s").text()).contains("\"offsite\":false");
      assertThat(here("receipts", "filings").expectSuccess()).contains("\"_id\":\"2\"");
      calls.ok("PUT /filings-2", "");
      calls.ok("POST /_reindex", "{'source':{'index':'filings'},'dest':{'index':'filings-2'}}");
      await()
          .atMost(PATIENCE)
          .until(() -> http.metric("quillstone_standby_unconfirmed_takedowns") > 0);
      await()
          .atMost(PATIENCE)
          .until(() -> http.get("/_cluster/health").text().contains("[site-b] takes no takedowns"));

      assertThat(standby("remove", "filings", "site-b").output()).contains("--unreachable");
      standby("add", "filings", "site-b", "--takedowns=async").expectSuccess();
      assertThat(calls.ok("POST /filings/_takedown/3", "").get("offsite").asBoolean()).isFalse();
    } finally {
      second.names().forEach(second::resume);
    }

    await().atMost(PATIENCE).until(() -> heldOf("filings").contains("\"receipts\":3"));
    standby("remove", "filings", "site-b").expectSuccess();
    assertThat(calls.ok("POST /filings/_takedown/4", "").has("offsite")).isFalse();
  }

  @Test
  void aRestoreTakesTheStandbysTakedownsAndAFenceEndsTheAcknowledgements() {
    fill("dockets");
    Path backup = folder.resolve("dockets");
    here("backup", "dockets", backup).expectSuccess();
    here("takedown", "dockets", "1", "--reason=Sealed").expectSuccess();
    assertThat(restore(backup, "early").output()).contains("no whole standby");
    add("dockets").expectSuccess();
    // The standby is the lineage's, and outlives the index.
    calls.ok("DELETE /dockets", "");
    calls.ok("PUT /dockets", "");
    calls.ok("POST /dockets/_takedown/2", "");

    quillstone("standby", "fence", "--dir", second.folder(), "--collection=dockets")
        .expectSuccess();
    assertThat(calls.send("POST /dockets/_takedown/3", "").text()).contains("is fenced");
    restore(backup, "dockets").expectSuccess();

    assertThat(there("search", "dockets", "*").expectSuccess())
        .contains("third")
        .doesNotContain("first", "second");
    assertThat(there("receipts", "dockets").expectSuccess())
        .contains("Sealed")
        .doesNotContain("\"signed\":false");
    standby("remove", "dockets", "site-b").expectSuccess();
    assertThat(restore(backup, "late").output()).contains("no whole standby");
  }

  @Test
  void aLinkThatCannotWorkIsRefusedAndAKeyIsNeverShown() throws IOException {
    fill("briefs");
    assertThat(add("briefs", key("read")).output()).contains("cannot use the link", "403");
    assertThat(standby("add", "briefs", "site-b", "--to", http.url()).output())
        .contains("this very cluster");
    assertThat(standby("add", "briefs", "site-b").output()).contains("no standby called");
    assertThat(statusOf(second)).doesNotContain("briefs");

    add("briefs").expectSuccess();
    add("briefs").expectSuccess();
    assertThat(statusOf(second)).containsOnlyOnce("standby-briefs-");
    String secret = Files.readString(key("takedown")).strip();
    assertThat(http.get("/_standby").text()).contains("ready").doesNotContain(secret);
    for (String node : first.names()) {
      assertThat(first.folder().resolve(node + ".log")).content().doesNotContain(secret);
    }
    standby("remove", "briefs", "site-b").expectSuccess();
  }

  @Test
  void aRestoreIntoTheSecondSiteTakesNothingFromADrillsStandby() throws IOException {
    fill("orders");
    Path backup = folder.resolve("orders");
    here("backup", "orders", backup).expectSuccess();
    add("orders").expectSuccess();
    calls.ok("POST /orders/_takedown/1", "");
    String real = statusOf(second).replaceFirst("(?s).*(standby-orders-\\w+).*", "$1");

    try (var drill = new RunningCluster(folder.resolve("drill"), 3, 1)) {
      var drilled = new JsonCalls(drill.http("n1"));
      restore(drill, backup, "orders").expectSuccess();
      add(drill, "orders", key("takedown")).expectSuccess();
      // That mark would lead a restore of the drill's backup to the real standby.
      String cluster = http.get("/_standby").json().at("/standbys/0/link/cluster_uuid").asText();
      assertThat(drill.http("n1").get("/orders/_backup/origin").json().get("lineage").toString())
          .doesNotContain(cluster);
      drilled.ok("POST /orders/_takedown/2", "");
      restore(second, backup, "orders", "--list-of=" + real).expectSuccess();
      drilled.ok("POST /orders/_takedown/3", "");
    }

    assertThat(there("search", "orders", "*").expectSuccess())
        .contains("second", "third")
        .doesNotContain("first");
    calls.ok("POST /orders/_takedown/2", "");
    assertThat(there("search", "orders", "*").expectSuccess())
        .contains("third")
        .doesNotContain("second");
  }

  @Test
  void aNameStandsForEachStandbyThatAJoinHasBroughtUnderIt() {
    for (String index : List.of("motions", "replies")) {
      fill(index);
      add(index).expectSuccess();
    }
    calls.ok("POST /motions,replies/_lineage", "");

    standby("add", "motions", "site-b", "--takedowns=async").expectSuccess();
    assertThat(statusOf(first).lines().filter(line -> line.contains("motions")))
        .hasSize(2)
        .allMatch(line -> line.contains("are async"));
    add("motions").expectSuccess();
    assertThat(calls.ok("POST /motions/_takedown/1", "").get("offsite").asBoolean()).isTrue();
    standby("remove", "motions", "site-b").expectSuccess();
    assertThat(statusOf(first)).doesNotContain("motions");
  }

  @Test
  void aJoinThatWaitsForTheLinkHoldsUpNothingElseAndNoExportClaimsTooMuch() {
    List.of("pleas", "appeals").forEach(this::fill);
    add("pleas").expectSuccess();
    Path backup = folder.resolve("appeals");
    here("backup", "appeals", backup, "--part=1/1").expectSuccess();
    calls.ok("POST /appeals/_takedown/sealed", "");
    quillstone("standby", "fence", "--dir", second.folder(), "--collection=pleas").expectSuccess();

    assertThat(http.post("/pleas,appeals/_lineage?timeout=2s", "").text())
        .contains("\"acknowledged\":false");

    assertThat(here("receipts", "pleas").expectSuccess()).contains("\"_id\":\"sealed\"");
    here("backup", "appeals", backup, "--resume").expectSuccess();
    assertThat(restore(backup, "appeals").output()).contains("no whole standby");
    calls.ok("PUT /pleas/_alias/public-pleas", "");
    calls.ok("DELETE /appeals", "");
    assertThat(calls.ok("GET /appeals/_takedown/sealed", "").get("found").asBoolean()).isTrue();
    standby("remove", "pleas", "site-b").expectSuccess();
  }

  @Test
  void theParallelPartsOfARestoreShareTheStandbysList() {
    calls.ok("PUT /writs", "{'settings':{'number_of_shards':3}}");
    IntStream.range(0, 9).forEach(i -> calls.ok("PUT /writs/_doc/" + i, "{'title':'writ'}"));
    Path backup = folder.resolve("writs");
    here("backup", "writs", backup).expectSuccess();
    add("writs").expectSuccess();
    calls.ok("POST /writs/_takedown/1", "");

    Stream.of("1/3", "2/3", "3/3")
        .map(
            part ->
                CompletableFuture.supplyAsync(
                    () -> restore(second, backup, "writs", "--part=" + part),
                    Thread::startVirtualThread))
        .toList()
        .forEach(command -> command.join().expectSuccess());

    assertThat(there("search", "writs", "*").expectSuccess()).contains("8 hits");
    standby("remove", "writs", "site-b").expectSuccess();
  }

  @Test
  void aStandbyWhoseIndexGaveItsNameAwayGoesByItsOwn() {
    List.of("leases", "unrelated").forEach(this::fill);
    add("leases").expectSuccess();
    String held = statusOf(second).replaceFirst("(?s).*(standby-leases-\\w+).*", "$1");
    calls.ok(
        "POST /_aliases?lineage=separate&catch_up=false",
        "{'actions':[{'remove_index':{'index':'leases'}},{'add':{'index':'unrelated','alias':'leases'}}]}");

    assertThat(statusOf(first)).contains("site-b of " + held);
    standby("remove", held, "site-b").expectSuccess();

    assertThat(statusOf(first)).doesNotContain(held);
  }

  @ParameterizedTest(name = "deleted since: {1}")
  @CsvSource({"deeds, false", "wills, true"})
  void orByTheNameThatItWasAddedUnder(String name, boolean deleted) {
    List.of(name, name + "-new").forEach(this::fill);
    add(name).expectSuccess();
    String held = statusOf(second).replaceFirst("(?s).*(standby-" + name + "-\\w+).*", "$1");
    calls.ok(
        "POST /_aliases?lineage=separate",
        "{'actions':[{'remove_index':{'index':'%s'}},{'add':{'index':'%1$s-new','alias':'%1$s'}}]}"
            .formatted(name));
    if (deleted) {
      String listed = http.get("/_cat/indices").text();
      calls.ok("DELETE /" + listed.replaceFirst("(?s).*(replaced-\\d+-" + name + ").*", "$1"), "");
    }
    assertThat(statusOf(first)).contains("site-b of " + held);
    add(name).expectSuccess();

    assertThat(standby("remove", name, "site-b").expectSuccess()).doesNotContain(held);
    assertThat(statusOf(first)).contains(held);
    assertThat(standby("remove", name, "site-b").expectSuccess()).contains(held);
    assertThat(statusOf(first)).doesNotContain(held);
  }

  @Test
  void aCoordinatorThatIsCutOffCallsNoStandbyWhole() {
    first.pause("n2");
    first.pause("n3");
    try {
      await().atMost(PATIENCE).until(() -> http.get("/_standby").status() == 503);
    } finally {
      first.resume("n2");
      first.resume("n3");
    }
    await().atMost(PATIENCE).until(() -> http.get("/_standby").status() == 200);
  }

  private void fill(String index) {
    calls.ok("PUT /" + index, "");
    List<String> titles = List.of("first", "second", "third");
    for (int i = 0; i < titles.size(); i++) {
      calls.ok("PUT /%s/_doc/%d".formatted(index, i + 1), "{'title':'" + titles.get(i) + "'}");
    }
  }

  private static String heldOf(String index) {
    String held = statusOf(second).replaceFirst("(?s).*(standby-" + index + "-\\w+).*", "$1");
    return there("receipts", held).output();
  }

  private static String statusOf(RunningCluster site) {
    return quillstone("standby", "status", "--dir", site.folder()).output();
  }

  private static Program.Result add(String index) {
    return add(index, key("takedown"));
  }

  private static Program.Result add(String index, Path linkKey) {
    return add(first, index, linkKey);
  }

  private static Program.Result add(RunningCluster site, String index, Path linkKey) {
    return run(
        List.of("standby", "add"),
        site,
        index,
        "site-b",
        "--to=" + urls(),
        "--standby-ca=" + authority(),
        "--standby-api-key-file=" + key("admin"),
        "--link-key-file=" + linkKey);
  }

  private static Program.Result restore(Path backup, String index) {
    return restore(second, backup, index);
  }

  private static Program.Result restore(
      RunningCluster site, Path backup, String index, String... more) {
    Stream<Object> from =
        Stream.of(
            backup,
            "--takedowns-from=" + urls(),
            "--standby-ca=" + authority(),
            "--standby-api-key-file=" + key("takedown"));
    return run(List.of("restore"), site, index, Stream.concat(from, Stream.of(more)).toArray());
  }

  private static String urls() {
    return second.names().stream()
        .map(node -> second.http(node).url())
        .collect(Collectors.joining(","));
  }

  private static Path authority() {
    return second.folder().resolve("credentials/ca.pem");
  }

  private static Path key(String scope) {
    return second.folder().resolve("credentials/keys/" + scope + ".key");
  }

  private static Program.Result standby(String verb, String index, Object... rest) {
    return run(List.of("standby", verb), first, index, rest);
  }

  private static Program.Result here(String command, String index, Object... rest) {
    return run(List.of(command), first, index, rest);
  }

  private static Program.Result there(String command, String index, Object... rest) {
    return run(List.of(command), second, index, rest);
  }

  private static Program.Result run(
      List<String> command, RunningCluster site, String index, Object... rest) {
    Object[] where = {"--dir", site.folder(), "--collection", index};
    return quillstone(Stream.of(command.toArray(), where, rest).flatMap(Stream::of).toArray());
  }
}
