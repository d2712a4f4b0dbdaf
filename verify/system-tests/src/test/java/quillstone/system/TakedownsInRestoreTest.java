package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.cli.cluster.ClusterFile;
import quillstone.client.Client;
import quillstone.client.Request;
import quillstone.records.backup.Backup;
import quillstone.records.backup.BackupFolder;
import quillstone.records.backup.Bundle;
import quillstone.records.backup.Manifest;
import quillstone.system.harness.CuttingProxy;
import quillstone.system.harness.EarlierManifest;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** No takedown comes back by way of a restore that was cut short. */
class TakedownsInRestoreTest {
  private static final String FIELDS_AND_RANKING =
      "/archive?filter_path=*.mappings,*.settings.index.similarity,*.settings.index.query";

  private static final String MAPPING =
      """
      {"settings": {"similarity.default.k1": 0.9, "similarity.default.b": 0.4,
                    "query.parse.allow_unmapped_fields": true},
       "mappings": {"properties": {
         "court.name": {"type": "keyword", "ignore_above": 20},
         "body": {"type": "text", "analyzer": "english", "fields": {"exact": {"type": "text"}}},
         "court.level": {"type": "integer"},
         "scans": {"enabled": false}}}}
      """;

  @TempDir static Path source;
  private static Path backup;
  private static Path list;
  private static String described;

  @TempDir Path folder;

  @BeforeAll
  static void backUp() throws IOException {
    backup = source.resolve("backup");
    list = source.resolve("list.ndjson");
    Path mapping = Files.writeString(source.resolve("mapping.json"), MAPPING);
    try (var lost =
        new RunningCluster(source.resolve("lost"), 3, 2, "--heap", "512m", "--mapping", mapping)) {
      Http api = lost.http("n1");
      Stream.of("kept", "early", "listed", "before", "during").forEach(id -> api.put(id, "filing"));
      api.takedown("early");
      configure(
          api,
          "\"search.default_allow_partial_results\": false, \"search.default_search_timeout\": \"9s\"");
      run(lost, "backup", backup).expectSuccess();
      api.takedown("listed");
      run(lost, "receipts", "--out", list).expectSuccess();
      described = api.get(FIELDS_AND_RANKING).text();
    }
  }

  @Test
  void theTakedownsOfARestoreThatIsGivenUpReachTheNext() throws IOException {
    Path own = folder.resolve("own.ndjson");
    Path latest = Files.copy(list, folder.resolve("latest.ndjson"));
    try (var first = restoring("first", backup.resolve("mapping.json"))) {
      assertThat(first.http("n1").get(FIELDS_AND_RANKING).text())
          .contains("0.9")
          .isEqualTo(described);
      run(first, "takedown", "before").expectSuccess();
      expectFailure(run(first, "receipts", "--out", own), "being restored");
      run(first, "receipts", "--incomplete", "--out", own).expectSuccess();
      assertThat(own).content().contains("\"before\"");
      expectFailure(run(first, "receipts", "--incomplete", "--out", latest), "left as it is");
      expectFailure(run(first, "restore", backup, "--takedowns", own), "not whole");

      restoreUntil(first, "&bundle=");
      run(first, "takedown", "during").expectSuccess();
      run(first, "receipts", "--out", latest).expectSuccess();
      expectFailure(run(first, "backup", folder.resolve("half")), "being restored");
    }
    try (var next = restoring("next", backup.resolve("mapping.json"))) {
      configure(next.http("n1"), "\"search.default_search_timeout\": \"7s\"");
      assertThat(
              run(next, "restore", backup, "--takedowns", latest, "--list-of-successor")
                  .expectSuccess())
          .contains("where the backup has 9s");
      assertThat(
              next.http("n2").get("/_cluster/settings?flat_settings=true").json().get("persistent"))
          .hasToString(
              "{\"search.default_allow_partial_results\":\"false\",\"search.default_search_timeout\":\"7s\"}");
      assertThat(next.http("n1").match("filing", "20s").ids()).containsExactly("kept");
    }
  }

  @Test
  void receiptsThatAreGivenToARestoringClusterStayTheOriginalOnes() throws IOException {
    String own =
        """
        {"_id":"before","time":"2020-02-03T04:05:06Z","reason":"Order 7","by":"clerk","erased":null}
        """;
    String notReceipts =
        """
        {"_id":"during","time":"2020-02-03T04:05:06Z","reason":"Order 8","by":"Judge"}
        absent
        """;
    Path file =
        Files.writeString(folder.resolve("own"), own + notReceipts + Files.readString(list));
    try (var next = restoring("next", backup.resolve("mapping.json"))) {
      assertThat(run(next, "takedown", "--file", file).expectSuccess()).contains("5 taken down");
      run(next, "restore", backup, "--takedowns", list).expectSuccess();

      assertThat(receipts(run(next, "receipts").expectSuccess()))
          .hasSize(5)
          .containsAll(receipts(own + Files.readString(list)))
          .filteredOn(receipt -> receipt.contains("Order 8"))
          .singleElement(STRING)
          .doesNotContain("2020-02-03", "Judge");
      assertThat(next.http("n1").match("filing", "20s").ids()).containsExactly("kept");
    }
  }

  @Test
  void receiptsThatAreRefusedLateInARestoreAreTakenDownAnew() throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("later"),
            Files.readString(list)
                + """
                {"_id":"during","time":"2020-02-03T04:05:06Z","reason":"Order 7","by":"clerk","erased":null}
                """);
    try (var next = restoring("next", backup.resolve("mapping.json"))) {
      // It refuses bundles with a 400, as a cluster does whose restore has just ended.
      try (var proxy =
          new CuttingProxy(
              ClusterFile.read(next.folder()).coordinators().getFirst(), "GET", "_restore")) {
        expectFailure(quillstone("takedown", "--file", file, "--url", proxy.url()), "3 failed");
        restoreUntil(next, "&bundle=");

        assertThat(quillstone("takedown", "--file", file, "--url", proxy.url()).expectSuccess())
            .contains("3 taken down");
      }
      run(next, "restore", backup, "--resume", "--takedowns", list).expectSuccess();
      assertThat(receipts(run(next, "receipts").expectSuccess()))
          .containsAll(receipts(Files.readString(list)));
      assertThat(next.http("n1").match("filing", "20s").ids())
          .containsExactlyInAnyOrder("kept", "before");
    }
  }

  /** Each without its time of erasure, which starts afresh. */
  private static List<String> receipts(String list) {
    return list.lines()
        .filter(line -> line.contains("\"_id\""))
        .map(line -> line.substring(0, line.lastIndexOf(",\"erased\"")))
        .toList();
  }

  @Test
  void aBackupThatNamesNoClusterRefusesTheListOfItsDrill() throws IOException {
    Path old = Files.createDirectory(folder.resolve("old"));
    try (var files = Files.list(backup)) {
      for (Path file : files.toList()) {
        Files.copy(file, old.resolve(file.getFileName()));
      }
    }
    EarlierManifest.rewrite(old, manifest -> manifest.put("format", 1).remove("origin"));
    Path ofDrill = folder.resolve("drill.ndjson");
    try (var drill = restoring("drill", backup.resolve("mapping.json"))) {
      run(drill, "restore", old, "--takedowns", list).expectSuccess();
      run(drill, "receipts", "--out", ofDrill).expectSuccess();
    }
    try (var next = restoring("next", backup.resolve("mapping.json"))) {
      expectFailure(run(next, "restore", old, "--takedowns", ofDrill), "If it was a drill");
      run(next, "restore", old, "--takedowns", ofDrill, "--list-of-successor").expectSuccess();
    }
  }

  @Test
  void aListThatWasCutShortIsNeitherExportedNorLeftOut() throws IOException, InterruptedException {
    try (var cluster = restoring("c", backup.resolve("mapping.json"))) {
      restoreUntil(cluster, "_restore?timeout=20s");
      expectFailure(run(cluster, "receipts"), "being restored");
      expectFailure(
          run(cluster, "restore", backup, "--resume", "--no-takedowns-since-backup"),
          "that list, or a later one");

      // As f9b1651 did, which wrote a backup's takedowns among its documents.
      Manifest manifest = new BackupFolder(backup).manifest();
      try (var client = new Client(ClusterFile.clientOptions(cluster.folder()))) {
        String target =
            "/archive/_restore?timeout=20s&part=0&bundle=0&backup=" + manifest.fingerprint();
        var bundles = new ArrayList<Bundle>();
        Backup.open(backup).read(0, (_, each) -> bundles.add(each));
        byte[] bundle = bundles.getFirst().encode();
        assertThat(client.send(Request.write("POST", target, bundle)).join().status())
            .isEqualTo(200);
      }
      String early = "/archive/_doc/early?timeout=20s&version_type=external&version=9";
      assertThat(cluster.http("n1").send("PUT", early, "{}").status()).isEqualTo(503);
      expectFailure(run(cluster, "receipts"), "being restored");

      run(cluster, "restore", backup, "--resume", "--takedowns", list).expectSuccess();
      assertThat(cluster.http("n1").match("filing", "20s").ids())
          .containsExactlyInAnyOrder("kept", "before", "during");
    }
  }

  @Test
  void aClusterThatWouldRankOtherwiseIsRefused() throws IOException {
    Path other = Files.writeString(folder.resolve("other.json"), MAPPING.replace("0.9", "1.2"));
    try (var cluster = restoring("c", other)) {
      expectFailure(run(cluster, "restore", backup, "--takedowns", list), "other settings");
    }
  }

  /** Cuts the restore short at the first such POST after it has bound the cluster. */
  private static void restoreUntil(RunningCluster cluster, String target) throws IOException {
    try (var proxy =
        new CuttingProxy(
            ClusterFile.read(cluster.folder()).coordinators().getFirst(), "PUT", target)) {
      expectFailure(
          quillstone("restore", backup, "--takedowns", list, "--url", proxy.url()), "cut short");
    }
  }

  private static void configure(Http api, String settings) {
    assertThat(
            api.send("PUT", "/_cluster/settings", "{\"persistent\": {" + settings + "}}").status())
        .isEqualTo(200);
  }

  private RunningCluster restoring(String name, Path mapping) {
    return new RunningCluster(
        folder.resolve(name), 3, 3, "--heap", "512m", "--restoring", "--mapping", mapping);
  }

  private static Program.Result run(RunningCluster cluster, Object... arguments) {
    return quillstone(
        Stream.concat(Stream.of(arguments), Stream.of("--dir", cluster.folder())).toArray());
  }

  private static void expectFailure(Program.Result result, String message) {
    assertThat(result.output()).contains(message);
    assertThat(result.exitCode()).isEqualTo(1);
  }
}
