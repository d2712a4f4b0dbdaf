package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.cli.cluster.ClusterFile;
import quillstone.client.Client;
import quillstone.client.Request;
import quillstone.records.backup.BackupFolder;
import quillstone.records.backup.Bundle;
import quillstone.records.backup.Manifest;
import quillstone.store.disk.DecodedFiles;
import quillstone.system.harness.EarlierManifest;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** Receipts, their export, and a backup restored with them, through the command line. */
class RecordsTest {
  private static final String KEPT = "{\"body\": \"kept\"}";
  private static final int DOCUMENTS = 9000;

  @TempDir Path folder;

  @Test
  void receiptsKeepTheirFirstFactsAndTheExportIsWholeOrFails() throws IOException {
    try (var cluster = new RunningCluster(folder.resolve("c"), 3, 4)) {
      Http api = cluster.http("n1");
      assertThat(api.get("/archive/_takedown/a%2Fb").status()).isEqualTo(404);
      JsonNode first =
          api.post("/archive/_takedown/a%2Fb?timeout=20s", "{\"reason\": \"sealed\\n\\\"§\\\"\"}")
              .json();
      JsonNode second =
          api.post("/archive/_takedown/a%2Fb?timeout=20s", "{\"reason\": \"again\"}").json();
      assertThat(first.get("receipt").get("reason").asText()).isEqualTo("sealed\n\"§\"");
      assertThat(second.get("receipt")).isEqualTo(first.get("receipt"));
      ObjectNode found =
          (ObjectNode) cluster.http("n2").get("/archive/_takedown/a%2Fb?timeout=20s").json();
      assertThat(found.retain("time", "reason", "by", "erased")).isEqualTo(first.get("receipt"));
      assertThat(api.get("/archive/_takedown?id=a%2Fb&timeout=20s").json().get("time"))
          .isEqualTo(found.get("time"));
      assertThat(api.get("/archive/_takedown?id=b&timeout=20s").status()).isEqualTo(404);
      assertThat(api.get("/archive/_takedown").status()).isEqualTo(400);
      assertThat(api.get("/archive/_takedowns?after=4:").status()).isEqualTo(400);

      Path bad = Files.writeString(folder.resolve("bad.txt"), "kept\nd1 \n");
      expectFailure(run(cluster, "takedown", "--file", bad), "line 2");
      assertThat(api.get("/archive/_takedown/kept").status()).isEqualTo(404);

      // n3 gets none of the docket, and is still asked for its share of the export.
      cluster.http("n3").post("/_faults", "{\"kind\": \"lag\", \"ms\": 600000}");
      List<String> docket = IntStream.range(0, 10_000).mapToObj(i -> "docket " + i).toList();
      Path ids = Files.write(folder.resolve("docket.txt"), docket);
      assertThat(
              run(cluster, "takedown", "--include-absent", "--file", ids, "--reason", "order 7")
                  .expectSuccess())
          .contains("10,000 taken down");
      double declined = cluster.http("n3").metric("quillstone_proofs_declined_total");
      Path list = export(cluster, "list.ndjson");
      assertThat(cluster.http("n3").metric("quillstone_proofs_declined_total"))
          .isGreaterThan(declined);
      List<JsonNode> lines = Files.readAllLines(list).stream().map(RecordsTest::json).toList();
      assertThat(lines.getLast().get("receipts").asInt()).isEqualTo(10_001);
      assertThat(
              lines.stream()
                  .filter(line -> line.path("reason").asText().equals("order 7"))
                  .map(line -> line.get("_id").asText())
                  .sorted()
                  .toList())
          .isEqualTo(docket.stream().sorted().toList());

      assertThat(run(cluster, "takedown", "--file", list).expectSuccess())
          .contains("10,001 taken down");
      assertThat(Files.readAllLines(export(cluster, "again.ndjson")).subList(0, 10_001))
          .isEqualTo(Files.readAllLines(list).subList(0, 10_001));

      String longer = "{\"_id\": \"only in the file\"}\n" + lines.getFirst() + "\n";
      Path other = Files.writeString(folder.resolve("other.ndjson"), longer);
      expectFailure(run(cluster, "receipts", "--out", other), "[only in the file]");
      assertThat(other).hasContent(longer);

      cluster.kill("n1");
      cluster.kill("n2");
      Http.Reply stale = cluster.http("n3").get("/archive/_takedowns");
      assertThat(stale.status()).as(stale.text()).isEqualTo(503);
    }
  }

  @Test
  void aBackupUnderLoadAndFaultsIsRestoredWithoutWhatWasTakenDownSince() throws IOException {
    Path backup = folder.resolve("backup");
    Path early;
    Path list;
    JsonNode receipt;
    String pretty = "{\n  \"body\": \"versioned\"\r\n}";
    try (var cluster = new RunningCluster(folder.resolve("from"), 3, 4)) {
      Http api = cluster.http("n1");
      cluster.http("n2").post("/_faults", "{\"kind\": \"lag\", \"ms\": 600000}");
      Path documents = folder.resolve("documents.ndjson");
      Files.write(documents, IntStream.range(0, DOCUMENTS).mapToObj(RecordsTest::source).toList());
      run(cluster, "load", documents).expectSuccess();
      assertThat(api.send("PUT", versioned("v", 7), pretty).status()).isEqualTo(201);
      assertThat(api.send("DELETE", versioned("gone", 9), "").status()).isEqualTo(404);
      assertThat(api.takedown("d0").status()).isEqualTo(200);
      early = export(cluster, "early.ndjson");

      try (var clerk = new Clerk(api)) {
        clerk.awaitRounds(5);
        run(cluster, "backup", backup).expectSuccess();
        clerk.stopAndCheck(api);
      }
      expectFailure(run(cluster, "backup", backup), "not empty");
      api.post("/archive/_takedown/d1?timeout=20s", "{\"reason\": \"since\"}");
      receipt = api.get("/archive/_takedown/d1?timeout=20s").json();
      list = export(cluster, "list.ndjson");
      assertThat(verify(api, Files.readString(list)).expectSuccess()).contains("signature is good");
      assertThat(verify(api, receipt.toPrettyString()).expectSuccess())
          .contains("\"d1\" was taken down");
      expectFailure(
          run(cluster, "restore", backup, "--takedowns", list, "--resume"), "--restoring");
    }

    Path foreign =
        Files.writeString(
            folder.resolve("foreign.ndjson"),
            Files.readString(list).replaceAll("(\"cluster_uuid\":\")", "$1f"));

    try (var cluster = new RunningCluster(folder.resolve("to"), 3, 7, "--restoring")) {
      Http api = cluster.http("n1");
      assertThat(api.get("/_cluster/health").text()).contains("yellow", "quillstone restore");
      List<String> exported = Files.readAllLines(list);
      expectFailure(run(cluster, "receipts", "--out", list), "being restored");
      expectFailure(run(cluster, "backup", folder.resolve("empty")), "being restored");
      assertThat(api.get("/archive/_takedowns").status()).isEqualTo(409);
      assertThat(api.get("/archive/_backup").status()).isEqualTo(409);
      assertThat(Files.readAllLines(list)).isEqualTo(exported);
      assertThat(api.send("DELETE", "/_cluster/restoring", "").text()).contains("not finished");

      Path thinned =
          Files.writeString(
              folder.resolve("thinned.ndjson"),
              exported
                  .getLast()
                  .replace("\"receipts\":" + (exported.size() - 1), "\"receipts\":0"));
      expectFailure(run(cluster, "restore", backup, "--takedowns", thinned), "has been changed");
      // Without a signature, and with a backup that names no key, as an earlier release wrote them.
      Files.writeString(
          thinned, ((ObjectNode) json(Files.readString(thinned))).without("signature").toString());
      expectFailure(run(cluster, "restore", backup, "--takedowns", thinned), "is unsigned");
      String manifest = Files.readString(backup.resolve("backup.json"));
      EarlierManifest.dropFromOrigin(backup, "public_key");
      expectFailure(run(cluster, "restore", backup, "--takedowns", thinned), "lacks the takedown");
      Files.writeString(backup.resolve("backup.json"), manifest);
      expectFailure(run(cluster, "restore", backup, "--takedowns", foreign), "is of cluster");
      expectFailure(run(cluster, "restore", backup), "--no-takedowns-since-backup");
      expectFailure(run(cluster, "restore", backup, "--takedowns", early), "before the backup");
      List<String> lines = Files.readAllLines(list);
      Path cut = Files.write(folder.resolve("cut.ndjson"), lines.subList(0, lines.size() - 1));
      expectFailure(run(cluster, "restore", backup, "--takedowns", cut), "not whole");
      Path part = backup.resolve("shard-00003.zst");
      byte[] intact = Files.readAllBytes(part);
      Files.write(part, Arrays.copyOf(intact, intact.length - 1));
      expectFailure(run(cluster, "restore", backup, "--takedowns", list), "fails its checksum");
      Files.write(part, intact);
      assertThat(api.post("/archive/_restore", "{}").status()).isEqualTo(400);
      assertThat(api.match("opinion", "20s").ids()).isEmpty();

      run(cluster, "restore", backup, "--takedowns", list).expectSuccess();

      for (String node : cluster.names()) {
        assertThat(DecodedFiles.text(cluster.data(node)).contains("word2x")).isTrue();
        assertThat(DecodedFiles.text(cluster.data(node)).contains("word1x"))
            .as("never stored")
            .isFalse();
      }
      expectFailure(run(cluster, "restore", backup, "--takedowns", list, "--resume"), "has ended");
      List<JsonNode> hits = api.match("opinion", "20s").hits();
      assertThat(hits.stream().map(hit -> hit.get("_source")).collect(Collectors.toSet()))
          .isEqualTo(
              IntStream.range(2, DOCUMENTS)
                  .mapToObj(i -> json(source(i)))
                  .collect(Collectors.toSet()));
      JsonNode restored = api.get("/archive/_takedown/d1").json();
      assertThat(verify(api, restored.toString()).expectSuccess()).contains("from a restore");
      var ofTheSigner = List.of("restored", "origin", "signature");
      assertThat(((ObjectNode) restored).remove(ofTheSigner))
          .isEqualTo(((ObjectNode) receipt).remove(ofTheSigner));
      assertThat(api.put("d0", "again").status()).isEqualTo(410);
      assertThat(api.get("/archive/_doc/v").text()).contains("\"_version\":7", pretty);
      assertThat(api.send("PUT", versioned("gone", 8), "{}").status()).isEqualTo(409);

      cluster.awaitGreen("n1");
      JsonNode origin =
          json(Files.readAllLines(export(cluster, "list.ndjson")).getLast()).get("origin");
      assertThat(origin.at("/restored_from/0"))
          .isEqualTo(json(exported.getLast()).at("/origin/cluster_uuid"));
      assertThat(
              api.get("/archive/_takedowns?cluster_uuid=" + origin.at("/restored_from/0").asText())
                  .status())
          .isEqualTo(400);
    }
  }

  @Test
  void aRestoreKeepsWhatClientsWriteBeforeAndWhileItRuns() throws IOException {
    Path backup = folder.resolve("backup");
    try (var cluster = new RunningCluster(folder.resolve("from"), 3, 4)) {
      Path documents = folder.resolve("documents.ndjson");
      Files.write(documents, IntStream.range(0, DOCUMENTS).mapToObj(RecordsTest::source).toList());
      run(cluster, "load", documents).expectSuccess();
      Http api = cluster.http("n1");
      for (String id : List.of("behind", "plain")) {
        assertThat(api.send("PUT", versioned(id, 7), "{}").status()).isEqualTo(201);
      }
      assertThat(api.send("DELETE", plain("gone"), "").status()).isEqualTo(404);
      run(cluster, "backup", backup).expectSuccess();
    }

    try (var cluster = new RunningCluster(folder.resolve("to"), 3, 7, "--restoring");
        var threads = Executors.newCachedThreadPool()) {
      Http api = cluster.http("n1");
      assertThat(api.send("PUT", versioned("behind", 6), "{}").status()).isEqualTo(503);
      beginWithAnEmptyBundle(cluster, backup);
      assertThat(api.send("PUT", versioned("behind", 6), "{}").status()).isEqualTo(201);
      assertThat(api.send("PUT", versioned("gone", 1), KEPT).status()).isEqualTo(201);
      for (String node : cluster.names()) {
        Http each = cluster.http(node);
        assertThat(each.put("plain", "refused").status()).isEqualTo(503);
        assertThat(each.put("absent", "refused").status()).isEqualTo(503);
        assertThat(each.send("DELETE", plain("gone"), "").status()).isEqualTo(503);
      }
      expectFailure(run(cluster, "restore", backup, "--no-takedowns-since-backup"), "--resume");
      assertThat(api.put("absent", "refused").status()).as("after a failed restore").isEqualTo(503);
      var restore =
          CompletableFuture.supplyAsync(
              () -> run(cluster, "restore", backup, "--no-takedowns-since-backup", "--resume"),
              threads);
      var next = new AtomicInteger();
      var statuses = new ConcurrentHashMap<Integer, Integer>();
      Runnable client =
          () -> {
            for (int i; !restore.isDone() && (i = next.getAndIncrement()) < DOCUMENTS / 2; ) {
              String target = versioned("d" + i, 1);
              Http.Reply reply =
                  i % 2 == 0 ? api.send("PUT", target, KEPT) : api.send("DELETE", target, "");
              statuses.put(i, reply.status());
            }
          };
      var clients =
          IntStream.range(0, 8).mapToObj(_ -> CompletableFuture.runAsync(client, threads)).toList();
      cluster.kill("n3");
      clients.forEach(CompletableFuture::join);
      restore.join().expectSuccess();

      assertThat(api.match("refused", "20s").ids()).isEmpty();
      assertThat(api.get(plain("plain")).text()).contains("\"_version\":7");
      for (String node : List.of("n1", "n2")) {
        assertThat(cluster.http(node).put("plain", "kept").status()).isEqualTo(200);
      }
      assertThat(statuses.values()).contains(201, 404).isSubsetOf(200, 201, 404);
      assertThat(api.match("kept", "20s").ids())
          .containsExactlyInAnyOrderElementsOf(
              Stream.concat(
                      Stream.of("plain", "gone"),
                      statuses.keySet().stream().filter(i -> i % 2 == 0).map(i -> "d" + i))
                  .toList());
      assertThat(api.match("opinion", "20s").ids())
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(statuses.size(), DOCUMENTS).mapToObj(i -> "d" + i).toList());
      assertThat(api.get(plain("behind")).text()).contains("\"_version\":7");
    }
  }

  /** Leaves the cluster as a restore does that is cut short just after its takedowns. */
  private static void beginWithAnEmptyBundle(RunningCluster cluster, Path backup)
      throws IOException {
    Manifest manifest = new BackupFolder(backup).manifest();
    String target = "/archive/_restore?backup=" + manifest.fingerprint();
    String begin =
        target
            + "&takedowns_in_place=true&unrouted=true&parts="
            + manifest.shards()
            + "&restored_from="
            + manifest.origin().cluster();
    assertThat(cluster.http("n1").send("PUT", begin, "").status()).isEqualTo(200);
    try (var client = new Client(ClusterFile.clientOptions(cluster.folder()))) {
      byte[] empty = new Bundle(List.of(), false).encode();
      assertThat(
              client
                  .send(Request.write("POST", target + "&part=0&bundle=0&timeout=20s", empty))
                  .join()
                  .status())
          .isEqualTo(200);
    }
  }

  private static String plain(String id) {
    return "/archive/_doc/" + id + "?timeout=20s";
  }

  private static String source(int number) {
    return "{\"id\": \"d%1$d\", \"body\": \"opinion word%1$dx\"}".formatted(number);
  }

  private static String versioned(String id, int version) {
    return "/archive/_doc/" + id + "?timeout=20s&version_type=external&version=" + version;
  }

  private Path export(RunningCluster cluster, String name) {
    run(cluster, "receipts", "--out", folder.resolve(name)).expectSuccess();
    return folder.resolve(name);
  }

  private static Program.Result run(RunningCluster cluster, Object... arguments) {
    return quillstone(
        Stream.concat(Stream.of(arguments), Stream.of("--dir", cluster.folder())).toArray());
  }

  private Program.Result verify(Http signer, String receipts) throws IOException {
    Path key =
        Files.writeString(folder.resolve("key.pem"), signer.get("/_cluster/public_key").text());
    return Program.quillstone(
        "verify-receipts",
        "--public-key",
        key,
        Files.writeString(folder.resolve("signed"), receipts));
  }

  private static void expectFailure(Program.Result result, String message) {
    assertThat(result.output()).contains(message);
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private static JsonNode json(String text) {
    return new Http.Reply(200, text).json();
  }
}
