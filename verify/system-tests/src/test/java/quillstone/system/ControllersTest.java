package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** Faults of the controllers n1 to n3, which also hold replicas, so that writes need marks. */
class ControllersTest {
  private RunningCluster cluster;
  private Clerk clerk;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new RunningCluster(folder, 6, 100);
    clerk = new Clerk(cluster.http("n4"));
    clerk.awaitRounds(100);
  }

  @AfterEach
  void stop() throws IOException {
    try {
      clerk.close();
    } finally {
      cluster.close();
    }
  }

  @Test
  void noFaultOfTheLeaderRefusesAWriteOrSpoilsAnAnswer() throws IOException {
    String paused = leader();
    cluster.pause(paused);
    awaitWorkWithout(paused);
    cluster.resume(paused);
    cluster.awaitGreen(paused);

    for (String fault :
        List.of(
            "{\"kind\": \"disk_stall\"}",
            "{\"kind\": \"cut\", \"peers\": [\"n1\", \"n2\", \"n3\", \"n4\", \"n5\", \"n6\"]}")) {
      String struck = leader();
      assertThat(cluster.http(struck).post("/_faults", fault).status()).isEqualTo(200);
      awaitWorkWithout(struck);
      cluster.http(struck).send("DELETE", "/_faults", "");
      cluster.awaitGreen(struck);
    }

    String wiped = leader();
    cluster.kill(wiped);
    awaitWorkWithout(wiped);
    IOUtils.rm(cluster.data(wiped));
    cluster.start(wiped);
    cluster.awaitGreen(wiped);
    clerk.stopAndCheck(cluster.http(wiped));
  }

  @Test
  void aColdStartWithTheLeadersMachineGoneNeedsAnOverride() {
    clerk.close();
    String gone = leader();
    cluster.names().forEach(cluster::kill);

    cluster.names().stream().filter(node -> !node.equals(gone)).forEach(cluster::launch);
    Stream.of("n1", "n2", "n3")
        .filter(node -> !node.equals(gone))
        .forEach(node -> awaitStatus(node + " cannot tell whether its disk is old"));
    awaitStatus("hears from [" + gone + "]");
    acceptLoss();

    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(() -> cluster.http("n4").get("/_cluster/health").text().contains("yellow"));
    clerk.stopAndCheck(cluster.http("n4"));
    assertThat(cluster.http("n4").put("later", "later").status()).isEqualTo(201);
  }

  @Test
  void anOldDiskThatNoNodeCanExposeWaitsForTheAbsentController(@TempDir Path copy)
      throws IOException {
    cluster.kill("n3");
    cluster.pause("n2");
    Path log = cluster.data("n2").resolve("raft");
    Program.run("cp", "-a", log, copy).expectSuccess();
    cluster.resume("n2");
    clerk.awaitRounds(50);
    clerk.close();
    cluster.names().stream().filter(node -> !node.equals("n3")).forEach(cluster::kill);
    IOUtils.rm(log);
    Program.run("cp", "-a", copy.resolve("raft"), log).expectSuccess();
    for (String node : cluster.names()) {
      IOUtils.rm(cluster.data(node).resolve("membership"));
    }

    List.of("n2", "n3", "n4", "n5", "n6").forEach(cluster::launch);

    awaitStatus("controller n2 cannot tell whether its disk is old");
    await()
        .during(Duration.ofSeconds(4))
        .atMost(PATIENCE)
        .until(() -> status().contains("hears from [n1]"));
    assertThat(status()).startsWith("red");
    assertThat(cluster.http("n4").get("/").status()).isEqualTo(503);
    cluster.start("n1");
    for (String node : cluster.names()) {
      awaitServing(node);
    }
    cluster.awaitGreen("n4");
    clerk.stopAndCheck(cluster.http("n4"));
  }

  @Test
  void aRestartWhileAnotherIsAwayWaitsAndOneOverrideEndsThat() {
    clerk.close();
    List.of("n1", "n2").forEach(cluster::kill);
    cluster.launch("n2");
    awaitStatus("n2 cannot tell whether its disk is old");
    awaitStatus("override accept-loss");

    quillstone("override", "accept-loss", "--dir", cluster.folder()).expectSuccess();

    List<String> joined = List.of("n3", "n4", "n5", "n6");
    joined.forEach(this::awaitExit);
    joined.forEach(cluster::launch);
    await().atMost(PATIENCE).until(() -> status().startsWith("yellow"));
    awaitServing("n4");
    clerk.stopAndCheck(cluster.http("n4"));
    assertThat(cluster.http("n4").put("later", "later").status()).isEqualTo(201);
  }

  @Test
  void anEmptyControllerWaitsVisiblyUntilTheOperatorAcceptsTheLoss() throws IOException {
    clerk.close();
    cluster.names().forEach(cluster::kill);
    IOUtils.rm(cluster.data("n2").resolve("raft"));
    List.of("n2", "n3", "n4", "n5", "n6").forEach(cluster::launch);
    awaitStatus("has an empty disk");
    awaitStatus("override accept-loss");
    assertThat(cluster.http("n4").get("/").status()).isEqualTo(503);

    acceptLoss();

    cluster.start("n1");
    cluster.awaitGreen("n1");
    clerk.stopAndCheck(cluster.http("n1"));
    assertThat(cluster.http("n1").put("later", "later").status()).isEqualTo(201);
  }

  @Test
  void noOverrideGoesByOneControllerThatIsCutOff() {
    clerk.close();
    Http front = cluster.http("n4");
    String leader = leader();
    cut(leader, "n5", "n6");
    awaitStatus("hears n5, so it is up");

    assertThat(status()).doesNotContain("override");
    assertThat(front.post("/_cluster/override/trust/n4", "").status()).isEqualTo(400);

    cluster.http(leader).send("DELETE", "/_faults", "");
    String follower = leader.equals("n1") ? "n2" : "n1";
    cluster.kill(follower);
    Stream.of("n1", "n2", "n3")
        .filter(node -> !node.equals(follower))
        .forEach(node -> cut(node, follower));
    cluster.launch(follower);
    awaitStatus("reaches no majority of the controllers");

    assertThat(status()).doesNotContain("accept-loss");
    for (String asked : List.of("n4", follower)) {
      var answer = cluster.http(asked).post("/_cluster/override/accept-loss", "").json();
      assertThat(answer.required("accepted").asBoolean()).isFalse();
    }
    cluster.names().forEach(node -> cluster.http(node).send("DELETE", "/_faults", ""));
    cluster.awaitGreen("n4");
    clerk.stopAndCheck(front);
  }

  private void cut(String node, String... peers) {
    var fault = Map.of("kind", "cut", "direction", "both", "peers", peers);
    assertThat(
            cluster.http(node).post("/_faults", Http.JSON.valueToTree(fault).toString()).status())
        .isEqualTo(200);
  }

  private void awaitServing(String node) {
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(() -> cluster.http(node).get("/").status() == 200);
  }

  private void awaitExit(String node) {
    await()
        .atMost(PATIENCE)
        .until(
            () -> ProcessHandle.of(cluster.pid(node)).flatMap(p -> p.info().command()).isEmpty());
  }

  private String status() {
    return quillstone("status", "--dir", cluster.folder()).output();
  }

  private void awaitStatus(String words) {
    await().atMost(PATIENCE).until(() -> status().contains(words));
  }

  /** Repeats the override, since a controller that is still starting does not hear it. */
  private void acceptLoss() {
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              quillstone("override", "accept-loss", "--dir", cluster.folder()).expectSuccess();
              return cluster.http("n4").get("/").status() == 200;
            });
  }

  private void awaitWorkWithout(String former) {
    await().atMost(PATIENCE).until(() -> !leader().equals(former));
    clerk.awaitRounds(50);
  }

  private String leader() {
    return await()
        .atMost(PATIENCE)
        .until(
            () ->
                cluster
                    .http("n4")
                    .get("/_cat/nodes?format=json")
                    .json()
                    .valueStream()
                    .filter(row -> row.get("cluster_manager").asText().equals("*"))
                    .map(row -> row.get("name").asText())
                    .findFirst()
                    .orElse(null),
            Objects::nonNull);
  }
}
