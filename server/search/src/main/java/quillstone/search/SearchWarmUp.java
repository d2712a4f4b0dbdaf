package quillstone.search;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Finding;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.model.search.WordSlices;
import quillstone.search.account.SearchAccount;
import quillstone.search.account.SearchHeap;
import quillstone.search.facet.BucketTables;
import quillstone.search.remember.RankingMemory;
import quillstone.search.table.YoungTier;

/**
 * Has every kind of search compiled before a client pays for it, by searching a small index of its
 * own. Until it has been compiled, vector code allocates an object for every operation.
 */
public final class SearchWarmUp implements AutoCloseable {
  private static final CollectionSpec COLLECTION =
      new CollectionSpec("warm-up", 32, Mapping.DEFAULT);

  /** Enough to meet every kind, however slow the machine is. */
  private static final int MIN_SEARCHES = 200;

  private static final int MAX_SEARCHES = 20_000;
  private static final int SEARCHES_PER_CENSUS = 50;
  private static final int SEARCHES_PER_REPEAT = 4;
  private static final int RANKING_BYTES = 1 << 18;

  private final SplittableRandom random = new SplittableRandom(1);
  private final WarmUpWorkload workload = new WarmUpWorkload(random);
  private final WarmUpSnapshot snapshot;
  private final SearchContext context;
  private final SearchContext withoutTable;
  private final YoungTier tier;
  private Search last = workload.search();

  private SearchWarmUp() throws IOException {
    snapshot = new WarmUpSnapshot(COLLECTION, workload::source);
    var meters = new SimpleMeterRegistry();
    context =
        new SearchContext(
            COLLECTION,
            snapshot,
            SearchHeap.ofProcess(),
            new BucketTables(),
            meters.counter("table"),
            new RankingMemory(RANKING_BYTES, meters));
    withoutTable =
        new SearchContext(
            COLLECTION,
            snapshot,
            context.heap(),
            context.bucketTables(),
            context.tableRankings(),
            context.rankings(),
            null);
    tier = requireNonNull(context.youngTier());
    tier.rebuild();
  }

  /** Blocks for about this long at most, and returns how many hits it found. */
  public static long run(Duration time) {
    long deadlineNanos = System.nanoTime() + time.toNanos();
    try (var warmUp = new SearchWarmUp()) {
      long hits = 0;
      for (int i = 0;
          i < MIN_SEARCHES || (i < MAX_SEARCHES && System.nanoTime() - deadlineNanos < 0);
          i++) {
        hits += warmUp.searchOnce().hits().size();
        if (i % SEARCHES_PER_CENSUS == 0) {
          warmUp.takeCensus(i / SEARCHES_PER_CENSUS % WordSlices.COUNT);
        }
      }
      return hits;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    tier.close();
  }

  /** The first queries set off a census of the words, which reads every dictionary. */
  private void takeCensus(int slice) {
    ShardSet late = ShardSet.of(slice % COLLECTION.shardCount());
    for (ShardSet shards : List.of(snapshot.held(), snapshot.held().minus(late), late)) {
      var tally = new Task.Tally(slice, new byte[0], 1 << random.nextInt(4, 12));
      var _ = finish(new WordTally(COLLECTION.mapping(), tally, snapshot, shards));
    }
  }

  /** Hedges come with a floor, and for a few shards that another search has left out. */
  private Finding.Ranked searchOnce() {
    ShardSet few = ShardSet.of(random.ints(3, 0, COLLECTION.shardCount()).toArray());
    ShardSet shards =
        switch (random.nextInt(8)) {
          case 0 -> few;
          case 1 -> snapshot.held().minus(few);
          default -> snapshot.held();
        };
    Search search = random.nextInt(SEARCHES_PER_REPEAT) == 0 ? last : workload.search();
    last = search;
    SearchContext chosen = random.nextBoolean() ? context : withoutTable;
    var survey =
        new TermSurvey(COLLECTION.mapping(), List.copyOf(ScoredTerms.of(search)), snapshot, shards);
    float floor = random.nextInt(3) == 0 ? random.nextFloat(8) : 0;
    var task = new Task.Rank(search, ((Finding.Measured) finish(survey)).statistics(), floor);
    var budget = new CpuBudget();
    budget.startTurn(Duration.ofDays(1).toNanos());
    try (var account = new SearchAccount(context.heap(), () -> false)) {
      var ranked =
          (Finding.Ranked)
              finish(
                  new HitSearch(chosen, task, snapshot, shards, account, budget, Long.MAX_VALUE));
      if (!search.facets().isEmpty()) {
        readText(search, ranked, account);
      }
      return ranked;
    }
  }

  /** The second round of a page of results. */
  private void readText(Search search, Finding.Ranked ranked, SearchAccount account) {
    List<Key> keys = ranked.hits().stream().map(hit -> new Key(hit.shard(), hit.id())).toList();
    var read = new Task.Read(keys, ResultPages.SNIPPETS, search.query());
    var _ = finish(new TextReader(COLLECTION.mapping(), read, snapshot, snapshot.held(), account));
  }

  private static Finding finish(SteppedTask task) {
    Finding finding = task.step();
    while (finding == null) {
      finding = task.step();
    }
    return finding;
  }
}
