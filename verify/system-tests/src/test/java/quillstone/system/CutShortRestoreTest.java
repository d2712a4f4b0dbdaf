package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** The sample was made by {@code released/make-cut-short-restore.sh}. */
class CutShortRestoreTest {
  private static final String SAMPLE =
      "src/test/resources/released/b975c48-cut-short-restore.tar.xz";

  @Test
  void anotherBackupIsRefusedOrRestoredWhole(@TempDir Path sample) throws IOException {
    Program.run("tar", "-xf", SAMPLE, "-C", sample).expectSuccess();
    Path folder = ReleasedDataTest.relocate(sample.resolve("live"));
    try (var cluster = RunningCluster.reopen(folder)) {
      cluster.pause("n3");
      var unheard = cluster.http("n1").get("/archive/_restore");
      cluster.resume("n3");
      assertThat(unheard.text()).contains("does not answer on [n3]");

      var resumed =
          quillstone(
              "restore",
              "--dir",
              folder,
              sample.resolve("tuesday"),
              "--no-takedowns-since-backup",
              "--resume");

      assertThat(
              resumed.exitCode() == 0
                  && cluster
                      .http("n1")
                      .get("/archive/_doc/d1?timeout=20s")
                      .text()
                      .contains("monday"))
          .as("Tuesday's backup is said to be restored, and Monday's document is served")
          .isFalse();
      assertThat(resumed.output()).contains("another backup");
    }
  }
}
