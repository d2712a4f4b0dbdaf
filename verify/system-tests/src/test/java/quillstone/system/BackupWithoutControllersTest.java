package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.RunningCluster;

class BackupWithoutControllersTest {
  @TempDir Path folder;

  @Test
  void aBackupNeedsNoMajorityOfTheControllers() throws IOException {
    try (var wide = new RunningCluster(folder.resolve("wide"), 5, 1)) {
      wide.http("n4")
          .send(
              "PUT",
              "/_cluster/settings",
              "{\"persistent\":{\"action.auto_create_index\":\"logs-*\"}}");
      assertThat(wide.http("n4").put("1", "matter").status()).isEqualTo(201);
      for (String controller : List.of("n1", "n2")) {
        quillstone("drain", "--dir", wide.folder(), controller, "--replicas-only").expectSuccess();
      }
      List.of("n1", "n2").forEach(wide::kill);

      Path backup = folder.resolve("leaderless");
      assertThat(quillstone("backup", "--url", wide.http("n4").url(), backup).expectSuccess())
          .contains("holds 1 documents");
      assertThat(backup.resolve("backup.json")).content().contains("logs-*");
    }
  }
}
