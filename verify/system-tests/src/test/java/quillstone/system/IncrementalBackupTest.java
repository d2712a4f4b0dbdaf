package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** Backups that are made in parts, resumed and incremental, through the commands. */
class IncrementalBackupTest {
  @TempDir Path folder;

  @Test
  void aResumedBackupAndItsIncrementRestoreInParts() throws IOException {
    Path full = folder.resolve("full");
    Path next = folder.resolve("next");
    List<String> ids = IntStream.range(0, 5_000).mapToObj(i -> "d" + i).toList();
    try (var cluster = new RunningCluster(folder.resolve("from"), 3, 4)) {
      String dir = "--dir=" + cluster.folder();
      Path documents =
          Files.write(
              folder.resolve("documents.ndjson"),
              ids.stream().map("{\"id\":\"%s\",\"body\":\"opinion\"}"::formatted).toList());
      quillstone("load", dir, documents).expectSuccess();

      quillstone("backup", dir, full, "--part=1/2").expectSuccess();
      assertThat(quillstone("verify-backup", full).output()).contains("no complete backup");
      assertThat(quillstone("backup", dir, full).output()).contains("not empty", "--resume");
      assertThat(quillstone("backup", dir, full, "--part=1/2").output())
          .contains("not empty", "--resume");
      Path kept = copy(full, folder.resolve("kept"));
      var written = Files.getLastModifiedTime(bundlesIn(full, 0));
      Files.write(bundlesIn(full, 2), new byte[7]);
      assertThat(quillstone("backup", dir, full, "--resume").expectSuccess())
          .contains("5,000 documents");
      assertThat(Files.getLastModifiedTime(bundlesIn(full, 0))).isEqualTo(written);

      assertThat(cluster.http("n1").put("d1", "amended").status()).isEqualTo(200);
      assertThat(
              cluster
                  .http("n1")
                  .send("PUT", "/archive/_doc/new?routing=a", "{\"body\":\"amended\"}")
                  .status())
          .isEqualTo(201);
      quillstone("takedown", dir, "d2").expectSuccess();
      assertThat(quillstone("backup", dir, next, "--base", full).expectSuccess())
          .contains("5,000 documents, 0 deletions and 1 takedowns", "\n3 copied");

      // The machine has kept its working folder, and now has the other share.
      quillstone("backup", dir, kept, "--part=2/2").expectSuccess();
      assertThat(quillstone("backup", dir, kept, "--resume").expectSuccess())
          .contains("2 of these shards were read", "1 takedowns");
    }
    assertThat(quillstone("verify-backup", next).expectSuccess()).contains("It is sound");

    try (var cluster = new RunningCluster(folder.resolve("to"), 3, 2, "--restoring")) {
      for (String part : List.of("--part=2/2", "--part=1/2")) {
        assertThat(cluster.http("n1").put("late", "opinion").status()).isEqualTo(503);
        quillstone("restore", "--dir", cluster.folder(), next, "--no-takedowns-since-backup", part)
            .expectSuccess();
      }
      assertThat(cluster.http("n1").match("amended", "20s").ids())
          .containsExactlyInAnyOrder("d1", "new");
      assertThat(cluster.http("n1").send("PUT", "/archive/_doc/new?routing=b", "{}").status())
          .isEqualTo(409);
      assertThat(cluster.http("n1").put("d2", "again").status()).isEqualTo(410);
      Path again = folder.resolve("again");
      assertThat(quillstone("backup", "--dir", cluster.folder(), again, "--base", next).output())
          .contains("another cluster");
      assertThat(quillstone("backup", "--dir", cluster.folder(), again).expectSuccess())
          .contains("5,000 documents, 0 deletions and 1 takedowns");
    }

    Files.delete(full.resolve("shard-00003.zst"));
    Program.Result lacking = quillstone("verify-backup", next);
    assertThat(lacking.exitCode()).isEqualTo(1);
    assertThat(lacking.output()).contains("shard-00003.zst is missing");
    Path mapping = folder.resolve("mapping.json");
    assertThat(quillstone("verify-backup", next, "--save-mapping", mapping).exitCode()).isOne();
    assertThat(mapping).content().contains("body");
  }

  private static Path bundlesIn(Path backup, int shard) throws IOException {
    try (var files = Files.newDirectoryStream(backup, "shard-0000" + shard + "*.zst")) {
      return files.iterator().next();
    }
  }

  private static Path copy(Path from, Path to) throws IOException {
    Files.createDirectory(to);
    try (var files = Files.newDirectoryStream(from)) {
      for (Path file : files) {
        Files.copy(file, to.resolve(file.getFileName()));
      }
    }
    return to;
  }
}
