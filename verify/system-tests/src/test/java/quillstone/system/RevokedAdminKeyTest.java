package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.RunningCluster;

class RevokedAdminKeyTest {
  @Test
  void aLocalClusterIsStartedAndUsedWithAPersonsOwnKey(@TempDir Path folder) throws IOException {
    Path credentials = folder.resolve("credentials");
    try (var _ = new RunningCluster(folder, 3, 1, "--heap", "512m", "--secure")) {
      quillstone("credentials", "--out", credentials, "--key", "clerk=admin", "--revoke", "admin")
          .expectSuccess();
      quillstone("cluster", "down", "--dir", folder).expectSuccess();
      quillstone("cluster", "up", "--dir", folder).expectSuccess();
      assertThat(quillstone("status", "--dir", folder).output()).contains("--api-key-file");

      Path key = Files.move(credentials.resolve("keys/clerk.key"), folder.resolve("own.key"));
      assertThat(quillstone("cluster", "up", "--dir", folder).output()).contains("--api-key-file");
      quillstone("cluster", "up", "--dir", folder, "--api-key-file", key).expectSuccess();
      quillstone("status", "--dir", folder, "--api-key-file", key).expectSuccess();
    }
  }
}
