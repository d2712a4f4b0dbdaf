package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.RunningCluster;

/** A coordinator that holds no replica joins its cluster seconds before it takes requests. */
class StartingCoordinatorTest {
  @Test
  void itHasHadItsFirstAndLongestCollectionBeforeItTakesRequests(@TempDir Path folder)
      throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 3, "--heap", "512m")) {
      await()
          .atMost(Duration.ofSeconds(20))
          .until(() -> cluster.http("n1").get("/metrics").text().contains("cause=\"System.gc()\""));
    }
  }

  @Test
  void itTakesRequestsByTheTimeThatHealthIsGreen(@TempDir Path folder) throws IOException {
    try (var cluster = new RunningCluster(folder, 4, 4, "--heap", "512m")) {
      cluster.kill("n4");
      cluster.set("n4", "roles", "coordinator");

      cluster.launchWithLongWarmUp("n4");
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  cluster.http("n1").get("/_cluster/health").text().contains("n4: it is starting"));
      cluster.awaitGreen("n1");

      assertThat(cluster.http("n4").get("/archive").status()).isEqualTo(200);
    }
  }
}
