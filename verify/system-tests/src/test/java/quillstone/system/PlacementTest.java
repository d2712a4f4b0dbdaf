package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/** Repair, growth and drain on real processes, while a client writes and searches. */
class PlacementTest {
  @TempDir Path folder;

  @Test
  void aLostNodesReplicasAreRebuiltInItsRackAndCanAnswerAlone() throws IOException {
    try (var cluster = new RunningCluster(folder, 6, 100, "--repair-after-seconds", 10);
        var clerk = new Clerk(cluster.http("n1"))) {
      clerk.awaitRounds(200);

      cluster.kill("n6");
      awaitReplicas(cluster, "n3", 100);
      cluster.awaitGreen("n1");

      assertThat(cluster.replicasOf(99, "n1")).containsExactly("n3", "n4", "n5");
      clerk.awaitRounds(20);
      clerk.stopAndCheck(cluster.http("n1"));
      awaitNoMarks(cluster.http("n1"));
      List.of("n4", "n5").forEach(cluster::kill);
      clerk.stopAndCheck(cluster.http("n1"));
    }
  }

  @Test
  void aNewNodeTakesItsShareAndAnOldOneIsDrained() throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 100);
        var clerk = new Clerk(cluster.http("n2"))) {
      clerk.awaitRounds(200);
      assertThat(quillstone("drain", "--dir", folder, "--replicas-only", "n1").output())
          .contains("add a node first");
      assertThat(quillstone("drain", "--dir", folder, "n9").output()).contains("no node is named");

      quillstone("cluster", "add-node", "--dir", folder, "--rack", "r1").expectSuccess();
      awaitReplicas(cluster, "n4", 50);
      var refusal = quillstone("drain", "--dir", folder, "n1");
      assertThat(refusal.exitCode()).isNotZero();
      assertThat(refusal.output()).contains("n1 is a controller");
      assertThat(cluster.http("n2").get("/_cluster/health").text()).doesNotContain("draining");
      assertThat(quillstone("drain", "--dir", folder, "--replicas-only", "n1").expectSuccess())
          .contains("n1 holds no replicas", "must keep running");
      cluster.awaitGreen("n2");
      cluster.kill("n1");

      awaitReplicas(cluster, "n4", 100);
      awaitHealth(cluster, "yellow", "controller n1 is away", "\"unassigned_shards\":0");
      clerk.awaitRounds(20);
      clerk.stopAndCheck(cluster.http("n4"));

      cluster.kill("n3");
      awaitHealth(cluster, "red", "has no leader", "controller n3 is away");
    }
  }

  @Test
  void shardsThatLostTwoNodesTakeWritesAgainOnceTheThirdIsTrusted() throws IOException {
    try (var cluster = new RunningCluster(folder, 6, 100, "--repair-after-seconds", 10);
        var clerk = new Clerk(cluster.http("n1"))) {
      clerk.awaitRounds(200);
      clerk.stopAndCheck(cluster.http("n1"));
      awaitNoMarks(cluster.http("n1"));
      List.of("n4", "n5").forEach(cluster::kill);
      await()
          .atMost(PATIENCE)
          .until(() -> quillstone("status", "--dir", folder).output().contains("override trust"));

      assertThat(quillstone("override", "trust", "--dir", folder, "n6").expectSuccess())
          .contains("50-99");

      cluster.awaitGreen("n1");
      clerk.stopAndCheck(cluster.http("n1"));
      for (int i = 0; i < 20; i++) {
        assertThat(cluster.http("n1").put("later-" + i, "later").status()).isEqualTo(201);
      }
    }
  }

  private static void awaitReplicas(RunningCluster cluster, String node, int count) {
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                cluster
                    .http("n2")
                    .get("/_cat/nodes?format=json")
                    .json()
                    .valueStream()
                    .anyMatch(
                        row ->
                            row.get("name").asText().equals(node)
                                && row.get("started").asInt() == count));
  }

  /** A marked replica rightly refuses to answer alone. */
  private static void awaitNoMarks(Http node) {
    await().atMost(PATIENCE).until(() -> node.metric("quillstone_control_marks") == 0);
  }

  private static void awaitHealth(RunningCluster cluster, String colour, String... words) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () -> {
              var health = cluster.http("n4").get("/_cluster/health");
              assertThat(health.json().get("status").asText()).isEqualTo(colour);
              assertThat(health.text()).contains(words);
            });
  }
}
