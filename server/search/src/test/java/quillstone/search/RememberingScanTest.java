package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.search.account.SearchAccount;
import quillstone.search.account.SearchHeap;
import quillstone.search.facet.BucketTables;
import quillstone.search.remember.RankingMemory;
import quillstone.search.remember.RankingMemory.Outcome;
import quillstone.store.Snapshot;
import quillstone.store.SnapshotSource;
import quillstone.store.StoredDocument;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

/** Whatever is remembered, every hit and score equals that of reading all documents. */
class RememberingScanTest {
  private static final ShardSet ALL = ShardSet.range(0, 24);
  private static final Query COURT = new Query.Term("body", "court");

  /** A snapshot, and its documents. */
  private record Moment(List<SegmentView> views, List<Change> live) implements Snapshot {
    @Override
    public ShardSet held() {
      return ALL;
    }

    @Override
    public List<? extends StoredDocument> documents(Segment segment, int[] docs) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Statistics.Field totals(int field, ShardSet shards) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Snapshot pinAgain() {
      return this;
    }

    @Override
    public void close() {}
  }

  private final class Store implements SnapshotSource {
    @Override
    public Snapshot pin() {
      return now();
    }

    @Override
    public void afterErasure(Runnable action) {
      endOfErasure = action;
    }

    @Override
    public void suspect(ShardSet shards) {}
  }

  private final CollectionSpec collection =
      new CollectionSpec("archive", ALL.size(), RandomCorpus.RICH_MAPPING);
  private final BruteForce bruteForce = new BruteForce(collection.mapping());
  private final TestSegments segments = new TestSegments(collection.mapping());
  private final Map<String, Change> live = new LinkedHashMap<>();
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private Runnable endOfErasure = () -> {};
  private final SearchContext context =
      new SearchContext(
          collection,
          new Store(),
          SearchHeap.ofProcess(),
          new BucketTables(),
          meters.counter("table"),
          new RankingMemory(1 << 20, meters));

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 2));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anyRepeatThroughWritesMergesAndMovingStatistics(int seed) {
    var random = new SplittableRandom(seed);
    var corpus = new RandomCorpus(random, collection.mapping(), ALL.size());
    var queries = new RandomQueries(random, corpus);
    for (int size : List.of(400, 100, 30)) {
      segments.apply(corpus.add(size));
      segments.flush(0);
    }
    for (int round = 0; round < 30; round++) {
      Query query = random.nextBoolean() ? queries.plain() : queries.any();
      var search = Search.top(query, List.of(1, 5, 20).get(random.nextInt(3)), Fetch.NOTHING);
      Statistics statistics = Statistics.NONE;
      var moments = new ArrayList<Moment>();
      for (int repeat = 0; repeat < 8; repeat++) {
        segments.apply(corpus.churn(random.nextInt(6)));
        if (random.nextInt(6) == 0) {
          segments.flush(random.nextInt(2));
        }
        moments.add(new Moment(segments.views(), List.copyOf(corpus.documents())));
        Moment moment =
            random.nextInt(4) == 0
                ? moments.get(random.nextInt(moments.size()))
                : moments.getLast();
        if (repeat == 0 || random.nextInt(3) == 0) {
          int counted = random.nextInt(4) == 0 ? 100 : Integer.MAX_VALUE;
          statistics = bruteForce.statistics(query, moment.live.stream().limit(counted).toList());
        }
        ShardSet few = ShardSet.of(random.ints(2, 0, ALL.size()).toArray());
        ShardSet shards =
            List.of(
                    ALL.cut(4).getFirst(),
                    ALL.minus(few),
                    ALL.minus(few),
                    ALL,
                    ALL.cut(2).getLast())
                .get(random.nextInt(5));
        var task = new Task.Rank(search, statistics, ScoreFloor.NONE);
        List<Hit> best = random.nextInt(3) == 0 ? expected(task, moment, ALL) : List.of();
        ScoreFloor floor =
            best.isEmpty() ? ScoreFloor.NONE : ScoreFloor.at(best.get(random.nextInt(best.size())));
        var _ = check(new Task.Rank(search, statistics, floor), moment, shards);
      }
    }
    assertThat(Outcome.values()).allSatisfy(outcome -> assertThat(count(outcome)).isPositive());
  }

  @Test
  void aQueryThatComesOnceIsNotRemembered() {
    writeGraded(40);

    assertThat(rank(Statistics.NONE, ALL)).isNull();
    assertThat(rank(Statistics.NONE, ALL)).isEqualTo(Outcome.ABSENT);
    assertThat(rank(Statistics.NONE, ALL)).isEqualTo(Outcome.REUSED);
  }

  @Test
  void aSearchWithATotalRecallsItsHitsAndCountsAfresh() {
    writeGraded(40);
    remember(Statistics.NONE, ALL);
    write("d30", "");
    var search = new Search(COURT, 5, List.of(), null, 10_000, List.of(), Fetch.NOTHING);
    var task = new Task.Rank(search, Statistics.NONE, ScoreFloor.NONE);

    try (SearchAccount account = SearchAccount.alone()) {
      var setting =
          new SearchSetting(context, task, now(), account, new CpuBudget(), Long.MAX_VALUE);
      HitScan scan = HitScan.of(setting, task, ALL);
      while (scan.scanSome()) {}

      assertThat(scan.hits()).hasSize(5);
      assertThat(scan.counts()).isEqualTo(new HitScan.Counts(39, true, List.of()));
    }
    assertThat(count(Outcome.REUSED)).isEqualTo(1);
  }

  @Test
  void aHitThatHasGoneIsNeverShown() {
    writeGraded(40);
    remember(Statistics.NONE, ALL);

    var outcomes = new ArrayList<@Nullable Outcome>();
    for (int gone = 0; gone < 3; gone++) {
      write("d" + gone, "");
      outcomes.add(rank(Statistics.NONE, ALL));
    }

    assertThat(outcomes).containsExactly(Outcome.REUSED, Outcome.REUSED, Outcome.INSUFFICIENT);
  }

  @Test
  void anOlderSnapshotFindsAHitThatHadGoneWhenTheRankingWasMade() {
    writeGraded(40);
    Moment older = now();
    write("d0", "");
    remember(Statistics.NONE, ALL);

    assertThat(check(task(Statistics.NONE), older, ALL)).isEqualTo(Outcome.ABSENT);
  }

  @Test
  void itServesWhicheverShardsAreLeftOut() {
    writeGraded(40);
    remember(Statistics.NONE, ALL.minus(ShardSet.of(collection.keyOf("d0").shard())));

    ShardSet others = ALL.minus(ShardSet.of(collection.keyOf("d1").shard()));
    assertThat(rank(Statistics.NONE, others)).isEqualTo(Outcome.REUSED);
  }

  @Test
  void aRepeatWithAFloorLeavesEnoughForOneWithout() {
    writeGraded(40);
    remember(Statistics.NONE, ALL);
    Task.Rank plain = task(Statistics.NONE);
    var floor = ScoreFloor.at(expected(plain, now(), ALL).get(1));

    assertThat(check(new Task.Rank(plain.search(), Statistics.NONE, floor), now(), ALL))
        .isEqualTo(Outcome.REUSED);
    assertThat(rank(Statistics.NONE, ALL)).isEqualTo(Outcome.REUSED);
  }

  @Test
  void eachCopysetOfANodeHasItsOwnRanking() {
    writeGraded(40);
    ALL.cut(2).forEach(half -> remember(Statistics.NONE, half));

    for (ShardSet half : ALL.cut(2)) {
      var _ = rank(Statistics.NONE, half);
      assertThat(rank(Statistics.NONE, half)).isEqualTo(Outcome.REUSED);
    }
  }

  @Test
  void aLongTextOvertakesAllHitsOnceTheAverageHasGrown() {
    write("long", "court ".repeat(9) + "filler ".repeat(300));
    writeGraded(40);
    remember(averaging(1000), ALL);

    assertThat(rank(averaging(1001), ALL)).isEqualTo(Outcome.RESCORED);
    assertThat(expected(task(averaging(1001)), now(), ALL)).map(Hit::id).doesNotContain("long");
    assertThat(rank(averaging(30_000), ALL)).isEqualTo(Outcome.INSUFFICIENT);
    assertThat(expected(task(averaging(30_000)), now(), ALL)).map(Hit::id).contains("long");
  }

  @Test
  void spansFollowTheAverageLengthThoughTheyScoreNoTerm() {
    write("long", "court ".repeat(9) + "filler ".repeat(300));
    writeGraded(40);
    var spans = new Query.Proximity("body", new ProximityRule.Word(COURT), /* spans= */ true, 2);
    var search = Search.top(new Query.Boost(spans, 3), 5, Fetch.NOTHING);

    assertThat(List.of(1000, 1000, 1000, 1001, 30_000))
        .map(each -> check(new Task.Rank(search, averaging(each), ScoreFloor.NONE), now(), ALL))
        .endsWith(Outcome.REUSED, Outcome.RESCORED, Outcome.INSUFFICIENT);
  }

  @Test
  void tiesStayInOrderOfIdAsHitsComeAndGo() {
    IntStream.range(10, 50).forEach(i -> write("d" + i, "court"));
    segments.flush(0);
    remember(Statistics.NONE, ALL);
    write("d99", "court");
    write("d105", "court");

    assertThat(rank(Statistics.NONE, ALL)).isEqualTo(Outcome.REUSED);
    for (int gone = 10; gone < 30; gone++) {
      write("d" + gone, "");
      assertThat(rank(Statistics.NONE, ALL)).isNotEqualTo(Outcome.ABSENT);
    }
  }

  @Test
  void anErasureForgetsAll() {
    writeGraded(40);
    remember(Statistics.NONE, ALL);

    endOfErasure.run();

    assertThat(rank(Statistics.NONE, ALL)).isEqualTo(Outcome.ABSENT);
  }

  private static Statistics averaging(long hundredths) {
    return new Statistics(Map.of("body", new Statistics.Field(100, hundredths)), Map.of());
  }

  /** Writes a segment in which each scores less than the one before. */
  private void writeGraded(int count) {
    IntStream.range(0, count).forEach(i -> write("d" + i, "court" + " filler".repeat(i)));
    segments.flush(0);
  }

  /** An empty body deletes. */
  private void write(String id, String body) {
    String source = body.isEmpty() ? "" : "{\"body\":\"%s\"}".formatted(body);
    var change = new Change(collection.keyOf(id), Version.NONE, source.getBytes(UTF_8));
    segments.apply(List.of(change));
    live.compute(id, (_, _) -> body.isEmpty() ? null : change);
  }

  private Moment now() {
    return new Moment(segments.views(), List.copyOf(live.values()));
  }

  private static Task.Rank task(Statistics statistics) {
    return new Task.Rank(Search.top(COURT, 5, Fetch.NOTHING), statistics, ScoreFloor.NONE);
  }

  private void remember(Statistics statistics, ShardSet shards) {
    var _ = rank(statistics, shards);
    assertThat(rank(statistics, shards)).isEqualTo(Outcome.ABSENT);
  }

  private @Nullable Outcome rank(Statistics statistics, ShardSet shards) {
    return check(task(statistics), now(), shards);
  }

  /** Null if the memory was not asked. */
  private @Nullable Outcome check(Task.Rank task, Moment moment, ShardSet shards) {
    Map<Outcome, Double> before =
        Stream.of(Outcome.values()).collect(Collectors.toMap(each -> each, this::count));
    try (SearchAccount account = SearchAccount.alone()) {
      var budget = new CpuBudget();
      budget.startTurn(Duration.ofDays(1).toNanos());
      HitScan scan =
          RememberingScan.of(
              new SearchSetting(context, task, moment, account, budget, Long.MAX_VALUE),
              task,
              shards);
      if (scan == null) {
        return null;
      }
      while (scan.scanSome()) {}
      assertThat(scan.hits())
          .as("%s on %s", task, shards)
          .map(hit -> new String(hit.segment().id(hit.doc()), UTF_8) + " " + hit.score())
          .isEqualTo(
              expected(task, moment, shards).stream()
                  .map(hit -> hit.id() + " " + hit.score())
                  .toList());
    }
    return before.entrySet().stream()
        .filter(each -> count(each.getKey()) > each.getValue())
        .findAny()
        .orElseThrow()
        .getKey();
  }

  private List<Hit> expected(Task.Rank task, Moment moment, ShardSet shards) {
    return bruteForce
        .rank(
            task, moment.live.stream().filter(each -> shards.contains(each.key().shard())).toList())
        .hits();
  }

  private double count(Outcome outcome) {
    return meters
        .counter("quillstone.index.remembered", "outcome", outcome.name().toLowerCase(Locale.ROOT))
        .count();
  }
}
