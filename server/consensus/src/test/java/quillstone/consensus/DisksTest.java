package quillstone.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static quillstone.consensus.LiveCluster.CONTROLLERS;
import static quillstone.consensus.LiveCluster.COORDINATOR;
import static quillstone.consensus.LiveCluster.PATIENCE_NANOS;
import static quillstone.consensus.LiveCluster.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.ControlClient;
import quillstone.control.Operator;
import quillstone.control.client.MemoryFile;
import quillstone.control.log.Standing;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Requester;

/** Controllers that come back on intact, old, empty, damaged and foreign disks. */
class DisksTest {
  @TempDir Path root;
  private LiveCluster cluster;
  private NodeId first;
  private NodeId second;
  private NodeId third;

  @BeforeEach
  void start() {
    cluster = new LiveCluster(root.resolve("cluster")).startAll();
    first = cluster.leader();
    List<NodeId> followers = CONTROLLERS.stream().filter(id -> !id.equals(first)).toList();
    second = followers.get(0);
    third = followers.get(1);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void controllersThatStopCleanlyRejoinInTurnWhileTheThirdIsAway() throws IOException {
    cluster.stop(third);
    long revision = cluster.change();

    for (NodeId each : List.of(first, second)) {
      cluster.node(each).consensus.part();
      cluster.stop(each);
      if (each.equals(second)) {
        cluster.wipe(each);
      }
      cluster.start(each);
      cluster.awaitAdmitted(each);

      assertThat(cluster.revisionReadBy(COORDINATOR)).isGreaterThanOrEqualTo(revision);
      revision = cluster.change();
    }
  }

  @Test
  void aColdStartWithOneMachineGoneWaitsForItsReplacementAndKeepsEverything() throws IOException {
    cluster.stop(third);
    long revision = cluster.change();
    cluster.stopAll();

    List.of(second, third, COORDINATOR).forEach(cluster::start);
    eventually("a wait", () -> cluster.waits().toString().contains("hears from [" + first));
    cluster.wipe(first);
    cluster.start(first);
    cluster.awaitJoined(COORDINATOR);

    assertThat(cluster.revisionReadBy(COORDINATOR)).isGreaterThanOrEqualTo(revision);
    assertThat(cluster.change()).isGreaterThan(revision);
  }

  @Test
  void aWipedFollowerCatchesUpUnderTheSameLeader() throws IOException {
    long revision = cluster.change();
    cluster.stop(second);
    cluster.wipe(second);
    cluster.start(second);

    assertCarriesTheLog(second, revision);
  }

  @Test
  void aWipedControllerCannotElectOneThatLags() throws IOException {
    long revision = commitOnFirstAndSecondOnly();
    cluster.stop(second);
    cluster.wipe(second);
    cluster.start(second);

    assertWaitsFor("nodes remember");
    cluster.start(first);
    assertThat(cluster.revisionReadBy(third)).isGreaterThanOrEqualTo(revision);
  }

  @Test
  void norCanTwoEmptyOnesGoOnWithoutTheOnlyLog() throws IOException {
    cluster.stop(third);
    cluster.wipe(third);
    long revision = cluster.change();
    List.of(first, second).forEach(cluster::stop);
    cluster.wipe(second);
    List.of(second, third).forEach(cluster::start);

    assertThatThrownBy(cluster.front().read(SECONDS.toNanos(3))::join)
        .hasCauseInstanceOf(TimeoutException.class);
    cluster.start(first);
    assertThat(cluster.revisionReadBy(COORDINATOR)).isGreaterThanOrEqualTo(revision);
  }

  @Test
  void anOldDiskIsExposedByWhatANodeRemembers() throws IOException {
    Path old = backUp(second);
    long revision = commitOnFirstAndSecondOnly();
    cluster.stop(second);
    LiveCluster.copy(old, cluster.folder(second));
    cluster.start(second);

    assertWaitsFor("nodes remember");
    cluster.start(first);
    assertThat(cluster.revisionReadBy(third)).isGreaterThanOrEqualTo(revision);
  }

  @Test
  void anOldDiskThatNoNodeCanExposeWaitsForTheAbsentController() throws IOException {
    Path old = backUp(second);
    long revision = commitOnFirstAndSecondOnly();
    cluster.stop(COORDINATOR);
    cluster.wipe(COORDINATOR);
    cluster.stop(second);
    LiveCluster.copy(old, cluster.folder(second));
    List.of(second, COORDINATOR).forEach(cluster::start);

    assertWaitsFor("hears from [" + first);
    cluster.start(first);
    assertThat(cluster.revisionReadBy(third)).isGreaterThanOrEqualTo(revision);
  }

  @Test
  void twoWipedControllersRecoverFromTheThird() throws IOException {
    long revision = cluster.change();
    assertThat(cluster.revisionReadBy(third)).isEqualTo(revision);
    eventually("the third has it", () -> cluster.node(third).standing().bound() >= position());
    for (NodeId id : List.of(first, second)) {
      cluster.stop(id);
      cluster.wipe(id);
    }
    List.of(first, second).forEach(cluster::start);

    assertThat(cluster.change()).isGreaterThan(revision);
  }

  @Test
  void theOperatorCanAcceptALossAndNoViewIsUsedTwice() throws IOException {
    long lost = commitOnFirstAndSecondOnly();
    cluster.stop(second);
    cluster.wipe(second);
    cluster.start(second);
    assertWaitsFor("accept-loss");

    cluster.front().acceptLoss(Requester.INSIDE, PATIENCE_NANOS).join();

    for (NodeId id : List.of(COORDINATOR, third)) {
      eventually(id + " stops itself", () -> !cluster.node(id).failures.isEmpty());
      assertThat(cluster.node(id).failures.peek()).hasMessageContaining("start the node again");
    }
    for (NodeId id : List.of(COORDINATOR, third)) {
      cluster.stop(id);
      cluster.start(id);
    }
    cluster.awaitJoined(COORDINATOR);
    long revision = cluster.change();
    assertThat(revision).isGreaterThan(lost + 1);
    cluster.start(first);
    cluster.awaitJoined(first);
    assertThat(cluster.revisionReadBy(first)).isGreaterThanOrEqualTo(revision);
    cluster.awaitAdmitted(first);
  }

  /** A node stores how far the log has come only every two seconds. */
  @Test
  void aStoredCatalogExposesOldDisksThoughTheNodesRememberNothingLater() throws IOException {
    cluster.stopAll();
    var copied = new ArrayList<>(List.of(memoryOf(COORDINATOR)));
    CONTROLLERS.forEach(id -> copied.addAll(List.of(memoryOf(id), cluster.logFolder(id))));
    for (Path path : copied) {
      LiveCluster.copy(path, root.resolve("copy-" + copied.indexOf(path)));
    }
    cluster.startAll();
    new Operator(cluster.front()).configure(Map.of("a", "b"), List.of()).join();
    cluster.stopAll();
    for (Path path : copied) {
      LiveCluster.copy(root.resolve("copy-" + copied.indexOf(path)), path);
    }

    CONTROLLERS.forEach(cluster::start);
    cluster.start(COORDINATOR);

    await()
        .atMost(Duration.ofNanos(PATIENCE_NANOS))
        .untilAsserted(() -> assertThat(cluster.waits()).anyMatch(it -> it.contains("remember")));
  }

  private Path memoryOf(NodeId id) {
    return MemoryFile.in(cluster.folder(id).resolve("membership"));
  }

  @Test
  void aNodeThatIsCutOffDuringASecondLossFromOneCopyStopsOnceItHearsOfIt() throws IOException {
    loseTwiceUnknownToTheCoordinator(Duration.ofSeconds(20));

    cluster.heal();

    awaitTheCoordinatorsStop();
  }

  @Test
  void ifTheClockWentBackInBetweenTheStatusAsksForAThird() throws IOException {
    loseTwiceUnknownToTheCoordinator(Duration.ofHours(-1));

    cluster.heal();

    eventually(
        "the advice", () -> cluster.waits().stream().anyMatch(it -> it.contains("accept-loss")));
    eventually(
        "the loss is accepted",
        () -> cluster.front().acceptLoss(Requester.INSIDE, 0, List.of(), PATIENCE_NANOS).join());
    awaitTheCoordinatorsStop();
    for (NodeId id : List.of(first, second)) {
      eventually(id + " stops itself", () -> !cluster.node(id).failures.isEmpty());
      cluster.stop(id);
    }
    CONTROLLERS.forEach(cluster::start);
    cluster.start(COORDINATOR);
    cluster.awaitJoined(COORDINATOR);
    assertThat(cluster.change()).isPositive();
  }

  private void loseTwiceUnknownToTheCoordinator(Duration between) throws IOException {
    cluster.stopAll();
    for (NodeId id : List.of(first, second)) {
      LiveCluster.copy(cluster.folder(id), root.resolve("copy-of-" + id));
    }
    Instant noon = Instant.parse("2030-01-01T12:00:00Z");
    goOnFromCopies(noon);
    cluster.start(COORDINATOR);
    cluster.awaitJoined(COORDINATOR);
    for (int i = 0; i < 10; i++) {
      cluster.change();
    }
    cluster.isolate(COORDINATOR);
    List.of(first, second).forEach(cluster::stop);
    goOnFromCopies(noon.plus(between));
  }

  private void awaitTheCoordinatorsStop() {
    eventually("it stops itself", () -> !cluster.node(COORDINATOR).failures.isEmpty());
    assertThat(cluster.node(COORDINATOR).failures.peek())
        .hasMessageContaining("start the node again");
    cluster.stop(COORDINATOR);
  }

  private void goOnFromCopies(Instant now) throws IOException {
    for (NodeId id : List.of(first, second)) {
      LiveCluster.copy(root.resolve("copy-of-" + id), cluster.folder(id));
      cluster.start(id);
    }
    ControlClient client = cluster.node(first).client;
    eventually(
        "the loss is accepted",
        () ->
            client
                .acceptLoss(Requester.INSIDE, now.toEpochMilli(), List.of(), PATIENCE_NANOS)
                .join());
    List.of(first, second).forEach(cluster::awaitJoined);
  }

  @Test
  void aDamagedLogIsMadeGood() throws IOException {
    long revision = cluster.change();
    cluster.stop(second);
    damage(cluster.files(second, "log_").getFirst());
    cluster.start(second);

    assertCarriesTheLog(second, revision);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "term=0\nvotedFor="})
  void aTermThatNoControllerCouldStoreLosesNothing(String leftBehind) throws IOException {
    long revision = cluster.change();
    long term = cluster.node(first).standing().term();
    for (NodeId id : CONTROLLERS) {
      eventually(id + " has it", () -> cluster.node(id).standing().bound() >= position());
    }
    cluster.stopAll();
    for (NodeId id : CONTROLLERS) {
      Files.writeString(cluster.files(id, "raft-meta").getFirst(), leftBehind);
    }

    cluster.startAll();

    assertThat(cluster.change()).isGreaterThan(revision);
    assertThat(cluster.node(cluster.leader()).standing().term()).isGreaterThan(term);
  }

  @Test
  void aLogThatFailsWhileRunningIsOpenedAgainAndMadeGood() throws IOException {
    cluster.change();
    eventually("it has a log", () -> cluster.node(second).standing().bound() >= position());
    IOUtils.rm(cluster.files(second, "log_").getFirst().getParent());

    long revision = cluster.change();

    eventually(
        "it stops counting", () -> cluster.node(second).standing().rank() == Standing.Rank.UNSURE);
    assertCarriesTheLog(second, revision);
  }

  @Test
  void snapshotsBoundTheLogAndRebuildEmptyAndDamagedDisks() throws IOException {
    long revision = 0;
    while (position() < RatisSettings.ENTRIES_PER_SNAPSHOT + 10) {
      revision = cluster.change();
    }

    eventually("a snapshot", () -> !cluster.files(second, "snapshot").isEmpty());
    cluster.stop(second);
    damage(cluster.files(second, "snapshot").getFirst());
    cluster.start(second);
    cluster.awaitAdmitted(second);

    assertThat(cluster.logFolder(second).resolve("set-aside")).exists();
    assertThat(cluster.files(second, "log_0-")).as("entries that the snapshot covers").isEmpty();
    assertThat(cluster.files(second, "log_inprogress_0")).isEmpty();
    assertCarriesTheLog(second, revision);
  }

  @Test
  void aDiskFromAnotherClusterIsRefusedAndHarmsNobody() throws IOException {
    cluster.stop(second);
    try (var other = new LiveCluster(root.resolve("other")).startAll()) {
      for (int i = 0; i < 10; i++) {
        other.change();
      }
      eventually("a claim", () -> Files.exists(other.logFolder(second).resolve("claim")));
      other.stopAll();
      LiveCluster.copy(other.folder(second), cluster.folder(second));
    }
    long revision = cluster.change();
    cluster.start(second);

    assertThatThrownBy(() -> cluster.awaitJoined(second))
        .hasMessageContaining("belongs to cluster");
    assertThat(cluster.change()).isBetween(revision + 1, revision + 5);
  }

  /** Leaves the first stopped, and the third running without the last entry. */
  private long commitOnFirstAndSecondOnly() {
    // Two controllers can found the cluster, and an empty third would leave no log to go on from.
    eventually("the third has a log", () -> cluster.node(third).standing().bound() >= position());
    cluster.isolate(third);
    long revision = cluster.change();
    cluster.stop(first);
    cluster.drop((from, to) -> from.equals(second) || to.equals(second) || to.equals(third));
    return revision;
  }

  private void assertWaitsFor(String words) {
    cluster.heal();
    await(words)
        .pollInterval(Duration.ofMillis(5))
        .atMost(Duration.ofNanos(PATIENCE_NANOS))
        .untilAsserted(() -> assertThat(cluster.waits()).anyMatch(wait -> wait.contains(words)));
    assertThatThrownBy(cluster.node(third).client.read(SECONDS.toNanos(3))::join)
        .hasCauseInstanceOf(TimeoutException.class);
    assertThat(cluster.node(second).standing().rank()).isEqualTo(Standing.Rank.UNSURE);
    assertThat(cluster.node(third).standing().rank()).isEqualTo(Standing.Rank.FOLLOWER);
  }

  /** Once it counts, it must be able to make a majority with any one other. */
  private void assertCarriesTheLog(NodeId restarted, long revision) {
    cluster.awaitAdmitted(restarted);
    cluster.stop(first);
    assertThat(cluster.change()).isGreaterThan(revision);
  }

  private Path backUp(NodeId id) throws IOException {
    eventually("a claim", () -> Files.exists(cluster.logFolder(id).resolve("claim")));
    cluster.stop(id);
    Path backup = root.resolve("backup");
    LiveCluster.copy(cluster.folder(id), backup);
    cluster.start(id);
    cluster.awaitAdmitted(id);
    return backup;
  }

  private long position() {
    return cluster.front().state().position().index();
  }

  static void damage(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }
}
