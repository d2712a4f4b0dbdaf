package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.EarlierManifest;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** After an override, nothing goes by what the cluster may have forgotten or left out. */
class OverridesTest {
  private RunningCluster cluster;
  private Http front;
  private Path copies;

  @BeforeEach
  void start(@TempDir Path folder, @TempDir Path copies) {
    this.copies = copies;
    cluster = new RunningCluster(folder, 3, 1);
    front = cluster.http("n3");
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void noJobByQueryAndNoExportSucceedsWhileACopyIsLeftOut() throws IOException {
    ok("PUT", "/archive/_doc/early?timeout=20s", "{'title': 'sealed'}");
    cluster.awaitGreen("n3");
    cluster.kill("n3");
    assertThat(cluster.http("n1").put("late", "sealed expired").status()).isEqualTo(201);
    // n1 goes on as a controller, while its copy is away.
    String roles = cluster.setting("n1", "roles");
    cluster.names().stream().limit(2).forEach(cluster::kill);
    cluster.set("n1", "roles", "controller");
    IOUtils.rm(cluster.data("n2").resolve("index"), cluster.data("n2").resolve("log"));
    cluster.names().forEach(cluster::launch);
    trust("n3");
    await().atMost(PATIENCE).until(() -> front.put("probe", "probe").status() < 300);

    Http.Reply takedown = byQuery("takedown", "sealed");
    assertThat(takedown.status()).as(takedown.text()).isEqualTo(500);
    assertThat(takedown.text()).contains("left out", "n1");
    assertThat(front.put("early", "again").status()).isEqualTo(410);
    assertThat(byQuery("delete", "expired").status()).isEqualTo(503);
    assertThat(byQuery("update", "expired").status()).isEqualTo(503);
    Path list = copies.resolve("list");
    Path backup = copies.resolve("backup");
    Path inParts = copies.resolve("in-parts");
    String url = "--url=" + front.url();
    expectLeftOut(quillstone("backup", backup, url));
    expectLeftOut(quillstone("backup", inParts, "--part=1/1", url));
    expectLeftOut(quillstone("receipts", "--out", list, url));
    assertThat(list).content().contains("early");

    cluster.kill("n1");
    cluster.set("n1", "roles", roles);
    cluster.start("n1");
    cluster.awaitGreen("n3");
    assertThat(front.match("sealed", "20s").ids()).containsExactly("late");
    await().atMost(PATIENCE).until(() -> byQuery("takedown", "sealed").status() == 200);
    assertThat(front.match("sealed", "20s").ids()).isEmpty();

    String into = "--collection=copy";
    expectLeftOut(quillstone("verify-backup", backup));
    expectLeftOut(quillstone("takedown", "--file", list, url));
    Path doubtful = Files.copy(list, copies.resolve("doubtful"));
    Path increment = copies.resolve("increment");
    quillstone("backup", increment, "--base", backup, url).expectSuccess();
    quillstone("backup", inParts, "--resume", url).expectSuccess();
    for (Path whole : List.of(increment, inParts)) {
      assertThat(quillstone("verify-backup", whole).expectSuccess()).contains("2 takedowns");
    }
    quillstone("receipts", "--out", list, url).expectSuccess();
    expectLeftOut(quillstone("restore", backup, "--takedowns", list, into, url));
    assertThat(front.get("/copy").status()).isEqualTo(404);
    // As if the backup had been made before the override.
    EarlierManifest.dropFromOrigin(backup, "left_out");
    expectLeftOut(quillstone("restore", backup, "--takedowns", doubtful, into, url));
    quillstone("restore", backup, "--takedowns", doubtful, "--even-if-left-out", into, url)
        .expectSuccess();
  }

  private static void expectLeftOut(Program.Result result) {
    assertThat(result.output()).contains("left out the copies on", "n1");
    assertThat(result.exitCode()).as(result.output()).isOne();
  }

  @Test
  void aCopyThatEveryNodeHasForgottenIsSwappedInOnlyAfterANewReindex() throws IOException {
    fillOpinions();
    ok("PUT", "/new", "{}");
    loseEntriesOf(this::reindexAndSwap, /* withKeptCatalogs= */ true);
    cluster.awaitGreen("n3");
    ok("PUT", "/opinions/_doc/1?timeout=20s", "{'title': 'redacted'}");
    ok("DELETE", "/opinions/_doc/2?timeout=20s", "");

    Http.Reply refusal = swap();
    assertThat(refusal.status()).as(refusal.text()).isEqualTo(400);
    assertThat(refusal.text()).contains("accept-loss");

    reindexAndSwap();
    assertThat(front.get("/opinions/_doc/1").text()).contains("\"new\"", "redacted");
    assertThat(front.get("/opinions/_doc/2").status()).isEqualTo(404);
  }

  @Test
  void anIndexWhoseDeletionEveryNodeHasForgottenComesBackEmptyOnlyIfAsked() throws IOException {
    fillOpinions();
    loseEntriesOf(this::replaceOld, /* withKeptCatalogs= */ true);
    awaitStatus("n1 lacks acknowledged writes, n2 lacks acknowledged writes, n3 lacks");
    await().atMost(PATIENCE).ignoreExceptions().until(() -> trusted("n3").text().contains("[old]"));

    Http.Reply refusal = trusted("n3");
    assertThat(refusal.status()).as(refusal.text()).isEqualTo(400);
    assertThat(refusal.text()).contains("[old]", "takedowns", "--even-if-empty");
    assertThat(front.get("/_cluster/health").text()).doesNotContain("delete it");

    quillstone("override", "trust", "n3", "--even-if-empty", "--dir", cluster.folder())
        .expectSuccess();
    await().atMost(PATIENCE).until(() -> front.get("/opinions/_doc/absent").status() == 404);
  }

  @Test
  void aTakedownReachesACopyThatTheControllersHaveForgotten() throws IOException {
    fillOpinions();
    ok("PUT", "/new", "{}");
    loseEntriesOf(this::reindexAndSwap, /* withKeptCatalogs= */ false);
    cluster.awaitGreen("n3");

    ok("POST", "/old/_takedown/1?timeout=20s", "");
    ok("POST", "/opinions/_takedown/2?timeout=20s", "");

    assertThat(front.get("/new/_doc/1?timeout=20s").text()).doesNotContain("secret");
    assertThat(front.get("/old/_doc/2?timeout=20s").text()).doesNotContain("secret");
  }

  @Test
  void anIndexThatEveryDiskHasOutlivesTheLossOfItsEntries() throws IOException {
    fillOpinions();
    var told = new ArrayList<String>();
    loseEntriesOf(
        () -> {
          replaceOld();
          ok("PUT", "/new/_mapping", "{'properties': {'court': {'type': 'keyword'}}}");
          ok("PUT", "/new/_alias/open", "{'filter': {'term': {'court': 'open'}}}");
          ok("PUT", "/opinions/_doc/late?timeout=20s", "{'court': 'open'}");
          ok("PUT", "/_index_template/filings", "{'index_patterns': ['filings-*']}");
          ok("PUT", "/shelved", "{}");
          ok("POST", "/shelved/_close", "");
          told.addAll(catalog());
        },
        /* withKeptCatalogs= */ false);
    cluster.awaitGreen("n3");

    assertThat(catalog()).isEqualTo(told);
    assertThat(front.get("/opinions/_search?timeout=20s").ids()).containsOnly("1", "2", "late");
    assertThat(front.get("/open/_search?timeout=20s").ids()).containsOnly("late");
    assertThat(front.send("PUT", "/opinions/_doc/0?timeout=20s", "{}").status()).isEqualTo(410);
  }

  private List<String> catalog() {
    return Stream.of(
            "/new",
            "/_index_template",
            "/_cat/indices?h=index,status,uuid&s=index&expand_wildcards=all")
        .map(front::get)
        .peek(reply -> assertThat(reply.status()).as(reply.text()).isEqualTo(200))
        .map(Http.Reply::text)
        .toList();
  }

  private void replaceOld() {
    ok("PUT", "/new", "{}");
    reindexAndSwap();
    ok("DELETE", "/old", "");
    for (String node : cluster.names()) {
      Path folder = cluster.data(node).resolve("index/collection-1");
      await().atMost(PATIENCE).until(() -> Files.notExists(folder));
    }
  }

  private void fillOpinions() {
    ok("PUT", "/old", "{'aliases': {'opinions': {}}}");
    for (String id : List.of("0", "1", "2")) {
      ok("PUT", "/opinions/_doc/" + id + "?timeout=20s", "{'title': 'secret'}");
    }
    ok("POST", "/opinions/_takedown/0?timeout=20s", "");
  }

  private void reindexAndSwap() {
    ok("POST", "/_reindex", "{'source': {'index': 'old'}, 'dest': {'index': 'new'}}");
    Http.Reply reply = swap();
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
  }

  private Http.Reply swap() {
    return send(
        "POST",
        "/_aliases",
        """
        {'actions': [{'remove': {'index': 'old', 'alias': 'opinions'}},
                     {'add': {'index': 'new', 'alias': 'opinions'}}]}""");
  }

  /** Puts every controller's log back to where it was before the work, and accepts that loss. */
  private void loseEntriesOf(Runnable work, boolean withKeptCatalogs) throws IOException {
    cluster.names().forEach(cluster::stop);
    for (String node : cluster.names()) {
      Program.run("cp", "-a", cluster.data(node).resolve("raft"), copies.resolve(node))
          .expectSuccess();
    }
    cluster.names().forEach(cluster::launch);
    cluster.awaitGreen("n3");
    work.run();
    cluster.names().forEach(cluster::stop);
    for (String node : cluster.names()) {
      Path log = cluster.data(node).resolve("raft");
      IOUtils.rm(log);
      Program.run("cp", "-a", copies.resolve(node), log).expectSuccess();
      if (withKeptCatalogs) {
        Files.delete(cluster.data(node).resolve("membership/catalog"));
      }
    }
    cluster.names().forEach(cluster::launch);
    awaitStatus("override accept-loss");
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(
            () ->
                front
                        .post("/_cluster/override/accept-loss", "")
                        .text()
                        .contains("\"accepted\":true")
                    || front.get("/").status() == 200);
  }

  private void trust(String node) {
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(() -> !trusted(node).json().path("shards").asText().isEmpty());
  }

  private Http.Reply trusted(String node) {
    return front.post("/_cluster/override/trust/" + node, "");
  }

  private void awaitStatus(String words) {
    await()
        .atMost(PATIENCE)
        .until(() -> quillstone("status", "--dir", cluster.folder()).output().contains(words));
  }

  private Http.Reply byQuery(String verb, String word) {
    return front.post("/archive/_" + verb + "_by_query?q=title:" + word, "");
  }

  private void ok(String method, String target, String body) {
    Http.Reply reply = send(method, target, body);
    assertThat(reply.status()).as(reply.text()).isIn(200, 201);
  }

  private Http.Reply send(String method, String target, String body) {
    return front.send(method, target, body.replace('\'', '"'));
  }
}
