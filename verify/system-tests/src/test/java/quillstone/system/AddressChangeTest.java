package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;
import quillstone.transport.net.Address;

/** Nodes that keep their host names and change their IP addresses, as containers do. */
class AddressChangeTest {
  @TempDir Path folder;

  @Test
  void aNodeOnANewIpAddressCountsInQuorumsAtOnce() throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 6, "--heap", "512m")) {
      int port = Address.parse(cluster.setting("n3", "listen")).port();
      quillstone("cluster", "down", "--dir", folder).expectSuccess();
      for (String node : cluster.names()) {
        String controllers = cluster.setting(node, "controllers");
        cluster.set(node, "controllers", controllers.replace("n3=127.0.0.1", "n3=n3.test"));
      }
      cluster.set("n3", "advertise", "n3.test");
      upWithN3At("127.0.0.1");
      assertThat(cluster.http("n1").put("before", "words").status()).isEqualTo(201);

      cluster.stop("n3");
      cluster.set("n3", "listen", "127.0.0.2:" + port);
      upWithN3At("127.0.0.2");
      cluster.stop("n2");

      assertThat(cluster.http("n1").send("PUT", "/archive/_doc/after?timeout=8s", "{}").status())
          .isEqualTo(201);
    }
  }

  /** Starts the nodes that are stopped. They look names up in a file of the test's own. */
  private void upWithN3At(String ip) throws IOException {
    Path hosts = Files.writeString(folder.resolve("hosts"), ip + " n3.test\n127.0.0.1 localhost\n");
    Program.run(
            "env",
            "QUILLSTONE_JAVA_OPTS=-Djdk.net.hosts.file=" + hosts,
            Program.HOME.resolve("bin/quillstone"),
            "cluster",
            "up",
            "--dir",
            folder)
        .expectSuccess();
  }
}
