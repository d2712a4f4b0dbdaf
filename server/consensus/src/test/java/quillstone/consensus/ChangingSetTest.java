package quillstone.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static quillstone.consensus.LiveCluster.CONTROLLERS;
import static quillstone.consensus.LiveCluster.COORDINATOR;
import static quillstone.consensus.LiveCluster.SPARES;
import static quillstone.consensus.LiveCluster.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.ControllerChoice;
import quillstone.control.Operator;
import quillstone.control.log.Standing;
import quillstone.control.state.ControllerSet;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Requester;

/**
 * The set of controllers changes on real Ratis, while commands and reads stream in. Every node
 * keeps the founders in its settings. For a long run, give {@code -Dseeds=N}: each has five
 * changes.
 */
class ChangingSetTest {
  private static final int CHANGES = 5;
  private static final List<NodeId> ALL =
      Stream.concat(CONTROLLERS.stream(), SPARES.stream()).toList();

  @TempDir Path root;

  private LiveCluster cluster;

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 1));
  }

  @BeforeEach
  void start() {
    cluster = new LiveCluster(root.resolve("cluster")).startAll();
    SPARES.forEach(cluster::start);
    SPARES.forEach(cluster::awaitJoined);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void newControllersGoOnAloneFromAColdStartAndTwoEmptyDisks() throws IOException {
    change(SPARES);
    LiveCluster.Node leader = cluster.node(cluster.leader());
    assertThat(
            LongStream.rangeClosed(0, leader.standing().bound())
                .filter(
                    index ->
                        CompletableFuture.supplyAsync(
                                () -> leader.consensus.entryAt(index) == null, leader.loop)
                            .join())
                .count())
        .as("the steps, which no read of the marks may pass over")
        .isGreaterThanOrEqualTo(6);
    long revision = cluster.change();
    cluster.stopAll();
    cluster.wipe(SPARES.get(0));
    cluster.wipe(SPARES.get(1));

    SPARES.forEach(cluster::start);
    cluster.start(COORDINATOR);
    cluster.awaitJoined(COORDINATOR);

    assertThat(cluster.change()).isGreaterThan(revision);
  }

  /** Its log ends in the middle of the step that dropped it, and no node asks it for its status. */
  @ParameterizedTest(name = "restarted: {0}")
  @ValueSource(booleans = {true, false})
  void aLossGoesOnFromTheLogOfARetiredController(boolean restarted) throws IOException {
    NodeId retired = cluster.followers().getFirst();
    List<NodeId> voters =
        Stream.concat(LiveCluster.allBut(retired).stream(), Stream.of(SPARES.getFirst())).toList();
    change(voters);
    long lost = cluster.change();
    SPARES.subList(1, 3).forEach(cluster::stop);
    for (NodeId voter : voters) {
      cluster.stop(voter);
      IOUtils.rm(cluster.logFolder(voter));
    }
    if (restarted) {
      cluster.stop(retired);
      cluster.start(retired);
    }
    voters.forEach(cluster::start);

    eventually(
        "the loss is accepted",
        () ->
            cluster
                .front()
                .acceptLoss(Requester.INSIDE, LiveCluster.PATIENCE_NANOS)
                .exceptionally(_ -> false)
                .join());

    for (NodeId id : List.of(COORDINATOR, retired)) {
      if (id.equals(COORDINATOR) || !restarted) {
        eventually(id + " stops itself", () -> !cluster.node(id).failures.isEmpty());
        cluster.stop(id);
        cluster.start(id);
      }
    }
    cluster.awaitJoined(COORDINATOR);
    assertThat(cluster.change()).isGreaterThan(lost);
    awaitSettled(voters);
  }

  @Test
  void aNewcomerLearnsTheVotersFromASnapshotAndKeepsThem() {
    List<NodeId> first = List.of(CONTROLLERS.get(0), SPARES.get(0), SPARES.get(1));
    change(first);
    for (int entries = 0; entries < RatisSettings.ENTRIES_PER_SNAPSHOT + 100; entries++) {
      cluster.change();
    }
    change(SPARES);
    long revision = cluster.change();
    cluster.stopAll();

    SPARES.forEach(cluster::start);
    cluster.start(COORDINATOR);
    cluster.awaitJoined(COORDINATOR);

    assertThat(cluster.change()).isGreaterThan(revision);
  }

  @Test
  void aSpareTakesTheSeatOfALostControllerWhichNeverCountsAgain() throws IOException {
    NodeId lost = cluster.leader();
    new Operator(cluster.front())
        .configure(Map.of("placement.replace_controller_after_seconds", "2"), List.of())
        .join();
    cluster.stop(lost);
    eventually("a spare votes", () -> set() != null && set().isSettled());
    assertThat(set().voters()).hasSize(3).doesNotContain(lost);
    new Operator(cluster.front())
        .configure(Map.of("placement.replace_controller_after_seconds", "600"), List.of())
        .join();

    cluster.start(lost);
    cluster.awaitJoined(lost);
    List<NodeId> silenced = set().voters().subList(0, 2);
    cluster.drop((from, to) -> silenced.contains(from) || silenced.contains(to));

    assertThat(cluster.node(lost).standing()).isEqualTo(Standing.UNSURE);
    assertThatThrownBy(() -> cluster.front().read(SECONDS.toNanos(1)).join())
        .hasCauseInstanceOf(TimeoutException.class);
    assertThatThrownBy(() -> cluster.change(SECONDS.toNanos(1)).join())
        .hasCauseInstanceOf(TimeoutException.class);
  }

  @Test
  void byDefaultASpareVotesWithin90SecondsOfALoss() {
    NodeId lost = cluster.leader();
    cluster.stop(lost);

    await()
        .atLeast(Duration.ofSeconds(50))
        .atMost(Duration.ofSeconds(90))
        .until(() -> set() != null && set().isSettled());

    assertThat(set().voters()).hasSize(3).doesNotContain(lost);
  }

  @Test
  void aNewcomerThatTakesNoEntriesCostsTheLeaderNothing() {
    NodeId leader = cluster.pinLeader();
    long term = cluster.node(leader).standing().term();
    NodeId stuck = SPARES.getFirst();
    cluster.dropAppendsTo(stuck::equals);
    List<NodeId> wanted = List.of(leader, LiveCluster.allBut(leader).getFirst(), stuck);
    choose(wanted);

    await()
        .during(Duration.ofSeconds(25))
        .atMost(Duration.ofSeconds(60))
        .failFast(() -> cluster.node(leader).standing().rank() == Standing.Rank.UNSURE)
        .until(() -> cluster.node(leader).standing().term() == term);

    cluster.dropAppendsTo(_ -> false);
    awaitSettled(wanted);
  }

  /** In the middle of each change one node is cut off, restarted, rolled back or wiped. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noReadAndNoCommandEverGoesBack(long seed) throws Exception {
    var random = new Random(seed);
    var load = new RevisionLoad(cluster);
    try (load) {
      for (int i = 0; i < CHANGES; i++) {
        var shuffled = new ArrayList<>(ALL);
        Collections.shuffle(shuffled, random);
        List<NodeId> wanted = shuffled.subList(0, random.nextBoolean() ? 3 : 5);
        choose(wanted);
        Thread.sleep(random.nextInt(1000));
        NodeId victim =
            random.nextBoolean() ? cluster.leader() : ALL.get(random.nextInt(ALL.size()));
        int kind = random.nextInt(6);
        System.out.printf("Seed %d: to %s, with fault %d at %s%n", seed, wanted, kind, victim);
        cluster.strike(victim, kind, root);
        Thread.sleep(random.nextInt(1000));
        cluster.heal();
        cluster.node(victim).faults.clear();
        awaitSettled(wanted);
        cluster.change();
      }
    }
    load.verify();
  }

  private void change(List<NodeId> wanted) {
    choose(wanted);
    awaitSettled(wanted);
  }

  /** It is refused until the leader has heard each of them. */
  private void choose(List<NodeId> wanted) {
    eventually(
        "the choice is on record",
        () ->
            new ControllerChoice(cluster.front(), Requester.INSIDE)
                .choose(wanted)
                .handle((_, failure) -> failure == null)
                .join());
  }

  private void awaitSettled(List<NodeId> wanted) {
    try {
      eventually(
          "the voters are " + wanted,
          () -> set().voters().equals(wanted.stream().sorted().toList()));
    } catch (ConditionTimeoutException stuck) {
      throw new AssertionError(
          "stuck at "
              + set()
              + ":\n"
              + ALL.stream().map(this::describe).collect(Collectors.joining("\n")),
          stuck);
    }
    wanted.forEach(cluster::awaitAdmitted);
  }

  private String describe(NodeId id) {
    LiveCluster.Node node = cluster.node(id);
    return CompletableFuture.supplyAsync(
            () ->
                "%s: %s, led by %s among %s, %s"
                    .formatted(
                        id,
                        node.consensus.standing(),
                        node.consensus.leader(),
                        node.consensus.voters(),
                        node.consensus.waits()),
            node.loop)
        .join();
  }

  private ControllerSet set() {
    return cluster.front().state().controllers();
  }
}
