package quillstone.postings;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.postings.Node.ALL;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.postings.rank.Match;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

/** The pruned ranking equals brute force, score for score and id for id. */
class RankingTest {
  private Random random;
  private RandomCorpus corpus;
  private RandomQueries queries;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anyQueryOnAnyShardsWhileWritesAndMergesInterleave(long seed) {
    try (Node node = start(seed, 1500)) {
      int ranked = 0;
      for (int round = 0; round < 12; round++) {
        node.apply(corpus.churn(random.nextInt(300)));
        node.runBackground(random.nextInt(8));
        for (int i = 0; i < 15; i++) {
          Task.Rank task = node.task(anyQuery(), List.of(1, 3, 20, 400).get(random.nextInt(4)));
          ranked += node.check(task, someShards()) == null ? 0 : 1;
        }
      }
      assertThat(ranked).as("queries that were not declined").isGreaterThan(60);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void takingDownTheTopHitsUncoversTheNext(long seed) {
    try (Node node = start(seed, 1000)) {
      Query query = acceptedQuery(node);
      for (int round = 0; round < 15; round++) {
        List<Match> top = node.check(node.task(query, 20), ALL);
        node.apply(top.stream().map(match -> corpus.change(match.id(), Action.TAKEDOWN)).toList());
        node.runBackground(1);
      }
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void boundsHoldWhateverTheAverageLength(long seed) {
    try (Node node = start(seed, 1000)) {
      for (int i = 0; i < 40; i++) {
        Task.Rank task = node.task(acceptedQuery(node), 5);
        double factor = Math.exp(random.nextGaussian() * (i % 2 == 0 ? 0.05 : 2));
        var drifted = new LinkedHashMap<>(task.statistics().fields());
        drifted.replaceAll(
            (_, field) ->
                new Statistics.Field(field.documents(), 1 + (long) (field.terms() * factor)));
        var statistics = new Statistics(drifted, task.statistics().documentFrequencies());
        node.check(new Task.Rank(task.search(), statistics, 0), ALL);
      }
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aFloorKeepsTheHitsThatEqualIt(long seed) {
    try (Node node = start(seed, 600)) {
      for (int i = 0; i < 30; i++) {
        Task.Rank task = node.task(acceptedQuery(node), 20);
        List<Match> top = node.check(task, ALL);
        float floor = top.get(random.nextInt(top.size())).score();
        assertThat(node.check(new Task.Rank(task.search(), task.statistics(), floor), ALL))
            .isNotEmpty();
        node.check(new Task.Rank(task.search(), task.statistics(), Math.nextUp(floor)), ALL);
      }
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void frequenciesCountOnlyLiveDocumentsOfTheShardsAsked(long seed) {
    try (Node node = start(seed, 600)) {
      node.apply(corpus.churn(600));
      for (int i = 0; i < 20; i++) {
        ShardSet shards = someShards();
        checkFrequencies(node, anyQuery(), shards);
      }
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void longListsLeapOverTheShardsThatAreNotAsked(long seed) {
    random = new Random(seed);
    corpus = new RandomCorpus(random, RandomCorpus.RICH_MAPPING, Node.SHARDS);
    queries = new RandomQueries(random, corpus);
    var oneLargeSegment = new PostingsSettings(2048, 4096, 0, Long.MAX_VALUE, Duration.ZERO);
    try (var node = new Node(RandomCorpus.RICH_MAPPING, oneLargeSegment)) {
      node.apply(corpus.add(2100));
      node.runBackground(Integer.MAX_VALUE);
      node.apply(corpus.churn(100));
      for (ShardSet some : List.of(ShardSet.of(3), ShardSet.of(0, 6), ShardSet.of(1, 3, 5))) {
        for (ShardSet shards : List.of(some, ALL.minus(some))) {
          Query query = acceptedQuery(node);
          node.check(node.task(query, 400), shards);
          checkFrequencies(node, query, shards);
        }
      }
    }
  }

  private static void checkFrequencies(Node node, Query query, ShardSet shards) {
    var expected = node.bruteForce.statistics(query, node.documents(shards)).documentFrequencies();
    var terms = List.copyOf(expected.keySet());
    assertThat(node.postings.snapshot().documentFrequencies(terms, shards))
        .containsExactly(terms.stream().mapToLong(expected::get).toArray());
  }

  private Node start(long seed, int maxDocuments) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    corpus = new RandomCorpus(random, RandomCorpus.RICH_MAPPING, Node.SHARDS);
    queries = new RandomQueries(random, corpus);
    var node = new Node(RandomCorpus.RICH_MAPPING, Node.smallSettings(random));
    node.apply(corpus.add(random.nextInt(maxDocuments / 4, maxDocuments)));
    node.runBackground(Integer.MAX_VALUE);
    return node;
  }

  private Query anyQuery() {
    return switch (random.nextInt(4)) {
      case 0 -> queries.plain();
      case 1 -> queries.any();
      case 2 -> bestOfFields();
      default ->
          new Query.Bool(some(0, 3), some(0, 3), some(-2, 2), some(-1, 2), random.nextInt(5) / 3);
    };
  }

  private Query bestOfFields() {
    return new Query.DisMax(
        List.of(new Query.Boost(queries.plain(), 2), queries.plain()),
        random.nextInt(4) == 0 ? 0.3f : 0);
  }

  private List<Query> some(int min, int bound) {
    return IntStream.range(0, random.nextInt(min, bound))
        .mapToObj(_ -> random.nextBoolean() ? bestOfFields() : queries.plain())
        .toList();
  }

  /** A query that is not declined and has a match. */
  private Query acceptedQuery(Node node) {
    while (true) {
      Query query = anyQuery();
      List<Match> top = node.postings.snapshot().rank(node.task(query, 1), ALL, () -> false);
      if (top != null && !top.isEmpty()) {
        return query;
      }
    }
  }

  private ShardSet someShards() {
    return random.nextBoolean()
        ? ALL
        : ALL.filter(_ -> random.nextBoolean()).union(ShardSet.of(random.nextInt(Node.SHARDS)));
  }
}
