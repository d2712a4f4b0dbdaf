package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** The commands for planned work, as an operator gives them. */
class PlannedChangesTest {
  @TempDir Path folder;

  @Test
  void holdsLeavesAndAChangeOfEveryController() throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 3, "--heap", "384m")) {
      assertThat(cluster.http("n1").put("before", "words").status()).isEqualTo(201);
      holdAndAskLeave(cluster);
      replaceTheControllers(cluster);
    }
  }

  private void holdAndAskLeave(RunningCluster cluster) {
    assertThat(run("hold", "n2", "--for", "12h").expectSuccess()).contains("node", "n2", "until");
    assertThat(run("status").output()).contains("n2 is held until");
    assertThat(run("hold", "n2", "--cancel").expectSuccess()).contains("Nothing is held");
    assertThat(cluster.http("n1").send("PUT", "/_cluster/hold/rack/nowhere", "").text())
        .contains("no rack is named");
    assertThat(cluster.http("n1").send("PUT", "/_cluster/hold/moves?for=31d", "").status())
        .isEqualTo(400);
    assertThat(
            cluster
                .http("n1")
                .send(
                    "PUT",
                    "/_cluster/settings",
                    "{\"persistent\":{\"placement.shards_per_move\":0}}")
                .status())
        .isEqualTo(400);
    assertThat(run("drain", "--replicas-only", "n2", "n3").output()).contains("add a node first");

    run("may-stop", "n1").expectSuccess();
    assertThat(run("may-stop", "n2", "--wait-seconds", "0").output()).contains("n1", "has leave");
    cluster.stop("n1");
    cluster.start("n1");
    run("may-stop", "n2").expectSuccess();
    run("may-stop", "n2", "--cancel").expectSuccess();
  }

  private void replaceTheControllers(RunningCluster cluster) throws IOException {
    for (String rack : List.of("a", "b", "c")) {
      run("cluster", "add-node", "--spare", "--rack", rack).expectSuccess();
    }
    await()
        .atMost(RunningCluster.PATIENCE)
        .until(
            () -> cluster.http("n1").get("/_cluster/controllers").json().path("nodes").size() == 6);
    assertThat(run("controllers", "set", "n4", "n5").output()).contains("three or five");
    String setting =
        run("controllers", "set", "n4", "n5", "n6")
            .expectSuccess()
            .lines()
            .filter(line -> line.startsWith("controllers="))
            .findAny()
            .orElseThrow();
    assertThat(run("controllers", "list").expectSuccess())
        .containsPattern("n1 .* retired")
        .containsPattern("n6 .* voter");

    // n3 knows only the new controllers, n4 only the founders, and neither has its disk.
    cluster.awaitGreen("n1");
    cluster.set("n3", "controllers", setting.substring("controllers=".length()));
    cluster.set("n3", "roles", "data,coordinator");
    for (String node : List.of("n3", "n4")) {
      cluster.stop(node);
      IOUtils.rm(cluster.data(node));
      cluster.launch(node);
      cluster.awaitGreen(node);
    }

    run("cluster", "down").expectSuccess();
    run("cluster", "up").expectSuccess();
    assertThat(cluster.setting("n5", "controllers")).doesNotContain("n4");
    assertThat(cluster.http("n2").match("words", "20s").ids()).containsExactly("before");
    cluster.awaitGreen("n2");
    cluster.kill("n1");
    assertThat(cluster.http("n2").takedown("before").status()).isEqualTo(200);
  }

  private Program.Result run(String... words) {
    return quillstone(Stream.concat(Stream.of(words), Stream.of("--dir", folder)).toArray());
  }
}
