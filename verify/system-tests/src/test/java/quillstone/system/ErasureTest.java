package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.store.disk.DecodedFiles;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;
import quillstone.testkit.KnownBug;

/** Searches each node's whole data folder, decoded, for the text of taken-down documents. */
class ErasureTest {
  private static final int SHARDS = 8;

  @TempDir Path folder;

  @Test
  void aReceiptSaysErasedOnlyOnceNoReplicaHasAnyVersion() throws IOException {
    try (var cluster = start(600);
        var clerk = new Clerk(cluster.http("n1"))) {
      Http api = cluster.http("n1");
      List<String> ids = idsOn(cluster, "n4");

      String lagged = fileSecret(cluster, ids.get(0));
      cluster.http("n4").post("/_faults", "{\"kind\": \"lag\", \"ms\": 600000}");
      takeDownWithout(cluster, "n4", ids.get(0), lagged);
      cluster.http("n4").send("DELETE", "/_faults", "");
      awaitErased(cluster, ids.get(0), lagged);

      String missed = fileSecret(cluster, ids.get(1));
      cluster.kill("n4");
      Program.run("cp", "-a", cluster.data("n4"), folder.resolve("old")).expectSuccess();
      takeDownWithout(cluster, "n4", ids.get(1), missed);
      cluster.start("n4");
      awaitErased(cluster, ids.get(1), missed);
      JsonNode receipt = receipt(api, ids.get(1));

      cluster.kill("n4");
      Files.move(cluster.data("n4"), folder.resolve("new"));
      Files.move(folder.resolve("old"), cluster.data("n4"));
      assertThat(holders(cluster, missed)).as("an old disk").containsExactly("n4");
      cluster.launch("n4");
      await().atMost(PATIENCE).until(() -> holders(cluster, missed).isEmpty());

      assertThat(api.takedown(ids.get(1)).json().get("receipt").get("erased"))
          .isEqualTo(receipt.get("erased"));
      assertThat(receipt(api, ids.get(1))).isEqualTo(receipt);
      assertThat(api.put(ids.get(1), "again").status()).isEqualTo(410);

      cluster.awaitGreen("n1");
      String kept = fileSecret(cluster, ids.get(2));
      cluster.stop("n4");
      cluster.set("n4", "roles", "coordinator");
      takeDownWithout(cluster, "n4", ids.get(2), kept);
      cluster.start("n4");
      awaitErased(cluster, ids.get(2), kept);
      clerk.stopAndCheck(api);
    }
  }

  @Test
  void aReceiptWaitsForTheDiskOfAReplacedNodeUntilItReturnsOrIsWiped() throws IOException {
    try (var cluster = start(3)) {
      Http api = cluster.http("n1");
      String id = idsOn(cluster, "n4").getFirst();
      String secret = fileSecret(cluster, id);
      cluster.kill("n4");
      await().atMost(PATIENCE).until(() -> idsOn(cluster, "n4").isEmpty());
      cluster.awaitGreen("n1");

      takeDownWithout(cluster, "n4", id, secret);
      assertThat(api.get("/_cluster/health").text()).contains("quillstone override wiped n4");
      cluster.start("n4");
      awaitErased(cluster, id, secret);

      await().atMost(PATIENCE).until(() -> idsOn(cluster, "n4").size() > 1);
      cluster.awaitGreen("n1");
      String later = idsOn(cluster, "n4").getLast();
      String laterSecret = fileSecret(cluster, later);
      cluster.kill("n4");
      assertThat(quillstone("drain", "--dir", cluster.folder(), "n4").expectSuccess())
          .contains("override wiped n4");
      takeDownWithout(cluster, "n4", later, laterSecret);
      assertThat(receipt(api, later).get("unreached").toString()).isEqualTo("[\"n4\"]");
      assertThat(api.get("/_cluster/health").text()).contains("yellow", "erasure is overdue on n4");

      IOUtils.rm(cluster.data("n4"));
      quillstone("override", "wiped", "--dir", cluster.folder(), "n4").expectSuccess();
      await().atMost(PATIENCE).until(() -> receipt(api, later).hasNonNull("erased"));
      assertThat(receipt(api, later).has("unreached")).isFalse();
      cluster.awaitGreen("n1");

      expectAWaitForTheFolderOfAReplacedController(cluster);
    }
  }

  private void expectAWaitForTheFolderOfAReplacedController(RunningCluster cluster)
      throws IOException {
    Http api = cluster.http("n1");
    String id = "sealed-on-a-controller";
    String secret = fileSecret(cluster, id);
    Path lost = folder.resolve("lost");
    cluster.kill("n3");
    Files.move(cluster.data("n3"), lost);
    cluster.start("n3");
    cluster.awaitGreen("n1");

    assertThat(api.takedown(id).status()).isEqualTo(200);
    await().atMost(PATIENCE).until(() -> holders(cluster, secret).isEmpty());
    expectNoClaim(api, id);
    assertThat(decoded(lost)).contains(secret);
    assertThat(receipt(api, id).get("unreached").toString()).isEqualTo("[\"n3\"]");
    assertThat(api.get("/_cluster/health").text()).contains("green", "override wiped n3");

    IOUtils.rm(lost);
    quillstone("override", "wiped", "--dir", cluster.folder(), "n3").expectSuccess();
    awaitErased(cluster, id, secret);
  }

  @Test
  @KnownBug("a-documents-keys-stay-in-the-mapping-after-its-receipt-says-erased")
  void aFieldThatOnlyAnErasedDocumentHadLeavesTheMapping() throws IOException {
    try (var cluster = new RunningCluster(folder.resolve("c"), 3, 1, "--erase-within-seconds", 2)) {
      Http api = cluster.http("n1");
      var calls = new JsonCalls(api);
      calls.ok("PUT /parties", "{}");
      calls.ok("PUT /parties/_doc/sealed", "{'aardvark':1}");

      calls.ok("POST /parties/_takedown/sealed", "{}");
      await()
          .atMost(PATIENCE)
          .until(() -> api.get("/parties/_takedown/sealed").json().hasNonNull("erased"));

      assertThat(api.get("/parties/_mapping").text()).doesNotContain("aardvark");
    }
  }

  private RunningCluster start(int repairAfterSeconds) {
    return new RunningCluster(
        folder.resolve("c"),
        4,
        SHARDS,
        "--erase-within-seconds",
        2,
        "--repair-after-seconds",
        repairAfterSeconds);
  }

  /** Ids whose shards have a replica on the node. */
  private static List<String> idsOn(RunningCluster cluster, String node) {
    ShardSet shards =
        ShardSet.range(0, SHARDS).filter(shard -> cluster.replicasOf(shard, "n1").contains(node));
    return IntStream.range(0, 100)
        .mapToObj(i -> "sealed-" + i)
        .filter(id -> shards.contains(Key.of(id, SHARDS).shard()))
        .toList();
  }

  /** Files three versions, and returns what their words start with once the files show it. */
  private static String fileSecret(RunningCluster cluster, String id) {
    String secret = "xq" + id.replace("-", "") + "z";
    List<String> replicas = cluster.replicasOf(Key.of(id, SHARDS).shard(), "n1");
    for (String version : List.of("first", "second", "third")) {
      String word = secret + version;
      String source =
          """
          {"title": "%1$stitle", "kind": "%1$skind", "body": "%2$s %1$sbody", "x": "%1$sstored"}"""
              .formatted(word, "filler ".repeat(200));
      assertThat(
              cluster
                  .http("n1")
                  .send("PUT", "/archive/_doc/" + id + "?timeout=20s", source)
                  .status())
          .isIn(200, 201);
      for (String node : replicas) {
        Path index = cluster.data(node).resolve("index");
        await()
            .atMost(PATIENCE)
            .ignoreExceptions()
            .until(() -> DecodedFiles.text(index).contains(word + "stored"));
      }
    }
    assertThat(holders(cluster, secret)).containsExactlyInAnyOrderElementsOf(replicas);
    return secret;
  }

  /** The others erase, and several rounds later the receipt still does not claim it. */
  private static void takeDownWithout(
      RunningCluster cluster, String absent, String id, String secret) {
    Http api = cluster.http("n1");
    assertThat(api.takedown(id).status()).isEqualTo(200);
    await().atMost(PATIENCE).until(() -> holders(cluster, secret).equals(List.of(absent)));
    expectNoClaim(api, id);
    assertThat(holders(cluster, secret)).containsExactly(absent);
  }

  private static void expectNoClaim(Http api, String id) {
    await()
        .during(Duration.ofSeconds(3))
        .atMost(PATIENCE)
        .failFast(() -> receipt(api, id).hasNonNull("erased"))
        .until(() -> receipt(api, id).required("erased").isNull());
  }

  private static void awaitErased(RunningCluster cluster, String id, String secret) {

    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> receipt(cluster.http("n2"), id).hasNonNull("erased"));
    assertThat(holders(cluster, secret)).isEmpty();
    JsonNode receipt = receipt(cluster.http("n2"), id);
    assertThat(Instant.parse(receipt.get("erased").asText()))
        .isBetween(Instant.parse(receipt.get("time").asText()).plusSeconds(3), Instant.now());
  }

  private static JsonNode receipt(Http api, String id) {
    return api.get("/archive/_takedown/" + id + "?timeout=20s").json();
  }

  private static List<String> holders(RunningCluster cluster, String text) {
    return cluster.names().stream()
        .filter(node -> decoded(cluster.data(node)).contains(text))
        .toList();
  }

  private static String decoded(Path data) {
    while (true) {
      try {
        return DecodedFiles.text(data);
      } catch (UncheckedIOException e) {
        // A file that goes while the folder is being listed ends the listing.
        assertThat(e.getCause()).isInstanceOf(NoSuchFileException.class);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
