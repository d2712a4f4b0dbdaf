package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.RunningCluster;

/** Nodes that start with the founders in their settings, when those are no controllers any more. */
class ChangedControllersTest {
  @TempDir Path folder;

  @Test
  void theyTakeKeysAndAReplacedControllerWhileTheyWait() throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 1, "--heap", "256m", "--secure")) {
      for (String rack : List.of("a", "b", "c")) {
        quillstone("cluster", "add-node", "--spare", "--rack", rack, "--dir", folder)
            .expectSuccess();
      }
      String said =
          await()
              .atMost(RunningCluster.PATIENCE)
              .until(
                  () -> quillstone("controllers", "set", "n4", "n5", "n6", "--dir", folder),
                  result -> result.exitCode() == 0)
              .output();
      String setting =
          said.substring(said.indexOf("controllers=")).lines().findFirst().orElseThrow();
      for (String node : List.of("n4", "n5")) {
        // The file comes with the first step of the change, and has the new set from then on.
        await().until(() -> Files.exists(cluster.data(node).resolve("membership/controllers")));
      }
      cluster.names().forEach(cluster::kill);

      List.of("n4", "n5").forEach(cluster::launch);
      awaitStatus(cluster, "does not vote until it hears from [n6]");

      Files.move(cluster.data("n6"), folder.resolve("lost"));
      cluster.set("n6", "controllers", setting.substring("controllers=".length()));
      cluster.launch("n6");
      awaitStatus(cluster, "have no majority");
    }
  }

  private void awaitStatus(RunningCluster cluster, String words) throws IOException {
    Object[] command = {
      "status",
      "--url",
      "https://" + cluster.setting("n4", "http"),
      "--ca",
      folder.resolve("credentials/ca.pem"),
      "--api-key-file",
      folder.resolve("credentials/keys/admin.key")
    };
    await()
        .atMost(RunningCluster.PATIENCE)
        .untilAsserted(() -> assertThat(quillstone(command).output()).contains(words));
  }
}
