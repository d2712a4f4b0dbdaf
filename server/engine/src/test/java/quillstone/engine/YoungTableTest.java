package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.index.io.BlockPool;
import quillstone.model.document.Change;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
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

  private static List<String> describe(Finding finding) {
    return ((Finding.Ranked) finding)
        .hits().stream().map(hit -> hit.id() + " " + hit.score()).toList();
  }
}
