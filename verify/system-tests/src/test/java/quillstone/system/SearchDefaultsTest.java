package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/** The defaults that an operator sets for every coordinator's searches. */
class SearchDefaultsTest {
  private static final String SETTINGS = "/_cluster/settings";

  @Test
  void theyHoldAtEveryCoordinatorUntilTheyAreReset(@TempDir Path folder) throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 4)) {
      Http first = cluster.http("n1");
      Http other = cluster.http("n2");
      assertThat(set(first, "{'search.default_search_timeout':'soon'}").text()).contains("[soon]");
      assertThat(set(first, "{'search.colour':1}").text()).contains("no setting [search.colour]");
      assertThat(set(first, "{'search':{'default_allow_partial_results':false}}").status())
          .isEqualTo(200);
      for (String node : cluster.names()) {
        String slow = "{\"kind\":\"slow_shards\",\"share\":1,\"delay_ms\":500}";
        assertThat(cluster.http(node).post("/_faults", slow).status()).isEqualTo(200);
      }
      await()
          .atMost(RunningCluster.PATIENCE)
          .until(() -> other.post("/_search", "").status() == 503);
      assertThat(other.post("/_search?allow_partial_search_results=true", "").text())
          .contains("\"partial\":true");

      assertThat(set(first, "{'search.default_search_timeout':'30s'}").status()).isEqualTo(200);
      await()
          .atMost(RunningCluster.PATIENCE)
          .until(() -> other.post("/_count", "").status() == 200);

      for (String node : cluster.names()) {
        cluster.kill(node);
      }
      cluster.names().forEach(cluster::launch);
      await()
          .atMost(RunningCluster.PATIENCE)
          .ignoreExceptions()
          .until(() -> first.get(SETTINGS).status() == 200 && other.get(SETTINGS).status() == 200);
      assertThat(other.get(SETTINGS).json().at("/persistent/search").toString())
          .isEqualTo(
              "{\"default_allow_partial_results\":\"false\",\"default_search_timeout\":\"30s\"}");
      assertThat(set(first, "{'search.default_allow_partial_results':null}").status())
          .isEqualTo(200);
      assertThat(other.get(SETTINGS + "?flat_settings=true").json().get("persistent").toString())
          .isEqualTo("{\"search.default_search_timeout\":\"30s\"}");
    }
  }

  private static Http.Reply set(Http node, String settings) {
    return node.send("PUT", SETTINGS, ("{'persistent':" + settings + "}").replace('\'', '"'));
  }
}
