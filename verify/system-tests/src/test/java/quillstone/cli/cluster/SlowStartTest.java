package quillstone.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.system.harness.Program.HOME;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import quillstone.system.harness.FreePorts;

/** {@code cluster up} with nodes that take longer to start than it waits. */
class SlowStartTest {
  @Test
  void theNodesGoOnStarting(@TempDir Path folder) throws IOException {
    System.setProperty("quillstone.launcher", HOME.resolve("bin/quillstone").toString());
    System.setProperty("quillstone.lib", HOME.resolve("clients/cli/target/lib").toString());
    Path dir = folder.resolve("cluster");
    var up = new UpCommand();
    up.patience = Duration.ZERO;
    new CommandLine(up)
        .parseArgs("--dir=" + dir, "--shards=3", "--heap=300m", "--port=" + FreePorts.block());
    try {
      assertThatThrownBy(up::call).hasMessageContaining("is not ready");
      List<Long> first = processes(dir);

      quillstone("cluster", "up", "--dir", dir).expectSuccess();

      assertThat(processes(dir)).hasSize(3).isEqualTo(first);
    } finally {
      quillstone("cluster", "down", "--dir", dir);
    }
  }

  private static List<Long> processes(Path dir) throws IOException {
    try (var cluster = LocalCluster.open(dir)) {
      return cluster.nodes().stream()
          .flatMap(node -> node.running().stream())
          .map(ProcessHandle::pid)
          .toList();
    }
  }
}
