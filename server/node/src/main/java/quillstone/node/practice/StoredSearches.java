package quillstone.node.practice;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.api.query.QueryParser;
import quillstone.engine.UnnoticedStore;
import quillstone.http.ApiException;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.search.WordSlices;
import quillstone.model.store.ShardSearcher;
import quillstone.search.SearchThreads;
import quillstone.search.SnapshotSearcher;

/**
 * Searches the node's own documents as a coordinator would have it do, with their own words, and
 * throws the hits away. Long lists and the user's analyzers take branches that a small made-up
 * archive never does. It has its own threads and caches. One thread calls it.
 */
final class StoredSearches {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** No erasure waits longer than this for a snapshot that a job has pinned. */
  private static final long JOB_NANOS = MILLISECONDS.toNanos(200);

  private static final long HEAP_BYTES = 48 << 20;
  private static final int HITS = 20;
  private static final int SAMPLE_ONE_IN = 24;
  private static final int CENSUS_ONE_IN = 40;
  private static final int CENSUS_WORDS = 2048;
  private static final int PILOT_ONE_IN = 12;

  private final Mapping mapping;
  private final ShardSet shards;
  private final ShardSearcher searcher;
  private final SplittableRandom random;
  private final QueryMaker queries;
  private final BooleanSupplier unwanted;
  private Passage.@Nullable Text shown;
  private List<SortKey> newestFirst = List.of();

  /** Its jobs give up as soon as they are {@code unwanted}. The store must have some shard. */
  StoredSearches(
      UnnoticedStore store,
      SearchThreads threads,
      SplittableRandom random,
      BooleanSupplier unwanted) {
    mapping = store.collection().mapping();
    shards = store.shards();
    searcher = new SnapshotSearcher(store.collection(), store, threads);
    this.random = random;
    this.unwanted = unwanted;
    queries = new QueryMaker(random);
  }

  static SearchThreads newThreads() {
    return new SearchThreads(1, 1, HEAP_BYTES, new SimpleMeterRegistry());
  }

  /** Blocks for a few jobs, and returns the number of hits. */
  int searchOnce() {
    if (random.nextInt(CENSUS_ONE_IN) == 0) {
      byte[] from =
          random.nextBoolean() ? new byte[0] : new byte[] {(byte) random.nextInt('a', 'z')};
      var _ = run(new Task.Tally(random.nextInt(WordSlices.COUNT), from, CENSUS_WORDS), most());
    }
    boolean sampling = random.nextInt(SAMPLE_ONE_IN) == 0;
    if (shown == null || (sampling && random.nextInt(4) == 0)) {
      return sample(new Query.MatchAll());
    }
    try {
      Query query = new QueryParser(mapping, 0).parse(JSON.readTree(queries.next()));
      List<SortKey> sort = random.nextInt(SAMPLE_ONE_IN) == 0 ? newestFirst : List.of();
      return sampling
          ? sample(query)
          : rankInRounds(Search.top(query, HITS, Fetch.only(shown.field())).sortedBy(sort));
    } catch (ApiException | JsonProcessingException _) {
      return 0; // The field takes no such query.
    }
  }

  private int sample(Query query) {
    var search = Search.top(query, 1, Fetch.SOURCE);
    List<Hit> hits =
        measure(search)
            .map(counts -> rank(search, counts, ScoreFloor.NONE, few()))
            .orElse(List.of());
    for (Hit hit : hits) {
      Passage.of(mapping, hit.source()).ifPresent(this::learn);
    }
    return hits.size();
  }

  private void learn(Passage passage) {
    queries.learn(passage);
    shown = passage.title();
    newestFirst =
        passage.dates().stream().limit(1).map(it -> new SortKey(it.field(), true)).toList();
  }

  /** Perhaps a pilot that sets a floor, then most shards, and perhaps a hedge of a few. */
  private int rankInRounds(Search search) {
    Statistics counts = measure(search).orElse(null);
    if (counts == null) {
      return 0;
    }
    ScoreFloor floor = ScoreFloor.NONE;
    if (random.nextBoolean()) {
      ShardSet pilot = anyPieceOf(PILOT_ONE_IN);
      floor = floorAt(rank(search, counts, floor, pilot), search, random.nextInt(3, 8));
    }
    List<Hit> hits = rank(search, counts, floor, most());
    if (random.nextInt(3) == 0) {
      var _ = rank(search, counts, floorAt(hits, search, HITS), few());
    }
    return hits.size();
  }

  private ScoreFloor floorAt(List<Hit> hits, Search search, int place) {
    if (hits.size() < place || !search.sort().isEmpty()) {
      return ScoreFloor.NONE;
    }
    Hit last = hits.get(place - 1);
    return random.nextBoolean() ? ScoreFloor.at(last) : ScoreFloor.of(last.score());
  }

  private ShardSet most() {
    ShardSet chosen = random.nextBoolean() ? shards : anyPieceOf(3);
    ShardSet rest = chosen.minus(few());
    return rest.isEmpty() || random.nextBoolean() ? chosen : rest;
  }

  private ShardSet few() {
    return anyPieceOf(Integer.MAX_VALUE).union(anyPieceOf(Integer.MAX_VALUE));
  }

  private ShardSet anyPieceOf(int pieces) {
    int length = Math.max(1, shards.size() / pieces);
    int from = random.nextInt(shards.size() - length + 1);
    return ShardSet.of(shards.stream().skip(from).limit(length).toArray());
  }

  private Optional<Statistics> measure(Search search) {
    return run(new Task.Measure(List.copyOf(ScoredTerms.of(search))), shards)
        .map(found -> found instanceof Finding.Measured(Statistics counts) ? counts : null);
  }

  private List<Hit> rank(Search search, Statistics counts, ScoreFloor floor, ShardSet some) {
    return run(new Task.Rank(search, counts, floor), some).orElse(null)
            instanceof Finding.Ranked ranked
        ? ranked.hits()
        : List.of();
  }

  /** Empty if it was given up. */
  private Optional<Finding> run(Task task, ShardSet some) {
    var job =
        new Job(task, some, System.nanoTime() + JOB_NANOS, unwanted, new CompletableFuture<>());
    if (job.abandoned()) {
      return Optional.empty();
    }
    searcher.search(List.of(job));
    return job.result.join();
  }

  private record Job(
      Task task,
      ShardSet shards,
      long deadlineNanos,
      BooleanSupplier unwanted,
      CompletableFuture<Optional<Finding>> result)
      implements ShardSearcher.Job {
    @Override
    public boolean abandoned() {
      return remainingNanos() < 0 || unwanted.getAsBoolean();
    }

    @Override
    public long remainingNanos() {
      return deadlineNanos - System.nanoTime();
    }

    @Override
    public void answer(ShardSet covered, Finding finding) {
      result.complete(Optional.of(finding));
    }

    @Override
    public void decline(ShardSet declined) {
      result.complete(Optional.empty());
    }
  }
}
