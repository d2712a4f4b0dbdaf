package quillstone.postings;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.postings.Node.ALL;
import static quillstone.testkit.search.RandomCorpus.RICH_MAPPING;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.search.Query;
import quillstone.model.search.Task;
import quillstone.postings.rank.Match;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

/** Shards come and go, and segments are replaced, without a search ever seeing a wrong version. */
class NodePostingsTest {
  private static final Query COURT = new Query.Term("body", "court");
  private static final Duration LONG = Duration.ofMinutes(1);

  private final Random random = new Random(1);
  private final RandomCorpus corpus = new RandomCorpus(random, RICH_MAPPING, Node.SHARDS);

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void loadedShardsHonourTheWritesMadeMeanwhile(long seed) {
    random.setSeed(seed * 0x9E3779B97F4A7C15L);
    var corpus = new RandomCorpus(random, RICH_MAPPING, Node.SHARDS);
    var queries = new RandomQueries(random, corpus);
    ShardSet loading = ShardSet.range(2, Node.SHARDS);
    try (var node = new Node(RICH_MAPPING, Node.smallSettings(random))) {
      node.apply(corpus.add(800));
      CompletableFuture<Void> loaded = load(node, loading);
      while (!loaded.isDone()) {
        assertThat(node.postings.snapshot().shards()).isEqualTo(ALL.minus(loading));
        assertThat(node.check(node.task(COURT, 20), ALL.minus(loading))).isNotNull();
        node.apply(corpus.churn(random.nextInt(20)));
        node.runBackground(5);
      }
      assertThat(loaded).isCompleted();
      assertThat(node.check(node.task(COURT, 1000), ALL)).isNotEmpty();
      for (int i = 0; i < 60; i++) {
        node.check(node.task(i % 2 == 0 ? queries.plain() : queries.any(), 20), ALL);
      }
    }
  }

  @Test
  void documentsThatShareNoTermsAreNotAllPackedTogether() {
    var settings = new PostingsSettings(4, 128, 0, Long.MAX_VALUE, LONG);
    int documents = 64;
    int termsEach = 200;
    long fewestSegments = (long) documents * termsEach / settings.segmentTerms();
    try (var node = new Node(RICH_MAPPING, settings)) {
      for (int i = 0; i < documents; i++) {
        String body = random.longs(termsEach).mapToObj(Long::toHexString).collect(joining(" "));
        byte[] source = ("{\"body\":\"" + body + "\"}").getBytes(UTF_8);
        var version = new Version(false, 0, new Stamp(1, i + 1, 0));
        node.apply(List.of(new Change(Key.of("d" + i, Node.SHARDS), version, source)));
        node.runBackground(Integer.MAX_VALUE);
      }
      assertThat(node.postings.segmentCount()).isGreaterThanOrEqualTo((int) fewestSegments);

      var _ = load(node, ALL);
      node.runBackground(Integer.MAX_VALUE);
      assertThat(node.postings.segmentCount()).isGreaterThanOrEqualTo((int) fewestSegments);
    }
  }

  @Test
  void onceClosedItTakesNoShardThatItCouldNeverPack() {
    try (var node = new Node(RICH_MAPPING, Node.smallSettings(random))) {
      node.postings.close();
      node.postings.create(ShardSet.of(1));
      var _ = load(node, ShardSet.of(2));
      node.runBackground(Integer.MAX_VALUE);

      assertThat(node.postings.snapshot().shards()).isEqualTo(ShardSet.EMPTY);
    }
  }

  @Test
  void aShardDroppedWhileItLoadsComesBackEmpty() {
    try (var node = new Node(RICH_MAPPING, new PostingsSettings(16, 64, 0, Long.MAX_VALUE, LONG))) {
      node.apply(corpus.add(500));
      node.runBackground(Integer.MAX_VALUE);
      var _ = load(node, ALL);
      node.runBackground(3);
      node.postings.drop(ShardSet.of(3));
      node.postings.create(ShardSet.of(3));
      node.runBackground(Integer.MAX_VALUE);

      Task.Rank task = node.task(COURT, 500);
      List<Match> matches = node.postings.snapshot().rank(task, ALL, () -> false);
      node.assertRight(matches, task, node.documents(ALL.minus(ShardSet.of(3))));
    }
  }

  @Test
  void shardsWhoseLoadFailsAreLeftToLucene() {
    try (var node = new Node(RICH_MAPPING, Node.smallSettings(random))) {
      node.apply(corpus.add(200));
      ShardSet damaged = ShardSet.of(1);
      var stored =
          new StoredChanges(node.documents(damaged), _ -> true) {
            @Override
            public byte[] source(int document) throws IOException {
              throw new IOException("a bad disk");
            }
          };
      var loaded = node.postings.load(damaged, List.of(), List.of(stored), Runnable::run);

      assertThat(loaded).isCompletedExceptionally();
      assertThat(node.check(node.task(COURT, 20), ALL)).isNull();
      assertThat(node.check(node.task(COURT, 200), ALL.minus(damaged))).isNotEmpty();
    }
  }

  @Test
  void aSnapshotKeepsShowingItsOwnMoment() {
    try (var node =
        new Node(RICH_MAPPING, new PostingsSettings(16, 128, 0, Long.MAX_VALUE, LONG))) {
      node.apply(corpus.add(300));
      node.runBackground(2);
      PostingsSnapshot before = node.postings.snapshot();
      List<Change> documents = node.documents(ALL);
      Task.Rank task = node.task(COURT, 300);

      node.apply(corpus.churn(600));
      node.runBackground(Integer.MAX_VALUE);
      node.postings.drop(ALL);

      node.assertRight(before.rank(task, ALL, () -> false), task, documents);
    }
  }

  @Test
  void aSnapshotPastItsGraceDeclinesAndTheLatestNeverDoes() {
    var settings = new PostingsSettings(16, 128, 0, Long.MAX_VALUE, Duration.ZERO);
    try (var node = new Node(RICH_MAPPING, settings)) {
      node.apply(corpus.add(40));
      node.runBackground(Integer.MAX_VALUE);
      PostingsSnapshot old = node.postings.snapshot();
      node.apply(corpus.add(80));
      PostingsSnapshot latest = node.postings.snapshot();
      node.runBackground(Integer.MAX_VALUE);

      Task.Rank task = node.task(COURT, 20);
      await().until(() -> old.rank(task, ALL, () -> false) == null);
      node.assertRight(latest.rank(task, ALL, () -> false), task, node.documents(ALL));
    }
  }

  @Test
  void endlessUpdatesLeaveFewSegmentsAndBoundedMemory() {
    try (var node =
        new Node(RICH_MAPPING, new PostingsSettings(16, 256, 0, Long.MAX_VALUE, LONG))) {
      List<Change> first = corpus.add(1000);
      node.apply(first);
      node.runBackground(Integer.MAX_VALUE);
      long fresh = node.postings.bytesUsed();
      for (int i = 0; i < 10_000; i++) {
        String id = first.get(random.nextInt(first.size())).key().id();
        node.apply(List.of(corpus.change(id, Action.PUT)));
        node.runBackground(Integer.MAX_VALUE);
        assertThat(node.postings.segmentCount()).isLessThanOrEqualTo(16);
        assertThat(node.postings.bytesUsed()).isLessThan(fresh * 5 / 2);
      }
    }
  }

  @Test
  void pastItsBudgetItGivesUpShardsAndStaysRightForTheRest() {
    long budget = 150_000;
    try (var node = new Node(RICH_MAPPING, new PostingsSettings(16, 128, 0, budget, LONG))) {
      while (node.postings.snapshot().shards().equals(ALL)) {
        node.apply(corpus.add(16));
        node.runBackground(Integer.MAX_VALUE);
      }
      node.apply(corpus.churn(20));
      node.runBackground(Integer.MAX_VALUE);

      assertThat(node.postings.bytesUsed()).isLessThanOrEqualTo(budget);
      assertThat(node.check(node.task(COURT, 20), ALL)).isNull();
      assertThat(node.check(node.task(COURT, 999), node.postings.snapshot().shards())).isNotEmpty();
    }
  }

  @Test
  void anAbandonedSearchStopsWithNoAnswer() {
    try (var node =
        new Node(RICH_MAPPING, new PostingsSettings(16, 128, 0, Long.MAX_VALUE, LONG))) {
      node.apply(corpus.add(3000));
      node.runBackground(Integer.MAX_VALUE);
      assertThat(node.postings.snapshot().rank(node.task(COURT, 3000), ALL, () -> true)).isNull();
      assertThat(node.check(node.task(COURT, 20), ALL)).hasSize(20);
    }
  }

  @Test
  void aBulkLoadIsPackedOnceAndItsRestWhenSearchesBegin() {
    try (var node =
        new Node(RICH_MAPPING, new PostingsSettings(16, 256, 1L << 30, 1L << 30, LONG))) {
      node.apply(corpus.add(255));
      assertThat(node.background).isEmpty();
      node.apply(corpus.add(1 + 64));
      assertThat(node.background).hasSize(1);
      node.runBackground(Integer.MAX_VALUE);
      assertThat(node.postings.segmentCount()).isEqualTo(1 + 4);

      for (int i = 0; i < 16; i++) {
        node.check(node.task(COURT, 20), ALL);
      }
      node.runBackground(Integer.MAX_VALUE);
      assertThat(node.postings.segmentCount()).isEqualTo(2);
    }
  }

  @Test
  void theWarmUpReallyRanks() {
    assertThat(RankingWarmUp.run()).isPositive();
  }

  private CompletableFuture<Void> load(Node node, ShardSet shards) {
    return node.postings.load(
        shards, List.of(), StoredChanges.of(node.documents(shards), random), node.background::add);
  }
}
