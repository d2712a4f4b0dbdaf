package quillstone.scatter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Slice;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.scatter.message.ShardReply;
import quillstone.scatter.message.ShardRequest;
import quillstone.testkit.search.Findings;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.Fabric;

/** Whatever happens on the way, an answer is exactly the best of the shards that it names. */
class ExactAnswersTest {
  private static final Search ALL_WITH_TEXT = Search.top(new Query.MatchAll(), 20, Fetch.SOURCE);
  private static final Search WRIT = Search.top(new Query.Term("body", "writ"), 20, Fetch.NOTHING);

  private static final Fetch HEAVY_TEXT =
      new Fetch(
          true,
          List.of(),
          List.of(),
          List.of(new Fetch.Highlight("body", 100, 1, "<em>", "</em>", false)));

  static LongStream seeds() {
    return LongStream.range(0, 24);
  }

  private static SearchCluster clusterOfAnyShape(long seed) {
    int nodes = List.of(3, 5, 6, 12, 31, 60).get((int) (seed % 6));
    int shards = List.of(60, 1, 200, 7).get((int) (seed / 6));
    var cluster = new SearchCluster(seed, nodes, shards, nodes > 20);
    cluster.write(cluster.corpus.add(250));
    return cluster;
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aQuietClusterAgreesWithBruteForceWhileItsDocumentsChange(long seed) {
    var cluster = clusterOfAnyShape(seed);
    for (int i = 0; i < 25; i++) {
      Search search = cluster.queries.search(cluster.queries.any());
      cluster.assertExact(search, cluster.search(search));
      cluster.write(cluster.corpus.churn(10));
      cluster.world.runFor(MILLIS);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aDraftStandsForTheSameTermsHoweverTheShardsAreSpread(long seed) {
    var cluster = clusterOfAnyShape(seed);
    for (int i = 0; i < 8; i++) {
      List<Query> optional =
          List.of(cluster.queries.draft(), cluster.queries.draft(), cluster.queries.any());
      List<Query> excluded = i % 4 == 0 ? List.of(cluster.queries.draft()) : List.of();
      Search search =
          cluster.queries.search(new Query.Bool(List.of(), optional, List.of(), excluded, i % 3));
      var found = cluster.search(search);
      cluster.assertExact(search, found);
      var resolver =
          cluster.bruteForce.resolver(search, Statistics.NONE, cluster.corpus.documents());
      var _ = resolver.resolve(search.query());
      assertThat(found.cutTerms()).isEqualTo(resolver.cutTerms());
      cluster.write(cluster.corpus.churn(10));
      cluster.world.runFor(MILLIS);
    }
  }

  @ParameterizedTest(name = "matches in {0} of 60 shards")
  @CsvSource({"60, 0", "1, 1"})
  void shardsShareACountAndItIsRepeatedOnlyIfTheyAreUneven(int holders, int repeats) {
    var cluster = new SearchCluster(1, 12, 60);
    cluster.searchers.values().forEach(searcher -> searcher.countLeast(60));
    var version = new Version(false, 0, new Stamp(1, 1, 0));
    cluster.write(
        IntStream.range(0, 100_000)
            .mapToObj(n -> Key.of("d" + n, 60))
            .filter(key -> key.shard() < holders)
            .limit(900)
            .map(key -> new Change(key, version, "{}".getBytes(UTF_8)))
            .toList());
    var search =
        new Search(new Query.MatchAll(), 5, List.of(), null, 400, List.of(), Fetch.NOTHING);

    Answer.Found found = cluster.search(search);

    assertThat(found.coverage().partial()).isFalse();
    assertThat(found.ranked().totalExact()).isFalse();
    assertThat(found.ranked().total()).isBetween(401L, 899L);
    assertThat(cluster.count("repeats")).isEqualTo(repeats);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void slicesShareOutEveryDocumentAndEachIsWhole(long seed) {
    var cluster = clusterOfAnyShape(seed);
    Search all = Search.top(new Query.MatchAll(), 1000, Fetch.SOURCE);
    int count = 2 + (int) (seed % 9);
    var ids = new ArrayList<String>();
    for (int id = 0; id < count; id++) {
      var found = cluster.search(all.within(new Slice(id, count)));
      assertThat(found.coverage().partial()).isFalse();
      found.ranked().hits().forEach(hit -> ids.add(hit.id()));
    }

    List<Hit> whole = cluster.search(all).ranked().hits();
    assertThat(ids).hasSize(250).hasSameElementsAs(whole.stream().map(Hit::id).toList());
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aSliceOfIdsAndItsPartsHaveThoseIdsWhateverTheShards(long seed) {
    var cluster = clusterOfAnyShape(seed);
    Search all = Search.top(new Query.MatchAll(), 1000, Fetch.NOTHING);
    int count = 2 + (int) (seed % 9);
    var ids = new ArrayList<String>();
    for (int part = 0; part < 3; part++) {
      var found = cluster.search(all.within(Slice.ofIds(1, count).part(part, 3)));
      assertThat(found.coverage().partial()).isFalse();
      found.ranked().hits().forEach(hit -> ids.add(hit.id()));
    }

    assertThat(ids)
        .containsExactlyInAnyOrderElementsOf(
            cluster.search(all).ranked().hits().stream()
                .map(Hit::id)
                .filter(id -> Key.of(id, count).shard() == 1)
                .toList());
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noShardCountsTwiceUnderLossDuplicationSlowShardsAndPauses(long seed) {
    var cluster = clusterOfAnyShape(seed);
    var world = cluster.world;
    world.fabric().setLoss(0.02);
    world.fabric().setDuplication(0.1);
    world.fabric().setLatency(Delay.anyScale(100 * MICROS, 20 * MILLIS));
    Delay search = Delay.fixed(MILLIS).withTail(0.05, Delay.anyScale(MILLIS, 300 * MILLIS));
    cluster.searchers.values().forEach(searcher -> searcher.setLatency(search));

    var searches = new ArrayList<Search>();
    var answers = new ArrayList<CompletableFuture<Answer>>();
    for (int i = 0; i < 40; i++) {
      searches.add(cluster.queries.search(new Query.ConstantScore(cluster.queries.any())));
      answers.add(cluster.start(searches.getLast()));
      if (i % 8 == 0) {
        world.machine(cluster.replicasOf(0).get(i % 3)).pauseFor(80 * MILLIS);
      }
      world.runFor(20 * MILLIS);
    }

    int complete = 0;
    for (int i = 0; i < answers.size(); i++) {
      if (world.await(answers.get(i)) instanceof Answer.Found(var ranked, var coverage, _, _)) {
        var task = new Task.Rank(searches.get(i), Statistics.NONE, 0);
        List<Change> covered =
            cluster.corpus.documents().stream()
                .filter(change -> coverage.covered().contains(change.key().shard()))
                .toList();
        Findings.assertAgree(task, cluster.bruteForce.run(task, covered), ranked);
        complete += coverage.partial() ? 0 : 1;
      }
    }
    assertThat(complete).isGreaterThan(answers.size() / 2);
  }

  @Test
  void aNodeThatHoldsAllTheBestHitsLosesNone() {
    var cluster = new SearchCluster(1, 30, 100);
    ShardSet crowded = cluster.copysetOf(0).shards();
    IntStream.range(0, 400)
        .mapToObj(i -> "!" + i)
        .filter(id -> crowded.contains(Key.of(id, 100).shard()))
        .forEach(id -> cluster.write(List.of(cluster.corpus.change(id, Action.PUT))));
    cluster.write(cluster.corpus.add(100));
    Search search = Search.top(new Query.MatchAll(), 20, Fetch.NOTHING);

    cluster.assertExact(search, cluster.search(search));
    assertThat(cluster.count("repeats")).as("its short list was too short").isOne();
  }

  @Test
  void aQueryOfRareWordsTakesOneRoundEvenWithText() {
    var cluster = new SearchCluster(1, 90, 60);
    List<Change> documents = ofFallingScore(60, 30);
    cluster.write(documents);
    var large =
        new Statistics(
            Map.of("body", new Statistics.Field(1_000_000, 15_000_000)),
            Map.of(new Query.Term("body", "writ"), 30L));

    var found = cluster.search(Search.top(WRIT.query(), 20, Fetch.SOURCE).scoredOn(large));

    assertBestOfCovered(cluster, documents, found);
    assertThat(cluster.count("shard.searches", "task", "rank")).isEqualTo(60);
  }

  @Test
  void aRepeatedQueryWhoseBestHitsHaveGoneIsRankedAgainWithoutTheirFloor() {
    var cluster = new SearchCluster(1, 6, 40);
    List<Change> documents = ofFallingScore(40, 60);
    cluster.write(documents);
    // The statistics are held still, or the deletions would raise the scores that remain.
    Statistics fixed = cluster.bruteForce.statistics(WRIT.query(), documents);
    var search =
        new Search(WRIT.query(), 20, List.of(), null, 0, List.of(), Fetch.NOTHING).scoredOn(fixed);
    assertBestOfCovered(cluster, documents, cluster.search(search));
    var floors = new ArrayList<Task.Rank>();
    cluster.world.fabric().watch(e -> rankings(e).forEach(floors::add));

    assertBestOfCovered(cluster, documents, cluster.search(search));
    assertThat(floors).isNotEmpty().allMatch(task -> task.floor().score() > 0);
    assertThat(cluster.count("repeats")).isZero();

    var deleted = new Version(false, 0, new Stamp(1, 2, 1));
    cluster.write(
        documents.stream().limit(15).map(c -> new Change(c.key(), deleted, new byte[0])).toList());
    Answer.Found found = cluster.search(search);
    assertThat(found.coverage().partial()).isFalse();
    assertBestOfCovered(cluster, documents.subList(15, 60), found);
    assertThat(cluster.count("repeats")).isEqualTo(1);
  }

  @ParameterizedTest(name = "{0}")
  @EnumSource(Lateness.class)
  void aLateLeafCostsOnlyItsOwnHits(Lateness lateness) {
    var cluster = new SearchCluster(1, 30, 40);
    List<Change> documents = ofFallingScore(40, 100);
    cluster.write(documents);
    var snippets = new Fetch.Highlight("body", 100, 1, "<em>", "</em>", false);
    var page =
        new Search(
            WRIT.query(),
            20,
            List.of(),
            null,
            10_000,
            List.of(),
            new Fetch(true, List.of(), List.of(), List.of(snippets)));
    if (lateness == Lateness.UNDER_A_FLOOR) {
      assertBestOfCovered(cluster, documents, cluster.search(page));
    }
    int best = documents.getFirst().key().shard();
    Set<NodeId> late = Set.copyOf(cluster.replicasOf(best));
    Predicate<Fabric.Envelope> delayed =
        e -> asksForText(e) || (lateness != Lateness.WITH_TEXT && asksToRank(e, _ -> true));
    Fabric.Rule first = cluster.world.fabric().hold(e -> late.contains(e.to()) && delayed.test(e));
    var answer = cluster.start(page);
    assertThat(cluster.world.runUntil(() -> first.count() > 0, 50 * MILLIS)).isTrue();
    late.forEach(node -> cluster.searchers.get(node).setLatency(Delay.fixed(1_000 * MILLIS)));
    first.lift();

    var found = (Answer.Found) cluster.world.await(answer);

    ShardSet missing = found.coverage().missing();
    assertThat(missing.contains(best)).isTrue();
    assertThat(cluster.copysetOf(best).shards().containsAll(missing)).isTrue();
    assertBestOfCovered(cluster, documents, found);
    assertThat(found.ranked().hits()).hasSize(20).allMatch(hit -> hit.source().length > 0);
    assertThat(found.ranked().total())
        .isEqualTo(documents.stream().filter(c -> !missing.contains(c.key().shard())).count());
  }

  @Test
  void aLeafThatAnswersTooLateForATextRoundCostsNoOtherLeafItsHits() {
    var cluster = new SearchCluster(1, 30, 40);
    List<Change> documents = ofFallingScore(40, 1);
    cluster.write(documents);
    ShardSet withHit = cluster.copysetOf(documents.getFirst().key().shard()).shards();
    Set<NodeId> late =
        Set.copyOf(cluster.replicasOf(cluster.map.allShards().minus(withHit).next(0)));
    cluster.replicasOf(withHit.next(0)).stream()
        .map(cluster.searchers::get)
        .forEach(searcher -> searcher.setLatency(Delay.fixed(25 * MILLIS)));
    Fabric.Rule ranking =
        cluster.world.fabric().hold(e -> late.contains(e.to()) && asksToRank(e, _ -> true));

    var answer = cluster.start(Search.top(WRIT.query(), 20, Fetch.SOURCE));
    cluster.world.runFor(235 * MILLIS);
    ranking.lift();

    var found = (Answer.Found) cluster.world.await(answer);
    assertThat(found.ranked().hits()).extracting(Hit::id).containsExactly("d000");
    assertBestOfCovered(cluster, documents, found);
  }

  enum Lateness {
    WITH_THE_RANKING,
    WITH_TEXT,
    UNDER_A_FLOOR
  }

  @Test
  void aFloorGuessedFromASampleThatHoldsTheBestHitsLosesNone() {
    var cluster = new SearchCluster(4, 120, 40);
    List<Change> documents = bestInOneSample();
    cluster.write(documents);
    List<String> best =
        cluster.bruteForce.search(WRIT, documents).hits().stream().map(Hit::id).toList();

    for (int i = 0; i < 100; i++) {
      Answer.Found found = cluster.search(WRIT);
      assertThat(found.coverage().partial()).isFalse();
      assertThat(found.ranked().hits()).extracting(Hit::id).hasSize(20).isEqualTo(best);
      cluster.world.runFor(10 * MILLIS);
    }
    assertThat(cluster.count("repeats")).as("floors that were too high").isBetween(1L, 20L);
  }

  /** Nine leaves, of which one holds any number of the best hits, and another may be down. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void shortListsLoseNoHitHoweverTheBestAreSpread(long seed) {
    var cluster = new SearchCluster(seed, 27, 45);
    var random = new Random(seed);
    ShardSet favoured = cluster.copysetOf(0).shards();
    int lead = random.nextInt(16);
    var documents = new ArrayList<Change>();
    for (int i = 0, size = random.nextInt(400); i < size; i++) {
      Key key = Key.of("d" + i, 45);
      boolean leads = favoured.contains(key.shard()) && lead-- > 0;
      documents.add(filing(key, "writ" + " of".repeat(leads ? 0 : random.nextInt(1, 4))));
    }
    cluster.write(documents);
    Search search = WRIT.scoredOn(cluster.bruteForce.statistics(WRIT.query(), documents));
    Set<NodeId> silent = seed % 3 == 0 ? Set.copyOf(cluster.replicasOf(44)) : Set.of();
    var _ = cluster.world.fabric().drop(e -> silent.contains(e.to()));
    var asked = new ArrayList<Task.Rank>();
    cluster.world.fabric().watch(e -> rankings(e).forEach(asked::add));

    Answer.Found found = cluster.search(search);

    assertThat(found.coverage().missing())
        .isEqualTo(silent.isEmpty() ? ShardSet.EMPTY : cluster.copysetOf(44).shards());
    assertBestOfCovered(cluster, documents, found);
    assertThat(asked.getFirst().search().limit()).isEqualTo(9);
    assertThat(cluster.count("pilots")).isZero();
  }

  @Test
  void aFloorThatIsTooHighLosesNoHitWhileAShardIsDown() {
    var cluster = new SearchCluster(4, 120, 40);
    List<Change> documents = bestInOneSample();
    cluster.write(documents);
    ShardSet down = cluster.copysetOf(39).shards();
    Set<NodeId> silent = Set.copyOf(cluster.replicasOf(39));

    for (int i = 0; i < 100; i++) {
      // The outage starts after the survey, and is too young for the query to stop waiting.
      Fabric.Rule pilot = cluster.world.fabric().hold(e -> asksToRank(e, _ -> true));
      var answer = cluster.start(WRIT);
      assertThat(cluster.world.runUntil(() -> pilot.count() > 0, 50 * MILLIS)).isTrue();
      Fabric.Rule outage = cluster.world.fabric().drop(e -> silent.contains(e.to()));
      pilot.lift();

      var found = (Answer.Found) cluster.world.await(answer);
      assertThat(found.coverage().missing()).isEqualTo(down);
      assertBestOfCovered(cluster, documents, found);
      outage.lift();
      cluster.world.runFor(200 * MILLIS);
    }
    assertThat(cluster.count("repeats")).as("floors that were too high").isPositive();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void shardsSearchedWithTheFloorOfALostPartDoNotCountAsCovered(long seed) {
    var cluster = new SearchCluster(seed, 3, 4);
    var documents = new ArrayList<Change>();
    for (int i = 0; i < 200; i++) {
      Key key = Key.of("d" + i, 4);
      documents.add(filing(key, key.shard() == 0 ? "writ" : "writ of error"));
    }
    cluster.write(documents);
    Delay search = Delay.anyScale(MILLIS, 20 * MILLIS);
    cluster.searchers.values().forEach(searcher -> searcher.setLatency(search));
    cluster.world.fabric().drop(ExactAnswersTest::bringsHitsOfShardZero);

    Answer.Found found = cluster.search(WRIT);

    assertThat(found.coverage().covered().contains(0)).isFalse();
    assertBestOfCovered(cluster, documents, found);
  }

  @ParameterizedTest(name = "{0} hits change")
  @MethodSource("fewAndMany")
  void textFetchedInASecondRoundBelongsToTheVersionThatIsListed(int changed) {
    var cluster = new SearchCluster(2, 60, 100);
    cluster.write(cluster.corpus.add(300));
    Search search = Search.top(new Query.MatchAll(), 20, HEAVY_TEXT);
    List<Hit> before = cluster.bruteForce.search(search, cluster.corpus.documents()).hits();
    Fabric.Rule secondRound = cluster.world.fabric().hold(ExactAnswersTest::readsText);

    var answer = cluster.start(search);
    assertThat(cluster.world.runUntil(() -> secondRound.count() > 0, 50 * MILLIS)).isTrue();
    for (int i = 0; i < changed; i++) {
      Action action = i % 2 == 0 ? Action.TAKEDOWN : Action.PUT;
      cluster.write(List.of(cluster.corpus.change(before.get(i).id(), action)));
    }
    secondRound.lift();

    cluster.assertExact(search, cluster.world.await(answer));
    assertThat(cluster.count("repeats")).isEqualTo(changed > 0 ? 1 : 0);
  }

  @ParameterizedTest(name = "one leaf holds all the best hits: {0}")
  @ValueSource(booleans = {false, true})
  void twoLeavesSendTheTextOfTheirLikelyWinnersAndAreAskedForAnyOther(boolean crowded) {
    var cluster = new SearchCluster(1, 6, 40);
    ShardSet half = cluster.copysetOf(0).shards();
    var documents = new ArrayList<Change>();
    int[] held = new int[2];
    for (int i = 0; i < 200; i++) {
      Key key = Key.of("d" + i, 40);
      int leaf = half.contains(key.shard()) ? 0 : 1;
      documents.add(filing(key, "writ" + " of".repeat(held[leaf]++ + (crowded ? 300 * leaf : 0))));
    }
    cluster.write(documents);
    var tasks = new ArrayList<Task>();
    cluster.world.fabric().watch(e -> tasks(e).forEach(tasks::add));
    Search search = Search.top(WRIT.query(), 20, Fetch.SOURCE);

    Answer.Found found = cluster.search(search);

    assertThat(Findings.describe(found.ranked().hits()))
        .isEqualTo(Findings.describe(cluster.bruteForce.search(search, documents).hits()));
    assertThat(tasks.stream().filter(Task.Read.class::isInstance).map(Task.Read.class::cast))
        .extracting(read -> read.keys().size())
        .isEqualTo(crowded ? List.of(6) : List.of());
  }

  @Test
  void aHitThatChangesButKeepsItsVersionNumberIsRankedAgain() {
    var cluster = new SearchCluster(2, 60, 100);
    List<Change> documents = ofFallingScore(100, 300);
    cluster.write(documents);
    Search search = Search.top(new Query.ConstantScore(WRIT.query()), 20, HEAVY_TEXT);
    Fabric.Rule secondRound = cluster.world.fabric().hold(ExactAnswersTest::readsText);

    var answer = cluster.start(search);
    assertThat(cluster.world.runUntil(() -> secondRound.count() > 0, 50 * MILLIS)).isTrue();
    Change old = documents.getFirst();
    var sameNumber = new Version(false, 0, new Stamp(1, 1, 2));
    cluster.write(List.of(new Change(old.key(), sameNumber, "{}".getBytes(UTF_8))));
    secondRound.lift();

    assertThat(((Answer.Found) cluster.world.await(answer)).ranked().hits())
        .extracting(Hit::id)
        .isEqualTo(documents.subList(1, 21).stream().map(each -> each.key().id()).toList());
  }

  @ParameterizedTest(name = "the page's first hit is taken down {0} times")
  @ValueSource(ints = {0, 1, 2})
  void aLaterPageFetchesTheTextOfItsOwnHitsAlone(int takedowns) {
    var cluster = new SearchCluster(1, 6, 40);
    List<Change> documents = ofFallingScore(40, 100);
    cluster.write(documents);
    var tasks = new ArrayList<Task>();
    cluster.world.fabric().watch(e -> tasks(e).forEach(tasks::add));

    var answer = cluster.start(Search.top(WRIT.query(), 60, Fetch.SOURCE).shownFrom(50));
    for (int i = 0; i < takedowns; i++) {
      Fabric.Rule textRound = cluster.world.fabric().hold(ExactAnswersTest::readsText);
      assertThat(cluster.world.runUntil(() -> textRound.count() > 0, 50 * MILLIS)).isTrue();
      var takenDown = new Version(true, 0, new Stamp(1, 2, 1));
      cluster.write(List.of(new Change(documents.get(50 + i).key(), takenDown, new byte[0])));
      textRound.lift();
    }

    var found = (Answer.Found) cluster.world.await(answer);
    assertThat(found.coverage().partial()).isFalse();
    assertThat(found.ranked().hits().subList(50, 60))
        .extracting(Hit::source)
        .containsExactlyElementsOf(
            documents.stream().skip(50 + takedowns).limit(10).map(Change::body).toList());
    assertThat(found.ranked().hits().subList(0, 50)).allMatch(hit -> hit.source().length == 0);
    assertThat(tasks)
        .noneMatch(task -> task instanceof Task.Rank rank && rank.search().fetch().source());
  }

  @Test
  void aLaterPageIsCompleteThoughOneOfItsHitsKeepsChanging() {
    var cluster = new SearchCluster(1, 6, 40);
    List<Change> documents = ofFallingScore(40, 100);
    cluster.write(documents);

    var found = secondPageWhileEditing(cluster, documents.get(55));

    assertThat(found.coverage().partial()).isFalse();
    assertThat(found.ranked().hits().subList(50, 60))
        .extracting(Hit::source)
        .containsExactlyElementsOf(documents.subList(50, 60).stream().map(Change::body).toList());
  }

  @Test
  void soIsOneBehindMoreTextThanASearchMayCarry() {
    var cluster = new SearchCluster(1, 3, 1);
    List<Change> documents = ofFallingScore(1, 60);
    cluster.write(documents);
    String scan = "x".repeat((int) (Finding.MAX_TEXT_BYTES / 50));
    byte[] large = "{\"body\":\"writ\",\"scan\":\"%s\"}".formatted(scan).getBytes(UTF_8);
    var second = new Version(false, 0, new Stamp(1, 2, 1));
    cluster.write(
        documents.stream().limit(50).map(d -> new Change(d.key(), second, large)).toList());

    var found = secondPageWhileEditing(cluster, documents.get(55));

    assertThat(found.coverage().partial()).as("partial").isFalse();
  }

  private static Answer.Found secondPageWhileEditing(SearchCluster cluster, Change edited) {
    var answer = cluster.start(Search.top(WRIT.query(), 60, Fetch.SOURCE).shownFrom(50));
    for (int edit = 1; !answer.isDone(); edit++) {
      Fabric.Rule textRound = cluster.world.fabric().hold(ExactAnswersTest::readsText);
      assertThat(
              cluster.world.runUntil(() -> answer.isDone() || textRound.count() > 0, 250 * MILLIS))
          .isTrue();
      var version = new Version(false, 0, new Stamp(1, 2, edit));
      cluster.write(List.of(new Change(edited.key(), version, edited.body())));
      textRound.lift();
    }
    return (Answer.Found) cluster.world.await(answer);
  }

  @Test
  void aLeafThatIsLateWithTheTextOfALaterPageCostsOnlyItsOwnHits() {
    var cluster = new SearchCluster(1, 30, 40);
    List<Change> documents = ofFallingScore(40, 100);
    cluster.write(documents);
    int shard = documents.get(50).key().shard();
    Set<NodeId> late = Set.copyOf(cluster.replicasOf(shard));
    cluster.world.fabric().drop(e -> late.contains(e.to()) && readsText(e));

    var found = cluster.search(Search.top(WRIT.query(), 60, Fetch.SOURCE).shownFrom(50));

    assertThat(found.coverage().missing().contains(shard)).isTrue();
    List<String> best =
        documents.stream()
            .filter(change -> found.coverage().covered().contains(change.key().shard()))
            .map(change -> change.key().id())
            .toList();
    assertThat(found.ranked().hits().subList(50, 60))
        .allMatch(hit -> hit.source().length > 0)
        .extracting(Hit::id)
        .isEqualTo(best.subList(50, 60));
  }

  static IntStream fewAndMany() {
    return IntStream.of(0, 4, 16);
  }

  @Test
  void aReplyToTheCoordinatorsEarlierLifeAnswersNothing() {
    var cluster = new SearchCluster(3, 3, 4);
    cluster.write(cluster.corpus.add(30));
    Fabric.Rule replies = cluster.world.fabric().hold(e -> e.to().name().equals("c0"));
    var _ = cluster.start(ALL_WITH_TEXT);
    cluster.world.runFor(100 * MILLIS);
    String top =
        cluster.bruteForce.search(ALL_WITH_TEXT, cluster.corpus.documents()).hits().getFirst().id();
    cluster.write(List.of(cluster.corpus.change(top, Action.TAKEDOWN)));
    cluster.restartCoordinator();
    cluster.searchers.values().forEach(searcher -> searcher.setLatency(Delay.fixed(5 * MILLIS)));

    var answer = cluster.start(ALL_WITH_TEXT);
    cluster.world.runFor(MILLIS);
    replies.lift();

    cluster.assertExact(ALL_WITH_TEXT, cluster.world.await(answer));
  }

  /** Shards 0 and 1 of 40, which are one sample in 20, have the eight shortest documents. */
  private static List<Change> bestInOneSample() {
    var documents = new ArrayList<Change>();
    int[] held = new int[40];
    for (int i = 0; documents.size() < 8 + 38; i++) {
      Key key = Key.of("d" + i, 40);
      if (held[key.shard()]++ < (key.shard() < 2 ? 4 : 1)) {
        documents.add(filing(key, key.shard() < 2 ? "writ" : "writ of error"));
      }
    }
    return documents;
  }

  /** Each is longer than the one before. */
  private static List<Change> ofFallingScore(int shards, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> filing(Key.of("d%03d".formatted(i), shards), "writ" + " of".repeat(i)))
        .toList();
  }

  private static Change filing(Key key, String body) {
    byte[] source = "{\"body\":\"%s\"}".formatted(body).getBytes(UTF_8);
    return new Change(key, new Version(false, 0, new Stamp(1, 1, 1)), source);
  }

  private static void assertBestOfCovered(
      SearchCluster cluster, List<Change> documents, Answer.Found found) {
    List<Change> covered =
        documents.stream()
            .filter(change -> found.coverage().covered().contains(change.key().shard()))
            .toList();
    assertThat(found.ranked().hits())
        .extracting(Hit::id)
        .isEqualTo(cluster.bruteForce.search(WRIT, covered).hits().stream().map(Hit::id).toList());
  }

  private static boolean bringsHitsOfShardZero(Fabric.Envelope envelope) {
    return envelope.message() instanceof ShardReply reply
        && reply.results().stream()
            .anyMatch(
                result ->
                    result.finding() instanceof Finding.Ranked ranked
                        && ranked.hits().stream().anyMatch(hit -> hit.shard() == 0));
  }

  private static boolean asksToRank(Fabric.Envelope envelope, Predicate<Search> which) {
    return rankings(envelope).anyMatch(task -> which.test(task.search()));
  }

  private static boolean asksForText(Fabric.Envelope envelope) {
    return asksToRank(envelope, search -> search.fetch().source()) || readsText(envelope);
  }

  private static boolean readsText(Fabric.Envelope envelope) {
    return tasks(envelope).anyMatch(Task.Read.class::isInstance);
  }

  private static Stream<Task.Rank> rankings(Fabric.Envelope envelope) {
    return tasks(envelope).filter(Task.Rank.class::isInstance).map(Task.Rank.class::cast);
  }

  private static Stream<Task> tasks(Fabric.Envelope envelope) {
    return envelope.message() instanceof ShardRequest request
        ? request.batches().stream()
            .flatMap(batch -> batch.items().stream())
            .map(item -> item.task().task())
        : Stream.empty();
  }
}
