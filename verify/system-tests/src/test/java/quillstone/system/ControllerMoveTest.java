package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.RunningCluster;

class ControllerMoveTest {
  @Test
  void controllersMoveAndAreFoundAfterAFullStopThoughNoSettingsNameTheNewAddresses(
      @TempDir Path folder) throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 3, "--heap", "512m")) {
      assertThat(cluster.http("n1").put("before", "words").status()).isEqualTo(201);
      for (String node : cluster.names()) {
        cluster.stop(node);
        cluster.set(
            node, "listen", cluster.setting(node, "listen").replace("127.0.0.1", "127.0.0.2"));
        cluster.launch(node);
        cluster.awaitGreen(node);
      }
      for (String node : cluster.names()) {
        await()
            .atMost(RunningCluster.PATIENCE)
            .until(
                () ->
                    cluster
                            .http(node)
                            .get("/_nodes")
                            .json()
                            .findValuesAsText("transport_address")
                            .stream()
                            .filter(at -> at.startsWith("127.0.0.2:"))
                            .count()
                        == 3);
      }

      quillstone("cluster", "down", "--dir", folder).expectSuccess();
      quillstone("cluster", "up", "--dir", folder).expectSuccess();

      assertThat(cluster.setting("n2", "controllers")).doesNotContain("127.0.0.2");
      assertThat(cluster.setting("n2", "listen")).contains("127.0.0.2");
      assertThat(cluster.http("n2").match("words", "20s").ids()).containsExactly("before");
    }
  }
}
