package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.FreePorts;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** A node says that it is ready only while it can serve, and stops at once where it never could. */
class StartupTest {
  @TempDir Path folder;

  @Test
  void theLoadBalancersCheckFailsOnACutOffNodeButNotForWantOfControllers() throws Exception {
    try (var cluster = new RunningCluster(folder, 6, 16, "--heap", "512m")) {
      assertThat(folder.resolve("n1.log")).content().doesNotContain("index [warm]");

      Http cut = cluster.http("n1");
      String peers = "[\"n2\",\"n3\",\"n4\",\"n5\",\"n6\"]";
      String fault = "{\"kind\":\"cut\",\"ms\":600000,\"peers\":" + peers + "}";
      assertThat(cut.post("/_faults", fault).status()).isEqualTo(200);
      await().atMost(PATIENCE).until(() -> cut.get("/").status() == 503);
      assertThat(cut.get("/").text()).contains("cut off from the cluster");

      cluster.pause("n2");
      cluster.pause("n3");
      Thread.sleep(1_000); // Outlasts any answer from when the controllers were there.
      await().atMost(PATIENCE).until(() -> cluster.http("n4").get("/").status() == 200);

      assertThat(cut.send("DELETE", "/_faults", "").status()).isEqualTo(200);
      await().atMost(PATIENCE).until(() -> cut.get("/").status() == 200);
    }
  }

  @Test
  void aTempFolderThatCannotHoldNativeCodeStopsTheNode() throws IOException {
    Path notAFolder = Files.createFile(folder.resolve("tmp"));
    assertThat(failureOf("-Djava.io.tmpdir=" + notAFolder, "512m", "127.0.0.1"))
        .contains("zstd cannot be loaded", "noexec", notAFolder.toString());
  }

  @Test
  void aNodeForSeveralMachinesStopsWithoutEpoll() {
    assertThat(failureOf("-Dio.netty.transport.noNative=true", "512m", "192.0.2.1"))
        .contains("epoll cannot be used");
  }

  @Test
  void aHeapBeyondTheMemoryStopsTheNodeBeforeAnyIsMappedIn() {
    // Were it mapped in, half of the real memory would starve other tests.
    assertThat(failureOf("-XX:MaxRAM=1g -XX:+PrintCommandLineFlags", "2000g", "127.0.0.1"))
        .contains("QUILLSTONE_HEAP", "-XX:-AlwaysPreTouch");
  }

  private String failureOf(String javaOptions, String heap, String listenHost) {
    int port = FreePorts.block();
    Program.Result result =
        Program.run(
            "timeout",
            PATIENCE.toSeconds(),
            "env",
            "QUILLSTONE_JAVA_OPTS=" + javaOptions,
            "QUILLSTONE_HEAP=" + heap,
            Program.HOME.resolve("bin/quillstone"),
            "node",
            "--name=n1",
            "--rack=r1",
            "--data=" + folder.resolve("n1"),
            "--http=127.0.0.1:" + port,
            "--listen=" + listenHost + ":" + (port + 1),
            "--insecure",
            "--controllers=a=127.0.0.1:%d,b=127.0.0.1:%d,c=127.0.0.1:%d"
                .formatted(port + 2, port + 3, port + 4));
    assertThat(result.exitCode()).as(result.output()).isEqualTo(1);
    return result.output();
  }
}
