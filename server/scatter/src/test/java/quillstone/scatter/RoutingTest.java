package quillstone.scatter;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.ShardRequest;
import quillstone.testkit.search.MemorySearcher;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.Fabric;

/** Who is asked, how often, and what happens when they do not answer. */
class RoutingTest {
  private static final Search ALL = Search.top(new Query.MatchAll(), 20, Fetch.NOTHING);

  private final SearchCluster cluster = new SearchCluster(1, 6, 100);
  private final List<NodeId> replicas = cluster.replicasOf(0);
  private final ShardSet theirShards = cluster.copysetOf(0).shards();
  private final List<NodeId> asked = new ArrayList<>();

  RoutingTest() {
    cluster.write(cluster.corpus.add(100));
    cluster.world.fabric().watch(e -> asked.addAll(hasErrands(e) ? List.of(e.to()) : List.of()));
  }

  @Test
  void aLoneQueryWaitsForNoBatchAndReachesOneNodeOfEachCopyset() {
    cluster.world.fabric().setLatency(Delay.fixed(100 * MICROS));

    cluster.assertExact(ALL, cluster.search(ALL));

    assertThat(cluster.world.nanos()).as("there, the search, and back").isEqualTo(400 * MICROS);
    assertThat(asked).hasSize(2);
  }

  @Test
  void queriesThatArriveTogetherShareTheirMessages() {
    var answers = IntStream.range(0, 50).mapToObj(_ -> cluster.start(ALL)).toList();

    answers.forEach(answer -> cluster.assertExact(ALL, cluster.world.await(answer)));
    assertThat(asked).hasSize(2);
  }

  @Test
  void aCoordinatorAsksItsOwnReplicaUnlessThatIsBehindOrSlow() {
    NodeId own = replicas.getFirst();
    cluster.coordinateOn(own);

    searchExactly(30);
    assertThat(asked).filteredOn(replicas::contains).hasSize(30).containsOnly(own);

    asked.clear();
    cluster.unproven.put(own, theirShards);
    searchExactly(30);
    assertThat(asked).filteredOn(own::equals).hasSize(1);

    cluster.world.runFor(5 * SECONDS);
    asked.clear();
    cluster.unproven.clear();
    cluster.searchers.get(own).setLatency(Delay.fixed(SECONDS));
    searchExactly(30);
    assertThat(asked).filteredOn(own::equals).hasSize(1);
  }

  @Test
  void evidenceIsGatheredOnlyAfterItsQueriesHaveArrived() {
    Evidence marks = new Evidence.ByMarks(1, List.of(), List.of());
    List<Evidence> shown = watchEvidence();
    var gatherings = new ArrayList<CompletableFuture<Evidence>>();
    cluster.evidence =
        () -> {
          gatherings.add(new CompletableFuture<>());
          return gatherings.getLast();
        };
    var first = cluster.start(ALL);
    cluster.world.runFor(5 * MILLIS);
    var second = cluster.start(ALL);
    cluster.world.runFor(5 * MILLIS);

    gatherings.getFirst().complete(marks);
    cluster.assertExact(ALL, cluster.world.await(first));
    assertThat(shown).isNotEmpty().containsOnly(marks);
    shown.clear();

    cluster.assertExact(ALL, cluster.world.await(second));
    assertThat(shown).isNotEmpty().doesNotContain(marks);
  }

  @Test
  void aNodeWithLeaveToStopIsAskedOnlyAsALastResortUntilItsNextStart() {
    NodeId leaving = replicas.getFirst();
    cluster.leaving.add(leaving);
    searchExactly(20);
    asked.clear();
    cluster.world.runFor(2 * SECONDS);
    searchExactly(20);
    assertThat(asked).doesNotContain(leaving);

    replicas.subList(1, 3).forEach(other -> cluster.unproven.put(other, theirShards));
    searchExactly(1);

    cluster.unproven.clear();
    cluster.leaving.clear();
    cluster.world.runFor(11 * SECONDS);
    asked.clear();
    searchExactly(20);
    assertThat(asked).contains(leaving);
  }

  @Test
  void markedReplicasAreNotAsked() {
    List<Mark> marks = List.of(markAgainst(0), markAgainst(1));
    cluster.evidence =
        () -> CompletableFuture.completedFuture(new Evidence.ByMarks(1, List.of(), marks));

    searchExactly(20);

    assertThat(asked).contains(replicas.get(2)).doesNotContain(replicas.get(0), replicas.get(1));
  }

  @Test
  void declinedShardsMoveAtOnceAndCostNoHedge() {
    cluster.unproven.put(replicas.get(0), theirShards);
    cluster.unproven.put(replicas.get(1), theirShards);

    searchExactly(20);

    assertThat(cluster.count("shard.unproven")).isPositive();
    assertThat(cluster.count("shards.asked", "reason", "hedge")).isZero();
    assertThat(cluster.world.nanos()).isLessThan(40 * MILLIS);
  }

  @Test
  void aShardThatNoReplicaCanProveIsExactlyWhatIsMissing() {
    replicas.forEach(node -> cluster.unproven.put(node, ShardSet.of(3)));

    Answer.Found found = cluster.search(ALL);

    assertThat(found.coverage().missing()).isEqualTo(ShardSet.of(3));
    assertThat(found.ranked().hits()).hasSize(20).noneMatch(hit -> hit.shard() == 3);
  }

  @Test
  void aSilentNodeGetsNoWorkUntilItAnswersAgain() {
    cluster.world.machine(replicas.get(0)).pause();
    searchExactly(30);
    cluster.world.runFor(100 * MILLIS);
    asked.clear();

    searchExactly(30);
    assertThat(asked).doesNotContain(replicas.get(0));

    cluster.world.machine(replicas.get(0)).resume();
    cluster.world.runFor(SECONDS);
    searchExactly(30);
    assertThat(asked).contains(replicas.get(0));
  }

  @Test
  void aQueryOutwaitsAShortPauseOfAllReplicasButNotALongOne() {
    replicas.forEach(node -> cluster.world.machine(node).pauseFor(180 * MILLIS));
    searchExactly(1);

    replicas.forEach(node -> cluster.world.machine(node).pause());
    assertThat(cluster.search(ALL).coverage().missing()).isEqualTo(theirShards);
    cluster.world.runFor(2 * SECONDS);
    var answer = cluster.start(ALL);
    cluster.world.runFor(10 * MILLIS);
    assertThat(answer).as("nothing is worth waiting for").isDone();
  }

  @Test
  void aSurvivorThatStallsIsNotAskedForItsWorkASecondTime() {
    replicas.subList(1, 3).forEach(node -> cluster.world.machine(node).pause());
    cluster.world.runFor(100 * MILLIS);
    cluster.world.machine(replicas.getFirst()).pauseFor(100 * MILLIS);
    cluster.searchers.get(replicas.getFirst()).setLatency(Delay.fixed(10 * MILLIS));

    searchExactly(1);

    assertThat(asked).filteredOn(replicas::contains).hasSize(1);
  }

  @Test
  void noPathToALeafIsLeftUnusedForLong() {
    cluster.world.runFor(60 * SECONDS);
    var reached = new ArrayList<NodeId>();
    var coordinator = new NodeId("c0");
    cluster
        .world
        .fabric()
        .watch(e -> reached.addAll(e.from().equals(coordinator) ? List.of(e.to()) : List.of()));

    cluster.world.runFor(15 * SECONDS);

    assertThat(reached).containsAll(cluster.searchers.keySet()).hasSizeLessThanOrEqualTo(12);
  }

  @Test
  void errandsLostOnTheWayToLiveNodesAreSentAgain() {
    Fabric.Rule loss = cluster.world.fabric().drop(RoutingTest::hasErrands);
    var answer = cluster.start(ALL);
    cluster.world.runFor(MILLIS);
    loss.lift();

    cluster.assertExact(ALL, cluster.world.await(answer));
    assertThat(loss.count()).isEqualTo(2);
  }

  @Test
  void aQueryThatIsSlowEverywhereIsNotHedged() {
    cluster.searchers.values().forEach(s -> s.setLatency(Delay.fixed(200 * MILLIS)));

    searchExactly(1);

    assertThat(asked).hasSize(2);
  }

  @ParameterizedTest(name = "{0} nodes, relays: {1}")
  @CsvSource({"3, false", "3, true", "6, false", "6, true"})
  void aCostlyQueryIsNotHedgedThoughOtherReplicasAreIdle(int nodes, boolean relayed) {
    var costly = new SearchCluster(1, nodes, 120, relayed);
    costly.write(costly.corpus.add(30));
    costly.searchers.values().forEach(s -> s.setRanking(200 * MILLIS, 0.9));

    costly.assertExact(ALL, costly.search(ALL));

    assertThat(costly.count("shard.searches")).isEqualTo(120);
  }

  @ParameterizedTest(name = "{0} nodes, relays: {1}")
  @CsvSource({"3, false", "3, true", "6, false", "6, true"})
  void aLoneCostlyQueryIsNoOverload(int nodes, boolean relayed) {
    var costly = new SearchCluster(1, nodes, 120, relayed);
    costly.write(costly.corpus.add(30));
    costly.searchers.values().forEach(s -> s.setRanking(SECONDS, 0.9));

    for (int i = 0; i < 3; i++) {
      assertThat(costly.search(ALL).coverage().partial()).isTrue();
      assertThat(costly.gate().isOverloaded()).isFalse();
    }
  }

  @Test
  void aNodeWhoseRankingsWaitForItsDiskIsHedgedThoughItWouldPassATrial() {
    var three = new SearchCluster(1, 3, 48);
    three.write(three.corpus.add(30));
    NodeId own = three.replicasOf(0).getFirst();
    three.coordinateOn(own);
    three.searchers.get(own).setRanking(SECONDS, 0.1);

    three.assertExact(ALL, three.search(ALL));
  }

  @Test
  void soAreTwoSuchNodes() {
    var three = new SearchCluster(1, 3, 48);
    three.write(three.corpus.add(30));
    List<NodeId> slow = three.replicasOf(0).subList(0, 2);
    three.coordinateOn(slow.getFirst());
    slow.forEach(node -> three.searchers.get(node).setRanking(3 * SECONDS, 0.1));

    int partial = 0;
    for (int i = 0; i < 30; i++) {
      partial += three.search(ALL).coverage().partial() ? 1 : 0;
      three.world.runFor(600 * MILLIS);
    }

    assertThat(partial).as("partial answers").isZero();
  }

  @ParameterizedTest(name = "{0} nodes, relays: {1}, {2} ms")
  @CsvSource({
    "3, false, 200, 120",
    "3, true, 5000, 120",
    "6, false, 60, 60",
    "6, false, 200, 120",
    "6, true, 5000, 120",
    "30, false, 200, 24",
    "30, false, 5000, 24"
  })
  void aQueryThatIsSlowEverywhereRepeatsTwoLeavesAtMostAndIsNeverTripled(
      int nodes, boolean relayed, long millis, long mostRepeated) {
    var costly = new SearchCluster(1, nodes, 120, relayed);
    costly.write(costly.corpus.add(30));
    costly.searchers.values().forEach(s -> s.setLatency(Delay.fixed(millis * MILLIS)));

    costly.assertExact(ALL, costly.world.await(costly.start(ALL, (millis + 50) * MILLIS)));

    assertThat(costly.count("shard.searches")).isBetween(120L, 120 + mostRepeated);
  }

  @Test
  void aStuckNodeIsHedgedEvenIfItHoldsMostOfTheShards() {
    var uneven = new SearchCluster(1, 4, 6);
    uneven.write(uneven.corpus.add(30));
    for (MemorySearcher stuck : uneven.searchers.values()) {
      stuck.setLatency(Delay.fixed(SECONDS));
      for (int i = 0; i < 10; i++) {
        uneven.assertExact(ALL, uneven.search(ALL));
        uneven.world.runFor(SECONDS);
      }
      stuck.setLatency(Delay.fixed(MILLIS));
    }
  }

  @Test
  void aNodeThatIsSlowAtEverySearchCostsNoAnswer() {
    var three = new SearchCluster(1, 3, 48);
    three.write(three.corpus.add(30));
    three.searchers.get(three.replicasOf(0).getFirst()).setLatency(Delay.fixed(SECONDS));

    for (int i = 0; i < 2_000; i++) {
      three.assertExact(ALL, three.search(ALL));
      three.world.runFor(i < 1_000 ? 20 * MILLIS : 0);
    }

    assertThat(three.count("hedges.refused")).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.15, 0.9, 1})
  void aCoordinatorGivesUpItsOwnSlowReplicaAtALowRateAndReturnsToIt(double share) {
    NodeId own = replicas.getFirst();
    cluster.coordinateOn(own);
    Delay quick = Delay.fixed(200 * MICROS);
    cluster.searchers.get(own).setLatency(quick.withTail(share, Delay.fixed(3 * SECONDS)));
    for (int i = 0; i < 600; i++) {
      searchExactly(1);
      cluster.world.runFor(600 * MILLIS);
    }
    assertThat(cluster.count("hedges.refused")).isZero();

    cluster.searchers.get(own).setLatency(quick);
    searchExactly(400);
    asked.clear();
    searchExactly(30);
    assertThat(asked).filteredOn(replicas::contains).containsOnly(own);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theOneSoundReplicaIsFoundAfterOneQuery(int sound) {
    SearchCluster three = threeWithOneSound(sound);
    var _ = three.search(ALL);

    for (int i = 0; i < 300; i++) {
      three.world.runFor(600 * MILLIS);
      three.assertExact(ALL, three.search(ALL));
    }
  }

  @Test
  void theOneSoundReplicaIsFoundByTheFirstQuery() {
    for (int sound = 0; sound < 3; sound++) {
      SearchCluster three = threeWithOneSound(sound);
      three.assertExact(ALL, three.search(ALL));
    }
  }

  @ParameterizedTest(name = "after a stall of all three: {0}")
  @ValueSource(booleans = {false, true})
  void aFaultThatMovesFromNodeToNodeCostsNoAnswer(boolean stalls) {
    var three = new SearchCluster(1, 3, 48);
    three.write(three.corpus.add(30));
    List<NodeId> nodes = three.replicasOf(0);
    three.coordinateOn(nodes.getFirst());

    for (int turn = 0; turn < 30; turn++) {
      three.searchers.values().forEach(each -> each.setLatency(Delay.fixed(3 * SECONDS)));
      for (int i = 0; stalls && turn % 6 == 0 && i < 2; i++) {
        var _ = three.search(ALL);
        three.world.runFor(SECONDS);
      }
      three.searchers.values().forEach(each -> each.setLatency(Delay.fixed(MILLIS)));
      three.searchers.get(nodes.get(turn % 3)).setLatency(Delay.fixed(3 * SECONDS));
      for (int i = 0; i < 60; i++) {
        three.assertExact(ALL, three.search(ALL));
        three.world.runFor(600 * MILLIS);
      }
    }
  }

  @Test
  void aCellWhoseRelaysAreAllStoppedIsAskedDirectly() {
    var relayed = new SearchCluster(1, 12, 40, true);
    relayed.write(relayed.corpus.add(100));
    relayed.assertExact(ALL, relayed.search(ALL));
    assertThat(relayed.count("shards.asked", "by", "relay")).isEqualTo(40);

    int toRelays = Level.RELAY.requests().id();
    Fabric.Rule silence = relayed.world.fabric().drop(e -> e.protocol().id() == toRelays);
    relayed.assertExact(ALL, relayed.search(ALL));

    assertThat(silence.count()).isPositive();
    assertThat(relayed.count("shards.asked", "by", "relay")).isEqualTo(40);
  }

  @Test
  void aRelayThatKeepsStallingIsSeldomAskedUntilItIsWell() {
    var relayed = new SearchCluster(1, 12, 40, true);
    relayed.write(relayed.corpus.add(10));
    var asked = new ArrayList<NodeId>();
    relayed
        .world
        .fabric()
        .watch(
            sent -> {
              if (sent.protocol().id() == Level.RELAY.requests().id()
                  && sent.message() instanceof ShardRequest request
                  && !request.batches().isEmpty()) {
                asked.add(sent.to());
              }
            });
    relayed.assertExact(ALL, relayed.search(ALL));
    NodeId starved = asked.getFirst();
    ToDoubleFunction<Runnable> shareOfCalls =
        eachFifthOfASecond -> {
          asked.clear();
          for (int i = 0; i < 1_000; i++) {
            if (i % 20 == 0) {
              eachFifthOfASecond.run();
            }
            var _ = relayed.start(ALL);
            relayed.world.runFor(10 * MILLIS);
          }
          return (double) Collections.frequency(asked, starved) / asked.size();
        };
    Runnable stall = () -> relayed.world.machine(starved).pauseFor(80 * MILLIS);

    assertThat(shareOfCalls.applyAsDouble(stall)).as("of a fair quarter").isLessThan(0.1);
    relayed.world.runFor(60 * SECONDS);
    assertThat(shareOfCalls.applyAsDouble(() -> {})).isGreaterThan(0.2);
  }

  @Test
  void aRelayIsUsedOnceItHasJoinedThoughNoShardHasMoved() {
    cluster.assertExact(ALL, cluster.search(ALL));
    ShardMap old = cluster.map;

    cluster.map = Maps.of(6, 3, 1, 100, 1, Maps.dataRoles(true));
    cluster.world.runFor(SECONDS);

    assertThat(cluster.map.revision()).isEqualTo(old.revision());
    cluster.assertExact(ALL, cluster.search(ALL));
    assertThat(cluster.count("shards.asked", "by", "relay")).isEqualTo(100);
  }

  @Test
  void hedgesStayWithinTheirBudget() {
    replicas.forEach(node -> cluster.searchers.get(node).setLatency(Delay.fixed(100 * MILLIS)));

    searchExactly(300);

    long needed = cluster.count("shards.asked", "reason", "first");
    long saved = 20 * 100;
    assertThat(cluster.count("shards.asked", "reason", "hedge"))
        .isBetween(saved, saved + needed / 20);
  }

  @Test
  void everyTimeoutIsKept() {
    cluster.searchers.values().forEach(s -> s.setLatency(Delay.fixed(SECONDS)));
    cluster.evidence = CompletableFuture::new;
    Search scored = Search.top(cluster.queries.plain(), 20, Fetch.SOURCE);

    for (long timeout = 0; timeout < 300 * MILLIS; timeout += timeout / 3 + 300 * MICROS) {
      var found = (Answer.Found) cluster.world.await(cluster.start(scored, timeout));
      assertThat(found.coverage().covered().isEmpty()).isTrue();
    }
  }

  @Test
  void aCoordinatorThatKeepsStallingAnswersEarlierUntilItHasStopped() {
    replicas.forEach(node -> cluster.searchers.get(node).setLatency(Delay.fixed(SECONDS)));
    for (int i = 0; i < 3; i++) {
      var answer = cluster.start(ALL, 400 * MILLIS);
      cluster.world.runFor(100 * MILLIS);
      cluster.coordinatorMachine().pauseFor(50 * MILLIS);
      var _ = cluster.world.await(answer);
    }

    for (long at = 180 * MILLIS; at < SearchCluster.DEADLINE_NANOS; at += 10 * MILLIS) {
      var answer = cluster.start(ALL);
      cluster.world.runFor(at);
      cluster.coordinatorMachine().pauseFor(45 * MILLIS);
      var found = (Answer.Found) cluster.world.await(answer);
      assertThat(found.coverage().missing()).isEqualTo(theirShards);
      cluster.world.runFor(100 * MILLIS);
    }

    cluster.world.runFor(11 * SECONDS);
    replicas.forEach(node -> cluster.searchers.get(node).setLatency(Delay.fixed(240 * MILLIS)));
    searchExactly(1);
  }

  @Test
  void aStallShortensNoSearchWhileHardlyAnyRunsToItsCutoff() {
    var stalled = cluster.start(ALL);
    cluster.world.runFor(10 * MICROS);
    cluster.coordinatorMachine().pauseFor(50 * MILLIS);
    cluster.assertExact(ALL, cluster.world.await(stalled));
    searchExactly(20);

    replicas.forEach(node -> cluster.searchers.get(node).setLatency(Delay.fixed(240 * MILLIS)));
    searchExactly(1);
  }

  @Test
  void aShortTimeoutIsKeptWhileATickWaitsForEarlierEvidence() {
    var wide = new SearchCluster(1, 120, 40);
    wide.evidence = CompletableFuture::new;
    var _ = wide.start(ALL);
    wide.world.runFor(100 * MICROS);

    var found = (Answer.Found) wide.world.await(wide.start(ALL, 2 * MILLIS));

    assertThat(found.coverage().covered().isEmpty()).isTrue();
  }

  @Test
  void aHurriedQueryCostsItsBatchNoMarks() {
    var marks = new CompletableFuture<Evidence>();
    cluster.evidence = () -> marks;
    var _ = cluster.start(ALL, MILLIS);
    var patient = cluster.start(ALL);
    cluster.world.runFor(12 * MILLIS);
    assertThat(patient).isNotDone();

    List<Evidence> shown = watchEvidence();
    marks.complete(new Evidence.ByMarks(1, List.of(), List.of()));

    cluster.assertExact(ALL, cluster.world.await(patient));
    assertThat(shown).isNotEmpty().hasOnlyElementsOfType(Evidence.ByMarks.class);
  }

  /** Gathers the evidence of all batches that are sent from now on. */
  private List<Evidence> watchEvidence() {
    var shown = new ArrayList<Evidence>();
    cluster
        .world
        .fabric()
        .watch(
            sent -> {
              if (sent.message() instanceof ShardRequest request) {
                request.batches().forEach(batch -> shown.add(batch.evidence()));
              }
            });
    return shown;
  }

  @Test
  void aQueryWithTimeOutwaitsReplicasThatAllDecline() {
    replicas.forEach(node -> cluster.unproven.put(node, ShardSet.of(3)));
    var answer = cluster.start(ALL, 10 * SECONDS);
    cluster.world.runFor(SECONDS);

    cluster.unproven.clear();

    cluster.assertExact(ALL, cluster.world.await(answer));
  }

  /** The other two are slow, and one of those coordinates. */
  private static SearchCluster threeWithOneSound(int sound) {
    var three = new SearchCluster(1, 3, 48);
    three.write(three.corpus.add(30));
    List<NodeId> slow = new ArrayList<>(three.replicasOf(0));
    slow.remove(sound);
    three.coordinateOn(slow.getFirst());
    slow.forEach(node -> three.searchers.get(node).setLatency(Delay.fixed(3 * SECONDS)));
    return three;
  }

  private void searchExactly(int times) {
    for (int i = 0; i < times; i++) {
      cluster.assertExact(ALL, cluster.search(ALL));
    }
  }

  private Mark markAgainst(int slot) {
    NodeId first = replicas.get((slot + 1) % 3);
    NodeId second = replicas.get((slot + 2) % 3);
    var position = new LogPosition(1, 1);
    return new Mark(theirShards, replicas.get(slot), first, position, second, position);
  }

  private static boolean hasErrands(Fabric.Envelope envelope) {
    return envelope.message() instanceof ShardRequest request && !request.batches().isEmpty();
  }
}
