package quillstone.search.match;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.search.TestSegments.describe;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.search.TestSegments;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

/** Every hit, score and count equals that of reading all documents. */
class RankingTest {
  private int shardCount = 12;

  /** A search of some shards has one in so many. */
  private int shardSpacing = 3;

  private SplittableRandom random;
  private Mapping mapping;
  private BruteForce bruteForce;
  private RandomCorpus corpus;
  private RandomQueries queries;
  private TestSegments segments;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 10));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anyQueryOnAnySegments(int seed) {
    start(seed, RandomCorpus.RICH_MAPPING);
    for (int round = 0; round < 4; round++) {
      segments.apply(corpus.add(random.nextInt(1 << random.nextInt(4, 12))));
      segments.flush(random.nextInt(3));
      segments.apply(corpus.churn(random.nextInt(300)));
      checkRandomQueries(40);
    }
  }

  @ParameterizedTest(name = "k1 {0}, b {1}")
  @CsvSource({"0, 0.75", "1.2, 0", "1.2, 1", "1000, 0.5"})
  void extremeParameters(float k1, float b) {
    start(1, new Mapping(RandomCorpus.RICH_MAPPING.fields(), k1, b));
    segments.apply(corpus.add(600));
    segments.flush(0);
    segments.apply(corpus.churn(100));
    checkRandomQueries(100);
  }

  @Test
  void aSegmentOfSeveralWindows() {
    start(Integer.getInteger("seed", 2), Mapping.DEFAULT);
    segments.apply(corpus.add(70_000));
    segments.flush(0);
    segments.apply(corpus.churn(3000));
    checkRandomQueries(Integer.getInteger("queries", 24));
  }

  /** Their sums are added up in whole units, and the likeliest hits are scored first. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void longDisjunctions(int seed) {
    start(seed, RandomCorpus.RICH_MAPPING);
    segments.apply(corpus.add(3000));
    segments.flush(0);
    segments.apply(corpus.churn(200));
    List<Change> documents = List.copyOf(corpus.documents());
    for (int i = 0; i < 8; i++) {
      Query first = manyAlternatives();
      Query query =
          switch (i % 4) {
            case 0 -> first;
            case 1 -> new Query.DisMax(List.of(first, manyAlternatives()), 0);
            case 2 -> new Query.DisMax(List.of(first, manyAlternatives()), 0.3f);
            default ->
                new Query.Bool(List.of(first), List.of(), List.of(queries.any()), List.of(), 0);
          };
      check(query, segments.views(), documents);
    }
  }

  /** Most documents tie, whether the scores are whole numbers or not. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void sumsOfConstantScores(int seed) {
    start(seed, Mapping.DEFAULT);
    segments.apply(corpus.add(3000));
    segments.flush(0);
    List<Change> documents = List.copyOf(corpus.documents());
    for (float step : new float[] {1, 1, 0.5f, 0.1f, 1e-9f}) {
      List<Query> many =
          Stream.generate(() -> new Query.ConstantScore(queries.plain()))
              .<Query>map(query -> new Query.Boost(query, 1 + step * random.nextInt(2)))
              .limit(random.nextInt(2, 14))
              .toList();
      check(new Query.Bool(List.of(), many, List.of(), List.of(), 1), segments.views(), documents);
    }
  }

  /** A short range or a prefix has fewer documents than any word, and gives the candidates. */
  @Test
  void filtersThatAreRarerThanTheWords() {
    start(6, Mapping.DEFAULT);
    addSegments(2, 3000);
    for (int i = 0; i < 40; i++) {
      List<Query> words =
          Stream.generate(() -> queries.term(mapping.field("body")))
              .<Query>map(term -> term)
              .limit(3)
              .toList();
      Query filter =
          i % 2 == 0
              ? someDays()
              : new Query.Wildcard(
                  "title", ((Query.Term) queries.term(mapping.field("title"))).text() + "*");
      check(
          new Query.Bool(List.of(), words, List.of(filter), List.of(), i % 3 == 0 ? 0 : 1),
          segments.views(),
          corpus.documents());
    }
  }

  /** A pass meets the copies of a form, ranks those with the lowest ids, and leaves the rest. */
  @Test
  void thousandsOfCopiesOfAForm() {
    start(7, Mapping.DEFAULT);
    shardSpacing = 1;
    var documents = new ArrayList<Change>();
    for (int i = 0; i < 9000; i++) {
      String form =
          random.nextInt(900) == 0 ? "notice of appeal" : "notice of appeal " + letters(1);
      String body = random.nextInt(6) == 0 ? form : "of " + letters(3);
      byte[] source = "{\"body\":\"%s\"}".formatted(body).getBytes(UTF_8);
      documents.add(new Change(Key.of("d" + i, shardCount), Version.NONE, source));
    }
    segments.apply(documents.subList(0, 8600));
    segments.flush(0);
    segments.apply(documents.subList(8600, 9000));
    segments.flush(0);
    segments.apply(documents.subList(1000, 1060));
    for (int i = 0; i < 36; i++) {
      List<Query> words = List.of(new Query.Term("body", "notice"), new Query.Term("body", "of"));
      Query query =
          switch (i % 3) {
            case 0 -> new Query.Bool(words, List.of(), List.of(), List.of(), 0);
            case 1 -> new Query.Bool(List.of(), words, List.of(), List.of(), 1);
            default -> new Query.Phrase("body", List.of("notice", "appeal"), List.of(0, 2), 0);
          };
      check(query, segments.views(), documents);
    }
  }

  /** Passes drop the copies of a form by a model, among copies that differ in every way. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void hundredsOfCopiesAndNearCopies(int seed) {
    start(seed, Mapping.DEFAULT);
    List<String> form = List.of("notice", "of", "appeal", "filed", "of", "late");
    Supplier<String> word = () -> form.get(random.nextInt(form.size()));
    var documents = new ArrayList<Change>();
    for (int i = 0; i < 5000; i++) {
      boolean isCopy = random.nextInt(3) == 0;
      var body = new ArrayList<>(isCopy ? form : letters(random.nextInt(1, 12)));
      if (random.nextInt(isCopy ? 40 : 20) == 0) {
        body.set(random.nextInt(body.size()), word.get());
      }
      body.addAll(letters(random.nextInt(30) == 0 ? 2 : 1));
      String title =
          isCopy && random.nextInt(30) > 0 ? "notice" : random.nextInt(200) == 0 ? word.get() : "x";
      byte[] source =
          "{\"title\":\"%s\",\"body\":\"%s\"}"
              .formatted(title, String.join(" ", body))
              .getBytes(UTF_8);
      documents.add(new Change(Key.of("d" + i, shardCount), Version.NONE, source));
    }
    segments.apply(documents.subList(0, 2500));
    segments.flush(0);
    segments.apply(documents.subList(2500, 5000));
    Supplier<Query> leaf =
        () ->
            switch (random.nextInt(8)) {
              case 0 -> new Query.Phrase("body", form.subList(0, 2), List.of(0, 1), seed % 2);
              case 1 -> new Query.Wildcard("body", word.get() + "*");
              case 2 -> new Query.Term("body", letters(1).getFirst());
              case 3, 4 ->
                  new Query.DisMax(
                      List.of(
                          new Query.Term("title", word.get()), new Query.Term("body", word.get())),
                      random.nextInt(3) == 2 ? 0.3f : 0);
              default -> new Query.Term("body", word.get());
            };
    IntFunction<List<Query>> some =
        most -> Stream.generate(leaf).limit(random.nextInt(most + 1)).toList();
    for (int i = 0; i < 25; i++) {
      List<Query> should = Stream.concat(Stream.of(leaf.get()), some.apply(2).stream()).toList();
      List<Query> mustNot = List.of(new Query.Term("body", "e"));
      var query = new Query.Bool(some.apply(2), should, List.of(), mustNot.subList(0, i % 2), 0);
      check(query, segments.views(), documents);
    }
  }

  /** Dates leave a little of each shard, and the copies of a form tie in every window. */
  @Test
  void filtersAndTiesInManyLargeShards() {
    shardCount = 30;
    start(Integer.getInteger("seed", 8), Mapping.DEFAULT);
    var documents = new ArrayList<Change>();
    for (int i = 0; i < 140_000; i++) {
      String body =
          random.nextInt(9) == 0
              ? "notice of appeal"
              : String.join(" ", letters(random.nextInt(1, 4))) + " w" + random.nextInt(40);
      byte[] source =
          "{\"body\":\"%s\",\"published\":\"%s\"}"
              .formatted(body, LocalDate.ofEpochDay(random.nextInt(-700, 700)))
              .getBytes(UTF_8);
      documents.add(new Change(Key.of("d" + i, shardCount), Version.NONE, source));
    }
    segments.apply(documents);
    segments.flush(0);
    segments.apply(documents.subList(1000, 1300));
    assertThat(segments.views().getFirst().segment().hasZones()).isTrue();
    for (int i = 0; i < Integer.getInteger("queries", 12); i++) {
      Stream<String> others = random.ints(i % 2 == 0 ? 30 : 0, 0, 40).mapToObj(n -> "w" + n);
      List<Query> words =
          Stream.concat(Stream.of("notice", "a", "of").skip(i % 2), others)
              .<Query>map(word -> new Query.Term("body", word))
              .toList();
      List<Query> filters = i % 3 == 0 ? List.of() : List.of(someDays());
      check(new Query.Bool(List.of(), words, filters, List.of(), 1), segments.views(), documents);
    }
  }

  private Query someDays() {
    long first = DAYS.toMillis(random.nextInt(-21, 21) * 17L);
    return new Query.Range("published", first, first + DAYS.toMillis(random.nextInt(20) * 17L));
  }

  private Query manyAlternatives() {
    List<Query> many =
        Stream.generate(
                () ->
                    random.nextInt(8) == 0
                        ? queries.any()
                        : queries.term(mapping.fields().get(random.nextInt(2))))
            .<Query>map(query -> new Query.Boost(query, 1 << random.nextInt(4)))
            .limit(random.nextInt(8, 60))
            .toList();
    return new Query.Bool(List.of(), many, List.of(), List.of(), 1);
  }

  /** Their tiers end at different scores, and one pass reads them all. */
  @Test
  void severalSegmentsOfALikeSize() {
    start(Integer.getInteger("seed", 3), Mapping.DEFAULT);
    addSegments(4, 5000);
    checkRandomQueries(Integer.getInteger("queries", 60));
  }

  /** Filters on the fields that order the shards leave ranges of documents. */
  @ParameterizedTest(name = "{0} shards")
  @ValueSource(ints = {1, 2})
  void filtersOnLargeShards(int shards) {
    shardCount = shards;
    shardSpacing = 2;
    List<Mapping.Sort> sort =
        shards == 1
            ? List.of()
            : List.of(new Mapping.Sort("kind", true), new Mapping.Sort("published", false));
    start(
        shards,
        new Mapping(
            Mapping.DEFAULT.fields(),
            1.2f,
            0.75f,
            List.of(),
            false,
            List.of(),
            "",
            List.of(),
            null,
            sort));
    addSegments(2, 2600 * shards);
    segments.flush(2);
    segments.apply(corpus.churn(200));
    assertThat(segments.views().getFirst().segment().hasZones()).isTrue();
    for (int i = 0; i < 60; i++) {
      List<Query> filters =
          Stream.generate(
                  () -> random.nextBoolean() ? queries.term(mapping.field("kind")) : someDays())
              .limit(random.nextInt(1, 4))
              .toList();
      Query wanted = i % 5 == 0 ? manyAlternatives() : queries.plain();
      var query = new Query.Bool(List.of(wanted), List.of(), filters, List.of(), 0);
      check(i % 7 == 0 ? filters.getFirst() : query, segments.views(), corpus.documents());
    }
  }

  @Test
  void aFewOfManyShards() {
    shardCount = 200;
    shardSpacing = 40;
    start(Integer.getInteger("seed", 4), Mapping.DEFAULT);
    addSegments(2, 5000);
    checkRandomQueries(Integer.getInteger("queries", 120));
  }

  @Test
  void aQueryTooWideToBindToAllSegmentsAtOnce() {
    start(5, Mapping.DEFAULT);
    addSegments(8, 60);
    for (int i = 0; i < 10; i++) {
      List<Query> many = Stream.generate(queries::plain).limit(300).toList();
      List<Query> must = i % 2 == 0 ? List.of() : List.of(queries.plain());
      var query = new Query.Bool(must, many, List.of(), List.of(), 0);
      check(query, segments.views(), corpus.documents());
    }
  }

  /** Impacts do not tell such frequencies, and the words of a phrase repeat in every way. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void longTextsOfFewWords(int seed) {
    start(seed, Mapping.DEFAULT);
    var documents = new ArrayList<Change>();
    for (int i = 0; i < 60; i++) {
      String body = String.join(" ", letters(1 + random.nextInt(1 << random.nextInt(2, 12))));
      byte[] source = "{\"body\":\"%s\"}".formatted(body).getBytes(UTF_8);
      documents.add(new Change(Key.of("d" + i, shardCount), Version.NONE, source));
    }
    segments.apply(documents.subList(0, 50));
    segments.flush(0);
    segments.apply(documents.subList(50, 60));
    for (int i = 0; i < 30; i++) {
      List<String> words = letters(random.nextInt(1, 6));
      int[] positions =
          random.ints(0, words.size() + 1).distinct().limit(words.size()).sorted().toArray();
      Query query =
          words.size() == 1
              ? new Query.Term("body", words.getFirst())
              : new Query.Phrase(
                  "body",
                  words,
                  IntStream.of(positions).boxed().toList(),
                  Math.max(0, random.nextInt(-4, 8)));
      check(query, segments.views(), documents);
    }
  }

  @Test
  void longPhrasesWithSlopInWhichSeveralWordsRepeat() {
    start(1, Mapping.DEFAULT);
    var documents = new ArrayList<Change>();
    for (int i = 0; i < 30; i++) {
      byte[] source = "{\"body\":\"%s\"}".formatted(String.join(" ", letters(120))).getBytes(UTF_8);
      documents.add(new Change(Key.of("d" + i, shardCount), Version.NONE, source));
    }
    segments.apply(documents);
    segments.flush(0);
    for (int i = 0; i < 40; i++) {
      List<String> words = letters(random.nextInt(6, 14));
      List<Integer> positions = IntStream.range(0, words.size()).boxed().toList();
      check(new Query.Phrase("body", words, positions, 20), segments.views(), documents);
    }
  }

  private void start(int seed, Mapping chosen) {
    random = new SplittableRandom(seed);
    mapping = chosen;
    bruteForce = new BruteForce(mapping);
    corpus = new RandomCorpus(random, mapping, shardCount);
    queries = new RandomQueries(random, corpus);
    segments = new TestSegments(mapping);
  }

  private void addSegments(int count, int documents) {
    for (int i = 0; i < count; i++) {
      segments.apply(corpus.add(documents));
      segments.flush(0);
    }
    segments.apply(corpus.churn(documents / 10));
  }

  private List<String> letters(int count) {
    return Stream.generate(() -> Character.toString('a' + random.nextInt(1 + random.nextInt(5))))
        .limit(count)
        .toList();
  }

  private void checkRandomQueries(int count) {
    List<SegmentView> views = segments.views();
    List<Change> documents = List.copyOf(corpus.documents());
    // What is written after a snapshot must not show in it.
    segments.apply(corpus.churn(20));
    for (int i = 0; i < count; i++) {
      Query query =
          switch (random.nextInt(8)) {
            case 0 -> {
              List<Query> many =
                  Stream.generate(queries::plain).limit(random.nextInt(3, 12)).toList();
              yield new Query.Bool(
                  List.of(), many, List.of(), List.of(), Math.max(0, random.nextInt(-8, 6)));
            }
            case 1, 2, 3 -> queries.plain();
            default -> queries.any();
          };
      check(query, views, documents);
    }
  }

  private void check(Query query, List<SegmentView> views, Collection<Change> documents) {
    ShardSet all = ShardSet.range(0, shardCount);
    ShardSet shards =
        random.nextBoolean() ? all : all.filter(_ -> random.nextInt(shardSpacing) == 0);
    List<Change> searched =
        documents.stream().filter(change -> shards.contains(change.key().shard())).toList();
    // Statistics may be of other documents than the segments', with another average length.
    Statistics statistics =
        bruteForce.statistics(
            query, random.nextBoolean() ? documents : documents.stream().limit(5).toList());
    var search = Search.top(query, List.of(1, 3, 20, 100).get(random.nextInt(4)), Fetch.NOTHING);
    Finding.Ranked expected =
        bruteForce.rank(new Task.Rank(search, statistics, ScoreFloor.NONE), searched);
    ScoreFloor floor =
        expected.hits().isEmpty() || random.nextBoolean()
            ? ScoreFloor.NONE
            : ScoreFloor.at(expected.hits().get(random.nextInt(expected.hits().size())));
    List<String> hits =
        expected.hits().stream()
            .filter(hit -> floor.admits(hit.score(), hit.id()))
            .map(hit -> hit.id() + " " + hit.score())
            .toList();

    var plan = new QueryPlan(new CollectionSpec("test", shardCount, mapping), query, statistics);
    var ranked = new TopScores(search.limit(), floor);
    var rankedByPasses = new TopScores(search.limit(), floor);
    var rankedAmongMatches = new TopScores(search.limit(), floor);
    var nextPage = new TopScores(search.limit() - hits.size(), ScoreFloor.NONE, floor);
    var nextPageByPasses = new TopScores(search.limit() - hits.size(), ScoreFloor.NONE, floor);
    new PassRanker(plan, views, shards, nextPageByPasses).rankAll();
    long total = 0;
    new PassRanker(plan, views, shards, rankedByPasses).rankAll();
    for (SegmentView view : views) {
      var ranking = new SegmentSearch(plan, view, shards);
      while (ranking.nextWindow()) {
        ranking.rankWindow(ranked);
      }
      // A search that has counted enough turns to passes in the middle of a segment.
      var paging = new SegmentSearch(plan, view, shards, nextPage.barScore());
      if (random.nextBoolean() && paging.nextWindow(Long.SIZE)) {
        paging.rankWindow(nextPage);
      }
      PassRanker rest = paging.turnToPasses(nextPage);
      if (rest != null) {
        rest.rankAll();
      }
      var counting = new SegmentSearch(plan, view, shards);
      while (counting.nextWindow()) {
        total += counting.retainMatches().count();
        counting.rankWindow(rankedAmongMatches);
      }
    }

    assertThat(describe(nextPage))
        .as("%s", query)
        .isEqualTo(
            expected.hits().stream()
                .skip(hits.size())
                .map(hit -> hit.id() + " " + hit.score())
                .toList());
    assertThat(describe(nextPageByPasses)).as("%s", query).isEqualTo(describe(nextPage));
    assertThat(total).as("%s", query).isEqualTo(expected.total());
    assertThat(describe(ranked)).as("%s", query).isEqualTo(hits);
    assertThat(describe(rankedByPasses)).as("%s", query).isEqualTo(hits);
    assertThat(describe(rankedAmongMatches)).as("%s", query).isEqualTo(hits);
  }
}
