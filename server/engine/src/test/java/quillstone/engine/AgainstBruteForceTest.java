package quillstone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.analysis.AnalyzerSpec;
import quillstone.analysis.ThirdReading;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.HitOrder;
import quillstone.model.search.Query;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Search;
import quillstone.model.search.Slice;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.search.WordCounts;
import quillstone.model.search.WordSlices;
import quillstone.model.store.ShardExport;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.Findings;
import quillstone.testkit.search.OddDocuments;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

class AgainstBruteForceTest {
  @TempDir Path folder;
  private BruteForce bruteForce = new BruteForce(RandomCorpus.RICH_MAPPING);

  static IntStream oddSeeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 6));
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyAnswerIsRightThroughUpdatesFlushesMergesAndCrashes(int seed) throws IOException {
    checkHistory(seed, RandomCorpus.RICH_MAPPING);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("oddSeeds")
  void soItIsWithSeveralTermsAtOnePosition(int seed) throws IOException {
    checkHistory(
        seed,
        """
        {"type":"custom","tokenizer":{"type":"standard"},"filter":[{"type":"stop"},
         {"type":"ngram","min_gram":2,"max_gram":3,"preserve_original":true}]}""");
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1})
  void soItIsWithEmptyTerms(int seed) throws IOException {
    checkHistory(
        seed,
        ThirdReading.marked(
            """
            {"type":"custom","tokenizer":{"type":"standard"},
             "filter":[{"type":"pattern_replace","pattern":"^(the|order)$"}]}"""));
  }

  private void checkHistory(int seed, String analyzer) throws IOException {
    var spec = new AnalyzerSpec("own", analyzer);
    List<Mapping.Field> fields =
        RandomCorpus.RICH_MAPPING.fields().stream()
            .map(field -> field.type() == Mapping.Type.TEXT ? field.withAnalyzer(spec) : field)
            .toList();
    checkHistory(seed, new Mapping(fields, 1.2f, 0.75f));
  }

  /** In a written segment, common words have pairs, and here two such share their positions. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("oddSeeds")
  void phrasesFindBothFormsOfACommonWordWithAnOkina(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    var collection = new CollectionSpec("a", 1, Mapping.DEFAULT);
    bruteForce = new BruteForce(Mapping.DEFAULT);
    List<String> words = List.of("a", "e'e", "ee", "i", "eʻe");
    Supplier<String> value =
        () ->
            random.ints(4, 0, words.size()).mapToObj(words::get).collect(joining(" ", "\"", "\""));
    var documents = new ArrayList<Change>();
    for (int id = 0; id < 300; id++) {
      // A second value has positions past the document's length.
      String source =
          "{\"body\":[%s]}".formatted(value.get() + (seed % 2 == 0 ? "" : "," + value.get()));
      var version = new Version(false, 0, new Stamp(1, 1, id));
      documents.add(new Change(collection.keyOf("d" + id), version, source.getBytes(UTF_8)));
    }
    try (var index = new TestIndex(folder, collection, TestIndex.ROOMY)) {
      index.apply(documents);
      index.checkpoint();
      for (int pair = 0; pair < 16; pair++) {
        List<String> terms = List.of(words.get(pair / 4), words.get(pair % 4));
        var phrase = new Query.Phrase("body", terms, List.of(0, 1), 0);
        checkSearch(index, documents, index.all, Search.top(phrase, 300, Fetch.NOTHING), random);
      }
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("oddSeeds")
  void spansAndIntervalsAreLucenesInSegmentsAndInTheBuffer(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    var collection = new CollectionSpec("a", 1 + seed % 3, RandomCorpus.RICH_MAPPING);
    var corpus = new RandomCorpus(random, collection.mapping(), collection.shardCount());
    var queries = new RandomQueries(random, corpus);
    try (var index = new TestIndex(folder, collection, TestIndex.ROOMY)) {
      index.apply(corpus.churn(900));
      index.checkpoint();
      index.apply(corpus.churn(100));
      for (int i = 0; i < 80; i++) {
        checkSearch(
            index, corpus.documents(), index.all, queries.search(queries.proximity()), random);
      }
    }
  }

  private void checkHistory(int seed, Mapping mapping) throws IOException {
    var random = new SplittableRandom(seed);
    var collection = new CollectionSpec("a", 1 + random.nextInt(6), mapping);
    bruteForce = new BruteForce(mapping);
    var corpus = new RandomCorpus(random, collection.mapping(), collection.shardCount());
    var queries = new RandomQueries(random, corpus);
    var log = new ArrayList<Change>();
    try (var index = new TestIndex(folder, collection, (64 << 10) << random.nextInt(6))) {
      for (int round = 0; round < 20; round++) {
        var changes = new ArrayList<>(corpus.churn(1 + random.nextInt(2 << random.nextInt(10))));
        log.addAll(changes);
        Collections.shuffle(changes, random);
        index.apply(changes);
        switch (random.nextInt(8)) {
          case 0, 1 -> {
            index.checkpoint();
            log.clear();
          }
          case 2 -> await(index.node.tidy());
          case 3 -> {
            index.restart();
            index.apply(log);
          }
          case 5 -> await(index.store().erase(index.all, 0));
          case 4 -> index.apply(changes);
          case 6 -> moveAwayAndBack(index, random.nextInt(collection.shardCount()));
          default -> {}
        }
        checkStore(index, corpus.documents(), 1 + random.nextInt(200));
        checkWords(
            index, corpus.documents(), index.all.filter(s -> s == 0 || s % 2 == seed % 3), round);
        for (int i = 0; i < 15; i++) {
          ShardSet some = index.all.filter(shard -> shard == 0 || random.nextInt(4) > 0);
          Search search = queries.search(random.nextBoolean() ? queries.plain() : queries.any());
          checkSearch(index, corpus.documents(), some, search, random);
        }
        checkListsOfTerms(index, corpus, new SplittableRandom(100L * seed + round));
        checkLaterTermsAndSlices(index, corpus, new SplittableRandom(100L * seed + round));
      }
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("oddSeeds")
  void oddDocumentsAreRightInAnEmptyBufferAndWhereverTheyGoNext(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    var collection = new CollectionSpec("a", 1 + random.nextInt(2), OddDocuments.mapping(random));
    bruteForce = new BruteForce(collection.mapping());
    var corpus = RandomCorpus.odd(random, collection.mapping(), collection.shardCount());
    try (var index = new TestIndex(folder.resolve("new"), collection, TestIndex.ROOMY)) {
      for (int round = 0; round < 20; round++) {
        List<Change> one = round % 4 == 3 ? corpus.churn(1) : corpus.add(1);
        index.apply(one);
        checkAll(index, corpus, random);
        switch (random.nextInt(6)) {
          case 0 -> {
            index.restart();
            index.apply(one);
          }
          case 1 -> moveAwayAndBack(index, one.getFirst().key().shard());
          case 2 -> await(index.node.tidy());
          default -> {}
        }
        index.checkpoint();
        checkAll(index, corpus, random);
      }
      index.apply(corpus.churn(100));
      await(index.store().erase(index.all, 0));
      await(index.node.tidy());
      checkAll(index, corpus, random);
    }
    FirstReleaseFolder.write(folder.resolve("old"), collection, corpus.documents());
    try (var migrated =
        new TestIndex(folder.resolve("old"), collection, 1 << random.nextInt(10, 24))) {
      checkAll(migrated, corpus, random);
    }
  }

  private void checkAll(TestIndex index, RandomCorpus corpus, SplittableRandom random) {
    var queries = new RandomQueries(random, corpus);
    checkStore(index, corpus.documents(), 50);
    checkWords(index, corpus.documents(), index.all, random.nextInt(20));
    for (int i = 0; i < 4; i++) {
      checkSearch(index, corpus.documents(), index.all, queries.search(queries.any()), random);
    }
  }

  /** The shard's old versions stay in the segments that it shared, and must not be seen. */
  private static void moveAwayAndBack(TestIndex index, int shard) {
    try (ShardExport export = Copies.export(index, shard)) {
      await(index.store().drop(ShardSet.of(shard)));
      await(Copies.deliver(export, index).finish());
    }
  }

  private static void checkStore(TestIndex index, Collection<Change> truth, int page) {
    List<Change> expected =
        truth.stream()
            .sorted(Comparator.comparing(change -> change.key().id(), HitOrder::compareText))
            .toList();
    List<Change> read =
        await(index.store().read(expected.stream().map(Change::key).toList(), Long.MAX_VALUE));
    for (int i = 0; i < read.size(); i++) {
      assertThat(read.get(i).head()).isEqualTo(expected.get(i).head());
      assertThat(read.get(i).body()).isEqualTo(expected.get(i).body());
    }
    for (int shard : index.all) {
      assertThat(index.scan(shard, page))
          .isEqualTo(in(ShardSet.of(shard), expected).stream().map(Change::head).toList());
      assertThat(await(index.store().takedowns(shard, "d2", page)))
          .isEqualTo(
              index.scan(shard, page).stream()
                  .filter(
                      head ->
                          head.version().takenDown()
                              && HitOrder.compareText(head.key().id(), "d2") > 0)
                  .limit(page)
                  .toList());
    }
  }

  private void checkSearch(
      TestIndex index,
      Collection<Change> truth,
      ShardSet shards,
      Search search,
      SplittableRandom random) {
    List<Change> documents = in(shards, truth);
    Statistics statistics = bruteForce.statistics(search.query(), truth);
    check(index, index.measureOf(search.query()), shards, documents);
    var first =
        (Finding.Ranked) check(index, new Task.Rank(search, statistics, 0), shards, documents);
    if (!first.hits().isEmpty()) {
      var hit = first.hits().get(random.nextInt(first.hits().size()));
      Task next =
          search.sort().isEmpty()
              ? new Task.Rank(search, statistics, hit.score())
              : new Task.Rank(RandomQueries.after(search, hit), statistics, 0);
      check(index, next, shards, documents);
    }
    checkTextOfFirstHits(index, documents, shards, search, statistics);
    List<Key> keys = truth.stream().skip(first.total()).limit(12).map(Change::key).toList();
    check(index, new Task.Read(keys, search.fetch(), search.query()), shards, documents);
  }

  /** A search that is split has text for the first hits of each part. */
  private void checkTextOfFirstHits(
      TestIndex index,
      List<Change> documents,
      ShardSet shards,
      Search search,
      Statistics statistics) {
    IntFunction<Task.Rank> task =
        hits ->
            new Task.Rank(
                Search.top(search.query(), 20, Fetch.SOURCE.ofFirst(hits)), statistics, 0);
    List<String> withText = Findings.describe(bruteForce.rank(task.apply(20), documents).hits());
    List<String> stamped = Findings.describe(bruteForce.rank(task.apply(0), documents).hits());

    List<String> found =
        Findings.describe(((Finding.Ranked) index.run(task.apply(1), shards)).hits());

    assertThat(found).hasSameSizeAs(withText);
    for (int i = 0; i < found.size(); i++) {
      assertThat(found.get(i)).isIn(withText.get(i), i == 0 ? "" : stamped.get(i));
    }
    assertThat(found.stream().filter(withText::contains)).hasSizeLessThanOrEqualTo(shards.size());
  }

  private void checkListsOfTerms(TestIndex index, RandomCorpus corpus, SplittableRandom random) {
    var queries = new RandomQueries(random, corpus);
    ShardSet some = index.all.filter(shard -> shard == 0 || random.nextInt(4) > 0);
    var patterns = Stream.generate(queries::pattern).limit(6).toList();
    check(index, new Task.Expand(patterns, null), some, in(some, corpus.documents()));
    checkSearch(index, corpus.documents(), some, queries.search(queries.ranges()), random);
    var filters = new RandomQueries(new SplittableRandom(patterns.hashCode()), corpus);
    for (Query among : List.of(filters.plain(), filters.ranges(), filters.any())) {
      check(index, new Task.Expand(patterns, among), some, in(some, corpus.documents()));
      var named = List.copyOf(ScoredTerms.of(Search.top(filters.plain(), 1, Fetch.NOTHING)));
      check(index, new Task.Expand(patterns, among, named), some, in(some, corpus.documents()));
    }
  }

  /** The terms are listed while only half of the documents are there. */
  private void checkLaterTermsAndSlices(
      TestIndex index, RandomCorpus corpus, SplittableRandom random) {
    var queries = new RandomQueries(random, corpus);
    List<Change> all = List.copyOf(corpus.documents());
    List<Change> earlier = all.stream().filter(_ -> random.nextBoolean()).toList();
    Search drafted =
        queries
            .search(queries.draft())
            .within(random.nextBoolean() ? null : Slice.ofIds(random.nextInt(7), 7))
            .keptToSlice(index.all.size());
    var resolver =
        bruteForce.resolver(drafted, bruteForce.statistics(drafted.query(), earlier), earlier);
    var task = new Task.Rank(resolver.resolve(drafted), resolver.statistics(), 0);

    check(index, task, index.all, all);

    var now = bruteForce.resolver(drafted, Statistics.NONE, all);
    var fresh = new Task.Rank(now.resolve(drafted.withClosedLists()), Statistics.NONE, 0);
    if (now.cutTerms() == 0) {
      assertThat(bruteForce.rank(task, all).total()).isEqualTo(bruteForce.rank(fresh, all).total());
    }
  }

  /** The twenty rounds go through all the slices. */
  private void checkWords(TestIndex index, Collection<Change> truth, ShardSet shards, int round) {
    List<Change> documents = in(shards, truth);
    for (int slice = round; slice < WordSlices.COUNT; slice += 20) {
      var whole = new Task.Tally(slice, new byte[0], Integer.MAX_VALUE);
      var found = (Finding.Tallied) check(index, whole, shards, documents);
      var joined = new WordCounts.Builder(found.totals().size());
      for (byte[] from = new byte[0]; from != null; ) {
        var some = (Finding.Tallied) index.run(new Task.Tally(slice, from, 1 + round), shards);
        some.addTo(joined, 1);
        from = some.end();
      }
      Findings.assertAgree(
          whole, found, new Finding.Tallied(found.totals(), List.of(joined.build()), null));
    }
  }

  private Finding check(TestIndex index, Task task, ShardSet shards, List<Change> documents) {
    Finding found = index.run(task, shards);
    Findings.assertAgree(task, bruteForce.run(task, documents), found);
    return found;
  }

  private static List<Change> in(ShardSet shards, Collection<Change> changes) {
    return changes.stream().filter(change -> shards.contains(change.key().shard())).toList();
  }
}
