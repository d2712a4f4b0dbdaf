package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.DoubleAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

class ColdRelayTest {
  private static final String ASKED = "quillstone_search_shards_asked_total";

  @Test
  void aRelayWithNoDataTakesNoSearchUntilItIsWarm(@TempDir Path folder) throws IOException {
    try (var cluster = new RunningCluster(folder, 4, 6, "--heap", "384m")) {
      Http coordinator = cluster.http("n1");
      Http relay = cluster.http("n4");
      cluster.stop("n4");
      cluster.set("n4", "roles", "relay");
      cluster.launch("n4");

      var askedWhileCold = new DoubleAdder();
      await()
          .atMost(PATIENCE)
          .pollInterval(Duration.ofMillis(20))
          .ignoreExceptions()
          .until(
              () -> {
                coordinator.match("seal", "1s");
                double asked = relay.metric(ASKED);
                boolean ready = relay.get("/").status() == 200;
                askedWhileCold.add(ready ? 0 : asked);
                return ready && asked > 0;
              });

      assertThat(askedWhileCold.sum()).isZero();
    }
  }

  @Test
  void healthNamesARelayThatIsWarmingUp(@TempDir Path folder) throws IOException {
    try (var cluster = new RunningCluster(folder, 4, 6, "--heap", "384m")) {
      cluster.stop("n4");
      cluster.set("n4", "roles", "relay");

      cluster.launchWithLongWarmUp("n4");

      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  cluster.http("n1").get("/_cluster/health").text().contains("n4: it is starting"));
      cluster.awaitGreen("n1");
      assertThat(cluster.http("n4").get("/").status()).isEqualTo(200);
    }
  }
}
