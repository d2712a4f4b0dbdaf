package quillstone.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import quillstone.bench.cluster.LocalNodes;

class UsageTest {
  @Test
  void theServersTimeIsNotMeasuredOverAStepInWhichANodeExits()
      throws IOException, InterruptedException {
    Process mortal = new ProcessBuilder("cat").start();
    var nodes =
        new LocalNodes(List.of(node(ProcessHandle.current()), node(mortal.toHandle())), List.of());
    var before = new Usage(0, nodes.cpuSeconds() - 1, 0);
    assertThat(new Usage(0, nodes.cpuSeconds(), 0).minus(before).serverCpuSeconds()).isPositive();

    mortal.destroyForcibly().waitFor();

    assertThat(new Usage(0, nodes.cpuSeconds(), 0).minus(before).serverCpuSeconds()).isZero();
  }

  private static LocalNodes.Node node(ProcessHandle process) {
    URI http = URI.create("http://127.0.0.1:9400");
    return new LocalNodes.Node("n", "rack", http, Path.of(""), Optional.of(process));
  }
}
