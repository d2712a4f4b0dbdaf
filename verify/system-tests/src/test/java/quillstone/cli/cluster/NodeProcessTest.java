package quillstone.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
  @Test
  void aNodeRunsWhileItsLauncherTurnsIntoAnotherProgram(@TempDir Path folder) throws IOException {
    String whileWeLive = "kill -0 " + ProcessHandle.current().pid();
    Path launcher =
        Files.writeString(folder.resolve("launcher"), whileWeLive + " && exec sh \"$0\" \"$@\"\n");
    Process process =
        new ProcessBuilder("sh", launcher.toString(), folder.resolve("n1.properties").toString())
            .start();
    var node =
        new NodeProcess(
            folder, new ClusterFile.Entry("n1", "r1", process.pid(), List.of(), "", ""));
    try {
      assertThat(IntStream.range(0, 2_000).filter(_ -> node.running().isEmpty()).count()).isZero();
    } finally {
      process.destroyForcibly().onExit().join();
    }

    assertThat(node.running()).isEmpty();
  }
}
