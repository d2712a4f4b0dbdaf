package quillstone.postings;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.postings.analysis.DocumentAnalyzer;

/**
 * Has the ranker compiled before a client pays for it, by searching a small index of its own. Until
 * it has been compiled, vector code allocates an object for every operation.
 */
public final class RankingWarmUp {
  private static final Duration LONGEST = Duration.ofSeconds(2);
  private static final int DOCUMENTS = 3000;
  private static final int SEARCHES = 20_000;

  /** However slow the machine, so many are needed to load the code of every path. */
  private static final int LEAST_SEARCHES = 500;

  private static final int SHARDS = 32;
  private static final int VOCABULARY = 20_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final DocumentAnalyzer analyzer = new DocumentAnalyzer(Mapping.DEFAULT);
  private final Map<Query.Term, Long> frequencies = new HashMap<>();

  private RankingWarmUp() {}

  /** Blocks for about two seconds, and returns how many hits it found. */
  public static long run() {
    var settings = new PostingsSettings(512, 2048, 0, Long.MAX_VALUE, Duration.ZERO);
    try (var postings = new NodePostings(Mapping.DEFAULT, settings, Runnable::run)) {
      return new RankingWarmUp().exercise(postings, System.nanoTime() + LONGEST.toNanos());
    }
  }

  private long exercise(NodePostings postings, long deadlineNanos) {
    ShardSet all = ShardSet.range(0, SHARDS);
    postings.create(all);
    for (int i = 0; i < DOCUMENTS; i++) {
      Key key = Key.of("d" + random.nextInt(2 * DOCUMENTS), SHARDS);
      postings.put(key, analyzer.analyze(source()), true, new byte[8]);
    }
    var fields =
        Map.of(
            "title", new Statistics.Field(DOCUMENTS, 5 * DOCUMENTS),
            "body", new Statistics.Field(DOCUMENTS, 50 * DOCUMENTS));
    long hits = 0;
    for (int i = 0;
        i < SEARCHES && (i < LEAST_SEARCHES || System.nanoTime() - deadlineNanos < 0);
        i++) {
      frequencies.clear();
      var search = Search.top(query(), 20, Fetch.NOTHING);
      // Hedges come with a floor, and for a few shards that another search has left out.
      float floor = i % 3 == 2 ? random.nextFloat(8) : 0;
      var task = new Task.Rank(search, new Statistics(fields, frequencies), floor);
      var few = ShardSet.of(random.ints(3, 0, SHARDS).toArray());
      ShardSet shards = i % 8 == 7 ? few : i % 8 == 3 ? all.minus(few) : all;
      var matches = postings.snapshot().rank(task, shards, () -> false);
      hits += matches == null ? 0 : matches.size();
      if (i % 5 == 0) {
        var _ = postings.snapshot().documentFrequencies(List.copyOf(frequencies.keySet()), shards);
      }
    }
    return hits;
  }

  private byte[] source() {
    return """
    {"title":"%s","body":"%s","kind":"%s","published":"%d-01-01"}\
    """
        .formatted(
            String.join(" ", some(8, this::word)),
            String.join(" ", some(100, this::word)),
            word(),
            random.nextInt(1970, 2020))
        .getBytes(UTF_8);
  }

  private Query query() {
    long from = random.nextLong(1L << 40);
    List<Query> filters =
        switch (random.nextInt(4)) {
          case 0 -> List.of(new Query.Term("kind", word()));
          case 1 ->
              List.of(new Query.Range("published", from, from + (1L << random.nextInt(34, 41))));
          default -> List.of();
        };
    return random.nextInt(4) == 0
        ? new Query.Bool(
            some(2, this::clause), some(2, this::clause), filters, List.of(clause()), 0)
        : new Query.Bool(List.of(clause()), List.of(), filters, List.of(), 0);
  }

  private Query clause() {
    List<String> words = some(3, this::word);
    int kind = random.nextInt(4);
    return new Query.DisMax(
        List.of(new Query.Boost(inField("title", words, kind), 2), inField("body", words, kind)),
        0);
  }

  private Query inField(String field, List<String> words, int kind) {
    var terms = new ArrayList<Query>();
    for (String word : words) {
      var term = new Query.Term(field, word);
      frequencies.put(term, DOCUMENTS / Long.parseLong(word));
      terms.add(term);
    }
    if (terms.size() == 1) {
      return terms.getFirst();
    }
    return switch (kind) {
      case 0 ->
          new Query.Phrase(field, words, IntStream.range(0, words.size()).boxed().toList(), 0);
      case 1 -> new Query.Bool(terms, List.of(), List.of(), List.of(), 0);
      default -> new Query.Bool(List.of(), terms, List.of(), List.of(), 0);
    };
  }

  /** A word is its own rank in a Zipf distribution. */
  private String word() {
    return Integer.toString((int) Math.pow(VOCABULARY, random.nextDouble()));
  }

  private <T> List<T> some(int most, Supplier<T> item) {
    return Stream.generate(item).limit(1 + random.nextInt(most)).toList();
  }
}
