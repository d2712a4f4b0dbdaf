package quillstone.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.ROOMY;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.runtime.DiskGate;
import quillstone.model.search.Facet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.search.Value;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.Findings;

class SearchLimitsTest {
  private static final Task ALL = top(new Query.MatchAll());

  private final CompletableFuture<Void> computing = new CompletableFuture<>();

  @TempDir Path folder;
  private final Changes changes = new Changes(2);
  private TestIndex index;

  @BeforeEach
  void open() throws IOException {
    index = new TestIndex(folder, changes.collection, TestIndex.settings(1, ROOMY), DiskGate.OPEN);
  }

  @AfterEach
  void close() throws IOException {
    index.close();
  }

  @Test
  void aPatternMayFitAnyNumberOfTerms() {
    index.apply(List.of(changes.put("d", numbered(20_000, "w%d", " ")), changes.put("e", "x")));

    assertThat(index.ids(new Query.Wildcard("body", "w*"))).containsExactly("d");
  }

  @Test
  void aPatternThatIsTooComplexIsRejected() {
    assertThat(index.run(top(new Query.Wildcard("body", "*a" + "?".repeat(40))), index.all))
        .isEqualTo(new Finding.Rejected("a wildcard pattern is too complex"));
  }

  @ParameterizedTest(name = "written: {0}")
  @ValueSource(booleans = {false, true})
  void aFacetCountsMoreValuesThanMayBeShown(boolean written) {
    putKinds("d", numbered(70_000, "\"%d\"", ","));
    putKinds("e", "\"69999\"");
    if (written) {
      index.checkpoint();
    }

    var found = (Finding.Ranked) index.run(countKinds(), index.all);

    assertThat(found.facets().getFirst().toMap())
        .hasSize(70_000)
        .containsEntry(new Value.Text("0"), 1L)
        .containsEntry(new Value.Text("69999"), 2L);
  }

  @ParameterizedTest(name = "{0} dates")
  @ValueSource(ints = {3, 20_000})
  void fewOrManyMatchesAreCountedAmongTooManyBucketsForATable(int dates) {
    var others = changes.putJson("d", "{\"published\":[" + spread(70_000, 2000) + "]}");
    List<Change> matches =
        Stream.of(700, 1500)
            .map(gap -> "{\"kind\":\"k\",\"published\":[" + spread(dates, gap) + "]}")
            .map(source -> changes.putJson("m" + source.hashCode(), source))
            .toList();
    index.apply(List.of(others));
    index.apply(matches);
    index.checkpoint();
    TestIndex.await(index.node.tidy());
    List<Facet> facets =
        List.of(new Facet.ByValue("published"), new Facet.ByInterval("published", 2000));
    var search =
        new Search(new Query.Term("kind", "k"), 0, List.of(), null, 0, facets, Fetch.NOTHING);
    var task = new Task.Rank(search, Statistics.NONE, 0);

    Findings.assertAgree(
        task,
        new BruteForce(changes.collection.mapping()).run(task, matches),
        index.run(task, index.all));
  }

  @ParameterizedTest(name = "written: {0}")
  @ValueSource(booleans = {false, true})
  void aFacetWhoseValuesWouldFillTheHeapIsRejected(boolean written) {
    putKinds("d", numbered(600, "\"%d" + "x".repeat(30_000) + "\"", ","));
    if (written) {
      index.checkpoint();
    }

    assertThat(index.run(countKinds(), index.all)).isEqualTo(Finding.Rejected.TOO_MANY_VALUES);
  }

  @Test
  void aSearchStopsFetchingOnceItsHitsCarryTooMuchText() {
    String source = "{\"unindexed\":\"" + "x".repeat(26 << 20) + "\"}";
    IntStream.range(0, 4).forEach(i -> index.apply(List.of(changes.putJson("d" + i, source))));

    assertThat(index.run(ALL, index.all)).isEqualTo(Finding.Rejected.TOO_MUCH_TEXT);
    assertThat(index.search(Search.top(new Query.MatchAll(), 1, Fetch.SOURCE)).hits()).hasSize(1);
  }

  @Test
  void aSnippetThatItsTagsWouldMakeTooLongIsNotBuilt() {
    index.apply(List.of(changes.put("d", "q ".repeat(300_000))));
    var whole = new Fetch.Highlight("body", 100, 0, "<".repeat(200), ">".repeat(200), false);
    var fetch = new Fetch(false, List.of(), List.of(), List.of(whole));
    var task = new Task.Rank(Search.top(new Query.Term("body", "q"), 1, fetch), Statistics.NONE, 0);

    assertThat(index.run(task, index.all)).isEqualTo(Finding.Rejected.TOO_MUCH_TEXT);
  }

  @Test
  void aReadStopsAtTheBodyThatMakesEnough() {
    List<Change> puts = changes.puts(5, "x".repeat(100));
    index.apply(puts);

    assertThat(await(index.store().read(puts.stream().map(Change::key).toList(), 150)))
        .extracting(Change::key)
        .containsExactly(puts.get(0).key(), puts.get(1).key());
  }

  @Test
  void aShardThatIsNotHeldIsDeclinedAndTheRestAnswer() {
    index.apply(changes.puts(20, "sealed"));
    await(index.store().drop(ShardSet.of(0)));
    TestJob job = index.start(ALL, index.all);

    assertThat(((Finding.Ranked) await(job.finding)).hits())
        .isNotEmpty()
        .allMatch(hit -> hit.shard() == 1);
    assertThat(job.declined()).isEqualTo(ShardSet.of(0));
  }

  @Test
  void aSearchThatIsSplitAnswersEachShardOnce(@TempDir Path other) throws IOException {
    var many = new Changes(7);
    try (var quiet = new TestIndex(other, many.collection, ROOMY)) {
      quiet.apply(many.puts(12_000, "sealed"));
      quiet.checkpoint();
      var count =
          new Search(new Query.MatchAll(), 20, List.of(), null, 99_000, List.of(), Fetch.SOURCE);
      var pieces = new AtomicInteger();
      var slow =
          new TestJob(new Task.Rank(count, Statistics.NONE, 0), quiet.all) {
            // Uses up the trial within the first window.
            @Override
            public boolean abandoned() {
              ThreadMXBean threads = ManagementFactory.getThreadMXBean();
              long end = threads.getCurrentThreadCpuTime() + 2_000_000;
              while (threads.getCurrentThreadCpuTime() < end) {
                Thread.onSpinWait();
              }
              return false;
            }

            @Override
            public void spent(ShardSet searched, long nanos) {
              pieces.incrementAndGet();
            }
          };
      quiet.node.searcher().search(List.of(slow));
      var found = (Finding.Ranked) await(slow.finding);

      assertThat(pieces).hasValue(4);
      assertThat(found.total()).isEqualTo(12_000);
      assertThat(found.hits())
          .map(Hit::id)
          .isEqualTo(quiet.ids(new Query.MatchAll()).subList(0, 20));
    }
  }

  @Test
  void aQueuedSearchAnswersFromWhatTheShardHeldWhenItWasAsked() {
    index.apply(changes.puts(20, "sealed"));
    index.checkpoint();
    var mayGoOn = new CompletableFuture<Boolean>();
    var blocker =
        new TestJob(ALL, index.all) {
          @Override
          public boolean abandoned() {
            return mayGoOn.join();
          }
        };
    index.node.searcher().search(List.of(blocker));
    TestJob queued = index.start(ALL, index.all);

    await(index.store().drop(index.all));
    await(index.store().create(index.all));
    mayGoOn.complete(true);

    assertThat(((Finding.Ranked) await(queued.finding)).hits()).hasSize(20);
    assertThat(blocker.declined()).as("abandoned").isEqualTo(index.all);
  }

  @Test
  void longStepsLeaveThreadsForOtherSearchesAndStopOnceAbandoned(@TempDir Path other)
      throws IOException {
    besideLongSteps(
        other, busy -> assertThat(busy.ids(new Query.Ids(List.of("d1")))).containsExactly("d1"));
  }

  @Test
  void longStepsLeaveTurnsForCostlySearchesOfAnotherKind(@TempDir Path other) throws IOException {
    List<Query> words =
        IntStream.range(0, 100).<Query>mapToObj(i -> new Query.Term("body", "w" + i)).toList();
    var paragraph = new Query.Bool(List.of(), words, List.of(), List.of(), 0);

    besideLongSteps(
        other,
        busy -> {
          // This is answered only once all the phrases have had their first turns.
          assertThat(busy.ids(new Query.Ids(List.of("d1")))).hasSize(1);
          var stopwatch = new SearchThreadsStopwatch();
          var finding = busy.start(top(paragraph), busy.all).finding;
          Duration limit = Duration.ofSeconds(2);
          Duration took = stopwatch.awaitEnd(finding, limit);
          assertThat(took).isLessThan(limit);
          assertThat(finding).isCompleted();
        });
  }

  @Test
  void aLongSearchSaysThatItIsComputingBeforeItEnds(@TempDir Path other) throws IOException {
    besideLongSteps(other, _ -> assertThat(computing).succeedsWithin(Duration.ofSeconds(30)));
  }

  /** Runs the check on two threads, beside four phrases that are each one very long step. */
  private void besideLongSteps(Path other, Consumer<TestIndex> check) throws IOException {
    var abandoned = new AtomicBoolean();
    try (var busy =
        new TestIndex(other, changes.collection, TestIndex.settings(2, ROOMY), DiskGate.OPEN)) {
      busy.apply(changes.puts(20, "0 ".repeat(200_000)));
      var phrase =
          new Query.Phrase(
              "body", Collections.nCopies(60, "0"), IntStream.range(0, 60).boxed().toList(), 1000);
      var search = Search.top(phrase, 20, Fetch.NOTHING);
      Finding measured = busy.run(busy.measureOf(phrase), busy.all);
      var task = new Task.Rank(search, ((Finding.Measured) measured).statistics(), 0);
      List<TestJob> endless =
          Stream.<TestJob>generate(
                  () ->
                      new TestJob(task, busy.all) {
                        @Override
                        public boolean abandoned() {
                          return abandoned.get();
                        }

                        @Override
                        public void computed(long nanos) {
                          if (nanos > 0 && !finding.isDone()) {
                            computing.complete(null);
                          }
                        }
                      })
              .limit(4)
              .toList();
      try {
        endless.forEach(job -> busy.node.searcher().search(List.of(job)));

        check.accept(busy);
        assertThat(endless).noneMatch(job -> job.finding.isDone());
      } finally {
        abandoned.set(true);
      }
      for (TestJob job : endless) {
        await(job.finding);
        assertThat(job.declined()).isEqualTo(busy.all);
      }
    }
  }

  @Test
  void aSearchThatOverrunsItsFirstTurnStartsAgainAndIsAnswered() {
    index.apply(changes.puts(3, "0 ".repeat(100_000)));
    var phrase =
        new Query.Phrase(
            "body", Collections.nCopies(20, "0"), IntStream.range(0, 20).boxed().toList(), 5);
    var search = new Search(phrase, 20, List.of(), null, 100, List.of(), Fetch.NOTHING);
    Finding measured = index.run(index.measureOf(phrase), index.all);

    var found =
        (Finding.Ranked)
            index.run(
                new Task.Rank(search, ((Finding.Measured) measured).statistics(), 0), index.all);

    assertThat(found.total()).isEqualTo(3);
    assertThat(found.hits()).map(Hit::id).containsExactly("d0", "d1", "d2");
  }

  private void putKinds(String id, String values) {
    index.apply(List.of(changes.putJson(id, "{\"kind\": [" + values + "]}")));
  }

  private static String spread(int count, int gapMillis) {
    return IntStream.range(0, count)
        .mapToObj(i -> "\"" + Instant.ofEpochMilli((long) i * gapMillis) + "\"")
        .collect(joining(","));
  }

  private static Task countKinds() {
    List<Facet> facets = List.of(new Facet.ByValue("kind"));
    var search = new Search(new Query.MatchAll(), 0, List.of(), null, 0, facets, Fetch.NOTHING);
    return new Task.Rank(search, Statistics.NONE, 0);
  }

  private static Task top(Query query) {
    return new Task.Rank(Search.top(query, 20, Fetch.SOURCE), Statistics.NONE, 0);
  }

  private static String numbered(int count, String format, String separator) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(joining(separator));
  }
}
