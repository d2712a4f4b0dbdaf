package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.document.Key;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/** Six processes: n1 to n3 hold the controllers and shards 0 to 499, and n4 to n6 hold the rest. */
class FaultsTest {
  private static final int SHARDS = 1000;
  private static final List<String> LOW = ids(0, 500);
  private static final List<String> HIGH = ids(500, 1000);

  private RunningCluster cluster;
  private Http api;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new RunningCluster(folder, 6, SHARDS);
    api = cluster.http("n1");
    assertThat(cluster.replicasOf(0, "n1")).containsExactly("n1", "n2", "n3");
    assertThat(cluster.replicasOf(999, "n1")).containsExactly("n4", "n5", "n6");
    LOW.forEach(id -> assertThat(api.put(id, "filing original").status()).isEqualTo(201));
    HIGH.forEach(id -> assertThat(api.put(id, "filing original").status()).isEqualTo(201));
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void healthNamesANodeWhoseDiskIsStalled() {
    Http stalled = cluster.http("n6");
    assertThat(stalled.post("/_faults", "{\"kind\": \"disk_stall\", \"ms\": 600000}").status())
        .isEqualTo(200);

    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () ->
                assertThat(api.get("/_cluster/health").text())
                    .contains("\"yellow\"", "The disk of n6"));

    assertThat(stalled.send("DELETE", "/_faults", "").status()).isEqualTo(200);
    assertThat(api.get("/_cluster/health?wait_for_status=green").status()).isEqualTo(200);
  }

  @Test
  void aReplicaThirtySecondsBehindServesNothingTakenDownOrSuperseded() {
    Http laggard = cluster.http("n6");
    assertThat(laggard.post("/_faults", "{\"kind\": \"lag\", \"ms\": 600000}").status())
        .isEqualTo(200);
    HIGH.subList(0, 10).forEach(id -> assertThat(api.takedown(id).status()).isEqualTo(200));
    List<String> amended = HIGH.subList(10, HIGH.size());
    amended.forEach(id -> assertThat(api.put(id, "filing amended").status()).isEqualTo(200));

    long start = System.nanoTime();
    while (System.nanoTime() - start < Duration.ofSeconds(30).toNanos()) {
      assertComplete(laggard.match("original", "10s"), LOW);
      assertComplete(api.match("amended", "10s"), amended);
    }

    cluster.pause("n4");
    cluster.pause("n5");
    double declinedBefore = laggard.metric("quillstone_proofs_declined_total");
    for (Http coordinator : List.of(api, laggard)) {
      Http.Reply reply = coordinator.match("original", "2s");
      assertThat(reply.partial()).isTrue();
      assertThat(reply.ids()).containsExactlyInAnyOrderElementsOf(LOW);
    }
    assertThat(laggard.metric("quillstone_proofs_declined_total"))
        .as("the stale replica was asked")
        .isGreaterThan(declinedBefore);

    cluster.resume("n4");
    cluster.resume("n5");
    assertThat(laggard.send("DELETE", "/_faults", "").status()).isEqualTo(200);
    await()
        .atMost(PATIENCE)
        .until(() -> laggard.metric("quillstone_replica_fetched_changes_total") >= HIGH.size());
    cluster.pause("n4");
    cluster.pause("n5");
    assertComplete(api.match("original", "10s"), LOW);
    assertComplete(api.match("amended", "10s"), amended);
  }

  @Test
  void anyOneStoppedNodeLeavesAnswersCompleteAndInTime() {
    for (String stopped : cluster.names()) {
      Http coordinator = cluster.http(stopped.equals("n4") ? "n1" : "n4");
      // Warms the path first: the test is of a stopped node, not of a cold one.
      await().atMost(PATIENCE).until(() -> !coordinator.match("filing", "250ms").partial());
      cluster.pause(stopped);
      for (int i = 0; i < 30; i++) {
        Http.Reply reply = coordinator.match("filing", "250ms");
        assertThat(reply.partial())
            .as("with %s stopped: %s", stopped, reply.json().get("coverage"))
            .isFalse();
        assertThat(reply.ids()).hasSize(LOW.size() + HIGH.size());
        assertThat(reply.json().get("took").asInt()).isLessThanOrEqualTo(250);
      }
      assertThat(coordinator.put(LOW.getFirst(), "filing").status()).isEqualTo(200);
      assertThat(coordinator.put(HIGH.getFirst(), "filing").status()).isEqualTo(200);
      cluster.resume(stopped);
      cluster.awaitGreen(stopped);
    }
  }

  @Test
  void aShardWithNoMajorityRefusesWritesWhileTheRestAnswer() {
    cluster.kill("n4");
    cluster.kill("n5");

    assertThat(
            api.send("PUT", "/archive/_doc/" + HIGH.getFirst(), "{\"body\": \"refused\"}").status())
        .isEqualTo(503);
    assertThat(api.put(LOW.getFirst(), "filing accepted").status()).isEqualTo(200);
    assertThat(api.match("accepted refused", "10s").ids()).containsExactly(LOW.getFirst());

    cluster.kill("n6");
    Http.Reply reply = api.match("filing", "2s");
    assertThat(reply.ids()).containsExactlyInAnyOrderElementsOf(LOW);
    assertThat(reply.json().get("coverage").toString())
        .isEqualTo("{\"partial\":true,\"covered\":\"0-499\",\"missing\":\"500-999\"}");

    List.of("n4", "n5", "n6").forEach(cluster::launch);
    cluster.awaitGreen("n1");
    assertComplete(api.match("accepted refused", "10s"), List.of(LOW.getFirst()));
  }

  @Test
  void aKilledNodeCatchesUpAndThenAnswersAlone() {
    cluster.kill("n6");
    assertThat(api.takedown(HIGH.getFirst()).status()).isEqualTo(200);
    assertThat(api.put(HIGH.getLast(), "filing amended").status()).isEqualTo(200);

    cluster.start("n6");
    cluster.awaitGreen("n1");
    cluster.kill("n4");
    cluster.kill("n5");

    assertComplete(api.match("amended", "10s"), List.of(HIGH.getLast()));
    assertThat(api.match("original", "10s").ids())
        .hasSize(LOW.size() + HIGH.size() - 2)
        .doesNotContain(HIGH.getFirst(), HIGH.getLast());
  }

  @Test
  void killingEveryNodeLosesNothing() {
    assertThat(api.takedown(HIGH.getFirst()).status()).isEqualTo(200);
    cluster.names().forEach(cluster::kill);

    quillstone("cluster", "up", "--dir", cluster.folder()).expectSuccess();

    assertThat(api.match("original", "10s").ids())
        .hasSize(LOW.size() + HIGH.size() - 1)
        .doesNotContain(HIGH.getFirst());
    assertThat(api.put(HIGH.getFirst(), "revived").status()).isEqualTo(410);
  }

  private static void assertComplete(Http.Reply reply, List<String> ids) {
    assertThat(reply.partial()).as(reply.text()).isFalse();
    assertThat(reply.ids()).containsExactlyInAnyOrderElementsOf(ids);
  }

  /** Twenty ids that belong to these shards. */
  private static List<String> ids(int fromShard, int toShard) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> Key.of("filing-" + i, SHARDS))
        .filter(key -> key.shard() >= fromShard && key.shard() < toShard)
        .map(Key::id)
        .limit(20)
        .toList();
  }
}
