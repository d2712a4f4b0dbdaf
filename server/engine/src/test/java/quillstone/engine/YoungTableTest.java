package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.index.io.BlockPool;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.store.ShardExport;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

/** A real store with memory to spare, whose searches race with its writes and its upkeep. */
class YoungTableTest {
  @TempDir Path folder;

  /** Searches until the index has begun a table, and waits for that. */
  private static void earnTable(TestIndex index, BlockPool pool) {
    while (pool.spare().lentBytes() == 0) {
      var _ = index.search(Search.top(new Query.Term("body", "court"), 1, Fetch.NOTHING));
    }
    var _ = await(index.store().erase(index.all, 1));
  }

  /** With little memory, the table leaves the first and largest segment to passes. */
  @ParameterizedTest(name = "{0} documents in {1} MB")
  @CsvSource({"300, 1024, 100", "5000, 10, 15"})
  void hitsAreThoseOfTheSnapshotInWhichASearchBegan(int size, long megabytes, int rounds)
      throws IOException {
    var random = new SplittableRandom(Integer.getInteger("seed", 1));
    var collection = new CollectionSpec("archive", 6, RandomCorpus.RICH_MAPPING);
    var corpus = new RandomCorpus(random, collection.mapping(), collection.shardCount());
    var queries = new RandomQueries(random, corpus);
    var bruteForce = new BruteForce(collection.mapping());
    var pool = new BlockPool(megabytes << 20);
    var checks = new ArrayList<Runnable>();
    var settings = TestIndex.in(pool, TestIndex.settings(4, 1 << 19));
    try (var index = new TestIndex(folder, collection, settings, DiskGate.OPEN)) {
      index.apply(corpus.add(size));
      index.checkpoint();
      await(index.node.tidy());
      index.apply(corpus.add(50));
      earnTable(index, pool);
      for (int round = 0; round < Integer.getInteger("rounds", rounds); round++) {
        List<Change> documents = List.copyOf(corpus.documents());
        for (int i = 0; i < 6; i++) {
          Query query = random.nextBoolean() ? queries.plain() : queries.any();
          var task = new Task.Rank(Search.top(query, 10, Fetch.NOTHING), Statistics.NONE, 0);
          TestJob job = index.start(task, index.all);
          checks.add(
              () ->
                  assertThat(describe(await(job.finding)))
                      .as("%s", query)
                      .isEqualTo(describe(bruteForce.rank(task, documents))));
        }
        index.apply(corpus.churn(random.nextInt(1, 6)));
        switch (random.nextInt(20)) {
          case 0, 1 -> index.checkpoint();
          case 2 -> await(index.node.tidy());
          case 3 -> assertThat(await(index.store().erase(index.all, 1))).isEmpty();
          default -> {}
        }
      }
      checks.forEach(Runnable::run);
    }
    assertThat(pool.spare().lentBytes()).isZero();
  }

  @Test
  void hitsStayRightWhileShardsMoveAndMemoryComesAndGoes() throws IOException {
    var random = new SplittableRandom(Integer.getInteger("seed", 1));
    var collection = new CollectionSpec("archive", 6, RandomCorpus.RICH_MAPPING);
    var corpus = new RandomCorpus(random, collection.mapping(), collection.shardCount());
    // They repeat, so that a ranking is remembered wherever there is no table.
    List<Query> queries =
        Stream.generate(new RandomQueries(random, corpus)::plain).limit(12).toList();
    var pool = new BlockPool(64 << 20);
    var settings = TestIndex.in(pool, TestIndex.settings(2, 1 << 19));
    try (var index = new TestIndex(folder, collection, settings, DiskGate.OPEN)) {
      index.apply(corpus.add(300));
      index.checkpoint();
      earnTable(index, pool);
      moveAwayAndBack(index, 1, corpus, queries);
      assertThat(index.meters.counter("quillstone.index.table.rankings").count()).isPositive();

      try (var _ = pool.hold(roomUpToHalfOfTheLoans(pool))) {
        awaitReturnOfLoans(pool);
        moveAwayAndBack(index, 2, corpus, queries);
      }
      assertThat(index.meters.counter("quillstone.index.remembered", "outcome", "reused").count())
          .isPositive();
    }
  }

  private static long roomUpToHalfOfTheLoans(BlockPool pool) {
    return Math.max(0, pool.budgetBytes() - pool.usedBytes() + pool.spare().lentBytes() / 2);
  }

  /** Upkeep may free a segment or an older table meanwhile, which would end the shortage. */
  private static void awaitReturnOfLoans(BlockPool pool) {
    var holds = new ArrayList<BlockPool.Hold>();
    try {
      Awaitility.await()
          .pollInSameThread()
          .until(
              () -> {
                holds.add(pool.hold(roomUpToHalfOfTheLoans(pool)));
                return pool.spare().lentBytes() == 0;
              });
    } finally {
      holds.forEach(BlockPool.Hold::close);
    }
  }

  private static void moveAwayAndBack(
      TestIndex index, int shard, RandomCorpus corpus, List<Query> queries) {
    ShardSet moving = ShardSet.of(shard);
    index.apply(corpus.churn(5));
    check(index, index.all, corpus, queries);
    List<byte[]> pieces;
    try (ShardExport export = Copies.export(index, shard)) {
      pieces = Copies.pieces(export);
    }
    await(index.store().drop(moving));
    check(index, index.all.minus(moving), corpus, queries);
    // The second copy replaces the first, as a repair does.
    for (int copy = 0; copy < 2; copy++) {
      await(Copies.deliver(moving, pieces, index).finish());
      check(index, index.all, corpus, queries);
    }
    index.apply(corpus.churn(5));
    await(index.node.tidy());
    check(index, index.all, corpus, queries);
  }

  private static void check(
      TestIndex index, ShardSet shards, RandomCorpus corpus, List<Query> queries) {
    var bruteForce = new BruteForce(index.collection.mapping());
    List<Change> documents =
        corpus.documents().stream().filter(each -> shards.contains(each.key().shard())).toList();
    for (Query query : queries) {
      var task = new Task.Rank(Search.top(query, 10, Fetch.NOTHING), Statistics.NONE, 0);
      assertThat(describe(index.run(task, shards)))
          .as("%s", query)
          .isEqualTo(describe(bruteForce.rank(task, documents)));
    }
  }

  private static List<String> describe(Finding finding) {
    return ((Finding.Ranked) finding)
        .hits().stream().map(hit -> hit.id() + " " + hit.score()).toList();
  }
}
