package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.run;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.FreePorts;
import quillstone.system.harness.Program;

class DistributionTest {
  @Test
  void theDemoRunsFromTheUnpackedArchiveAndCanBeRunAgain(@TempDir Path scratch) {
    run(
            "tar",
            "-xzf",
            Program.HOME.resolve("clients/cli/target/quillstone-0.7.0.tar.gz"),
            "-C",
            scratch)
        .expectSuccess();
    Path launcher = scratch.resolve("quillstone-0.7.0/bin/quillstone");
    Path folder = scratch.resolve("a demo");
    int port = FreePorts.block();
    try {
      for (int round = 0; round < 2; round++) {
        String output =
            run("env", "-u", "QUILLSTONE_LIB", launcher, "demo", "--dir", folder, "--port", port)
                .expectSuccess();

        int takedown = output.indexOf("filing-7 is taken down");
        assertThat(output.substring(0, takedown))
            .contains("Deposition on the harbour dredging contract");
        assertThat(output.substring(takedown))
            .contains("23 loaded, 1 skipped as taken down", "news-2")
            .doesNotContain("Deposition");
      }
    } finally {
      Program.quillstone("cluster", "down", "--dir", folder);
    }
  }
}
