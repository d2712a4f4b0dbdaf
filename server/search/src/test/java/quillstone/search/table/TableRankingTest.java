package quillstone.search.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.analysis.AnalyzerSpec;
import quillstone.analysis.ThirdReading;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Version;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.search.account.SearchAccount;
import quillstone.search.match.ScoredDoc;
import quillstone.search.sieve.TableRanker;
import quillstone.search.sieve.TableSearch;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.PlainIndex;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

/** Every hit and score that a table gives equals that of reading all documents. */
class TableRankingTest {
  private static final int SHARDS = 12;

  private SplittableRandom random;
  private Mapping mapping;
  private BruteForce bruteForce;
  private RandomCorpus corpus;
  private RandomQueries queries;
  private TestFeed feed;
  private int asked;
  private int answered;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 3));
  }

  @AfterEach
  void manyQueriesWereTheTables() {
    feed.close();
    assertThat(answered).isGreaterThan(asked / 3);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anyQueryThroughWritesFlushesAndMerges(int seed) {
    start(seed, RandomCorpus.RICH_MAPPING);
    feed.apply(corpus.add(1 << random.nextInt(6, 12)));
    feed.flush(0);
    feed.apply(corpus.churn(100));
    feed.tier.rebuild();
    for (int round = 0; round < 4; round++) {
      List<SegmentView> views = churnAndSearch();
      List<Change> documents = List.copyOf(corpus.documents());
      // What is written after a snapshot must not show in it.
      var _ = churnAndSearch();
      feed.flush(random.nextInt(3));
      for (int i = 0; i < 50; i++) {
        check(random.nextInt(3) == 0 ? queries.plain() : queries.any(), views, documents);
      }
    }
  }

  @ParameterizedTest(name = "k1 {0}, b {1}")
  @CsvSource({"0, 0.75", "1.2, 0", "1.2, 1", "1000, 0.5"})
  void extremeParameters(float k1, float b) {
    start(1, new Mapping(RandomCorpus.RICH_MAPPING.fields(), k1, b));
    checkAll(corpus.add(400), 80, queries::any);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void longDisjunctions(int seed) {
    start(seed, RandomCorpus.RICH_MAPPING);
    Supplier<Query> term = () -> queries.term(mapping.fields().get(random.nextInt(2)));
    Supplier<Query> clause =
        () ->
            new Query.Boost(
                random.nextInt(8) == 0 ? queries.plain() : term.get(), 1 << random.nextInt(4));
    checkAll(corpus.add(1500), 8, () -> combined(() -> any(some(8, 60, clause))));
  }

  /** Impacts do not tell such frequencies, and the words of a phrase repeat in every way. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void longTextsOfFewWords(int seed) {
    start(seed, Mapping.DEFAULT);
    Supplier<String> letter = () -> Character.toString('a' + random.nextInt(1 + random.nextInt(5)));
    checkAll(texts(60, 11, letter), 60, () -> combined(() -> phrase(letter)));
  }

  /** They differ only at or after the ends of keys' pieces, as do the ids after their starts. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void longWordsAndTheirPrefixes(int seed) {
    start(seed, Mapping.DEFAULT);
    Supplier<String> word =
        () ->
            "a".repeat(random.nextInt(2, 25))
                + String.join("", some(0, 3, () -> random.nextBoolean() ? "b" : "я"));
    Supplier<Query> prefix =
        () -> {
          String whole = word.get() + "aa";
          return new Query.Wildcard(
              "body", whole.substring(0, Math.min(whole.length(), random.nextInt(4, 15))) + "*");
        };
    checkAll(
        texts(600, 4, word),
        80,
        () -> combined(() -> random.nextInt(4) > 0 ? prefix.get() : phrase(word)));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void severalTermsAtOnePosition(int seed) {
    startWithStackedTerms(seed, 0.75f);
    Supplier<String> word = () -> List.of("a", "á", "e", "é", "i").get(random.nextInt(5));
    checkAll(texts(200, 6, word), 40, () -> combined(() -> phrase(word)));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void bothFormsOfAWordWithAnOkinaHaveTheirPairs(int seed) {
    start(seed, Mapping.DEFAULT);
    List<String> terms = List.of("a'a", "aa", "e", "i");
    Supplier<String> term = () -> terms.get(random.nextInt(terms.size()));
    checkAll(
        texts(200, 6, () -> random.nextInt(3) == 0 ? "aʻa" : term.get()),
        40,
        () -> combined(() -> phrase(term)));
  }

  @Test
  void anEmptyTermIsAWordLikeAnyOther() {
    var spec =
        new AnalyzerSpec(
            "zeros",
            ThirdReading.marked(
                """
                {"type":"custom","tokenizer":{"type":"whitespace"},
                 "filter":[{"type":"pattern_replace","pattern":"^0*"}]}"""));
    start(
        0,
        new Mapping(
            List.of(Mapping.Field.of("body", Mapping.Type.TEXT).withAnalyzer(spec)), 1.2f, 0.75f));
    Supplier<String> term = () -> List.of("", "1", "2").get(random.nextInt(3));
    checkAll(texts(200, 6, () -> "0" + term.get()), 40, () -> combined(() -> phrase(term)));
  }

  /** Lucene loses the text that holds the phrase, unless it first sees the two words apart. */
  @Test
  void repeatedWordsThatStartAtOnePositionStayTwoWords() throws IOException {
    // Lengths must not count, for Lucene leaves stacked terms out of them.
    startWithStackedTerms(0, 0);
    var phrase = new Query.Phrase("body", List.of("á", "a", "á", "a"), List.of(0, 1, 2, 3), 1);
    List<Change> stacked =
        IntStream.range(1, 60).mapToObj(i -> text(i, List.of("á a á a"))).toList();
    List<Change> apartFirst =
        Stream.concat(Stream.of(text(0, List.of("a á"))), stacked.stream()).toList();
    assertThat(new PlainIndex(mapping, stacked).scores(phrase)).isEmpty();
    var rank =
        new Task.Rank(
            Search.top(phrase, 100, Fetch.NOTHING),
            bruteForce.statistics(phrase, apartFirst),
            ScoreFloor.NONE);
    assertThat(bruteForce.rank(rank, stacked).hits().stream().collect(toMap(Hit::id, Hit::score)))
        .hasSameSizeAs(stacked)
        .isEqualTo(new PlainIndex(mapping, apartFirst).scores(phrase));
    checkAll(stacked, 10, () -> phrase);
  }

  private void startWithStackedTerms(int seed, float b) {
    var folding =
        new AnalyzerSpec(
            "folding",
            """
            {"type":"custom","tokenizer":{"type":"standard"},\
            "filter":[{"type":"asciifolding","preserve_original":true}]}\
            """);
    start(
        seed,
        new Mapping(
            List.of(Mapping.Field.of("body", Mapping.Type.TEXT).withAnalyzer(folding)), 1.2f, b));
  }

  private void start(int seed, Mapping chosen) {
    random = new SplittableRandom(seed);
    mapping = chosen;
    bruteForce = new BruteForce(mapping);
    corpus = new RandomCorpus(random, mapping, SHARDS);
    queries = new RandomQueries(random, corpus);
    feed = new TestFeed(mapping, 1 << 30);
  }

  private List<SegmentView> churnAndSearch() {
    for (int i = 0; i < 30; i++) {
      feed.apply(corpus.churn(1));
      requireNonNull(feed.tier.open(feed.segments.views())).close();
    }
    return feed.segments.views();
  }

  private <T> List<T> some(int min, int max, Supplier<T> item) {
    return Stream.generate(item).limit(random.nextInt(min, max + 1)).toList();
  }

  /** Each body has one or two values, of up to 2 to the given power of words. */
  private List<Change> texts(int count, int power, Supplier<String> word) {
    var documents = new ArrayList<Change>();
    for (int i = 0; i < count; i++) {
      List<String> values =
          some(1, 2, () -> String.join(" ", some(1, 2 << random.nextInt(power), word)));
      documents.add(text(i, values));
    }
    return documents;
  }

  private static Change text(int number, List<String> values) {
    byte[] source = "{\"body\":[\"%s\"]}".formatted(String.join("\",\"", values)).getBytes(UTF_8);
    return new Change(Key.of("filing-" + number, SHARDS), Version.NONE, source);
  }

  private Query phrase(Supplier<String> word) {
    List<String> words = some(1, random.nextInt(1, 6), word);
    List<Integer> positions =
        random.ints(0, words.size() + 1).distinct().limit(words.size()).sorted().boxed().toList();
    return words.size() == 1
        ? new Query.Term("body", words.getFirst())
        : new Query.Phrase(
            "body", words, positions, List.of(0, 0, 0, 1, 4, 101).get(random.nextInt(6)));
  }

  private static Query any(List<Query> clauses) {
    return new Query.Bool(List.of(), clauses, List.of(), List.of(), 0);
  }

  private Query combined(Supplier<Query> clause) {
    Query first = clause.get();
    Query best = new Query.DisMax(List.of(new Query.Boost(first, 2), clause.get()), 0);
    return switch (random.nextInt(7)) {
      case 0 -> best;
      case 1 -> new Query.DisMax(List.of(first, clause.get()), 0.3f);
      case 2 -> new Query.Bool(List.of(best), some(0, 1, clause), some(0, 1, clause), List.of(), 0);
      case 3 -> new Query.Bool(List.of(first), List.of(), List.of(), List.of(clause.get()), 0);
      case 4 -> any(some(2, 4, clause));
      default -> first;
    };
  }

  /** Most documents are written, and the others are in the buffer. */
  private void checkAll(List<Change> documents, int count, Supplier<Query> query) {
    int written = documents.size() * 5 / 6;
    feed.apply(documents.subList(0, written));
    feed.flush(0);
    feed.apply(documents.subList(written, documents.size()));
    feed.tier.rebuild();
    for (int i = 0; i < count; i++) {
      check(query.get(), feed.segments.views(), documents);
    }
  }

  private void check(Query query, List<SegmentView> views, Collection<Change> documents) {
    ShardSet shards =
        random.nextBoolean() ? null : ShardSet.range(0, SHARDS).filter(_ -> random.nextInt(3) == 0);
    // Statistics may be of other documents than the table's, with another average length.
    Statistics statistics =
        bruteForce.statistics(
            query, random.nextBoolean() ? documents : documents.stream().limit(5).toList());
    try (TableView view = requireNonNull(feed.tier.open(views));
        SearchAccount account = SearchAccount.alone()) {
      assertThat(view.narrowTo(views)).isEmpty();
      asked++;
      TableRanker ranker = TableRanker.of(query, mapping, statistics, view.table);
      if (ranker == null) {
        return;
      }
      var search = Search.top(query, List.of(1, 3, 20, 100).get(random.nextInt(4)), Fetch.NOTHING);
      List<Hit> best =
          bruteForce
              .rank(
                  new Task.Rank(search, statistics, ScoreFloor.NONE),
                  documents.stream()
                      .filter(each -> shards == null || shards.contains(each.key().shard()))
                      .toList())
              .hits();
      ScoreFloor floor =
          best.isEmpty() || random.nextBoolean()
              ? ScoreFloor.NONE
              : ScoreFloor.at(best.get(random.nextInt(best.size())));
      byte[] floorId = floor.lastId() == null ? null : floor.lastId().getBytes(UTF_8);
      List<ScoredDoc> hits =
          ranker.rank(
              new TableSearch(view, shards, asked % 2 == 0, account),
              search.limit(),
              floor.score(),
              floorId);
      if (hits == null) {
        return;
      }
      answered++;
      assertThat(hits)
          .as("%s", query)
          .map(hit -> new String(hit.id(), UTF_8) + " " + hit.score())
          .isEqualTo(
              best.stream()
                  .filter(hit -> floor.admits(hit.score(), hit.id()))
                  .map(hit -> hit.id() + " " + hit.score())
                  .toList());
    }
  }
}
