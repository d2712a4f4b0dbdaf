package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.engine.CollectionFolders;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;
import quillstone.testkit.KnownBug;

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
    Path manifest = backup.resolve("backup.json");
    Files.writeString(manifest, Files.readString(manifest).replace("left_out", "other"));
    expectLeftOut(quillstone("restore", backup, "--takedowns", doubtful, into, url));
    quillstone("restore", backup, "--takedowns", doubtful, "--even-if-left-out", into, url)
        .expectSuccess();
  }

  private static void expectLeftOut(Program.Result result) {
    assertThat(result.output()).contains("left out the copies on", "n1");
    assertThat(result.exitCode()).as(result.output()).isOne();
  }

  @Test
  void aCopyThatTheControllersHaveForgottenIsSwappedInOnlyAfterANewReindex() throws IOException {
    fillOpinions();
    ok("PUT", "/new", "{}");
    loseEntriesOf(this::reindexAndSwap);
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
  @KnownBug("after-accept-loss-the-swap-sent-again-drops-writes-made-since-the-override")
  void aTakedownReachesACopyThatTheControllersHaveForgotten() throws IOException {
    fillOpinions();
    ok("PUT", "/new", "{}");
    loseEntriesOf(this::reindexAndSwap);
    cluster.awaitGreen("n3");

    ok("POST", "/opinions/_takedown/1?timeout=20s", "");

    assertThat(front.get("/new/_doc/1?timeout=20s").text()).doesNotContain("secret");
  }

  @Test
  void aDeletedIndexComesBackEmptyOnlyIfAskedAndItsCopyCanBeBroughtBack() throws IOException {
    loseTheReplacement();
    Http.Reply refusal = trusted("n3");
    assertThat(refusal.status()).as(refusal.text()).isEqualTo(400);
    assertThat(refusal.text()).contains("[old]", "takedowns", "--even-if-empty");
    assertThat(front.get("/_cluster/health").text()).doesNotContain("delete it");

    // The manual's steps.
    quillstone("override", "trust", "n3", "--even-if-empty", "--dir", cluster.folder())
        .expectSuccess();
    ok("PUT", "/new?timeout=60s", "{}");
    cluster.names().forEach(cluster::stop);
    Path kept = copies.resolve("kept");
    Program.run("cp", "-a", cluster.data("n1").resolve("index/collection-2"), kept).expectSuccess();
    for (String node : cluster.names()) {
      Path index = cluster.data(node).resolve("index");
      Path created = index.resolve("collection-" + new CollectionFolders(index).list().getLast());
      IOUtils.rm(index.resolve("collection-2"), created);
      Program.run("cp", "-a", kept, created).expectSuccess();
    }
    cluster.names().forEach(cluster::launch);
    cluster.awaitGreen("n3");
    assertThat(swap().status()).isEqualTo(200);

    assertOpinionsAreWhole();
  }

  @Test
  @KnownBug("accept-loss-after-a-swap-loses-old-documents-and-takedowns-that-every-disk-has")
  void anIndexThatEveryDiskHasOutlivesTheLossOfItsEntries() throws IOException {
    loseTheReplacement();
    var _ = trusted("n3?even_if_empty=true");
    await().atMost(PATIENCE).until(() -> front.get("/opinions/_doc/absent").status() == 404);

    assertOpinionsAreWhole();
  }

  private void loseTheReplacement() throws IOException {
    fillOpinions();
    loseEntriesOf(
        () -> {
          ok("PUT", "/new", "{}");
          reindexAndSwap();
          ok("DELETE", "/old", "");
          for (String node : cluster.names()) {
            Path folder = cluster.data(node).resolve("index/collection-1");
            await().atMost(PATIENCE).until(() -> Files.notExists(folder));
          }
        });
    awaitStatus("n1 lacks acknowledged writes, n2 lacks acknowledged writes, n3 lacks");
    await().atMost(PATIENCE).until(() -> front.get("/").status() == 200);
  }

  private void assertOpinionsAreWhole() {
    assertThat(front.get("/opinions/_search?timeout=20s").ids()).containsOnly("1", "2");
    assertThat(front.send("PUT", "/opinions/_doc/0?timeout=20s", "{}").status()).isEqualTo(410);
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
  private void loseEntriesOf(Runnable work) throws IOException {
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
