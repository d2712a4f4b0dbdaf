package quillstone.api.search;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Indices;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;
import quillstone.model.search.Slice;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/**
 * Lists the matches of one search, by ordinary searches that any fresh replica may answer.
 *
 * <p>Invariant: a document that matches throughout is listed exactly once, however it is edited
 * meanwhile. Each run of shards is walked in the order of ids, which no edit changes, and the
 * search's own order is made here.
 */
final class MatchLister {
  private static final int ROUND_HITS = SearchParser.MAX_WINDOW;

  /** Rounds under way at once. Each has about 2 MB of hits. */
  private static final int LANES = 4;

  private final Function<Search, CompletableFuture<Answer>> index;
  private final boolean takesPartials;
  private final Search byId;
  private final Slice own;
  private final int slices;
  private final Consumer<List<List<Value>>> runs;
  private final AtomicInteger nextSlice = new AtomicInteger();
  private final AtomicReference<Coverage> coverage;

  private volatile @Nullable Answer failure;
  private volatile boolean stopped;

  /**
   * @param search its sort must end with the id
   * @param counted has the number of matches to expect
   */
  MatchLister(
      Function<Search, CompletableFuture<Answer>> index,
      boolean takesPartials,
      Search search,
      Answer.Found counted,
      Consumer<List<List<Value>>> runs) {
    this.index = index;
    this.takesPartials = takesPartials;
    this.runs = runs;
    coverage = new AtomicReference<>(counted.coverage());
    List<SortKey> sort = orderOf(search);
    byId =
        search
            .uncounted()
            .fetching(Fetch.NOTHING)
            .sortedBy(
                Stream.concat(Stream.of(sort.getLast()), sort.stream().limit(sort.size() - 1L))
                    .toList());
    // Every node sends a whole round of hits, so in a wide cluster each round asks only a few.
    own = requireNonNullElse(search.slice(), Slice.WHOLE);
    int shards = counted.coverage().shardCount();
    int ownShards = Math.max(1, own.of(ShardSet.range(0, shards)).size());
    slices = Math.clamp(Math.ceilDiv(counted.ranked().total(), ROUND_HITS), 1, ownShards);
  }

  /** The keys of the values that it gives to its runs. */
  static List<SortKey> orderOf(Search search) {
    SortKey first = search.sort().getFirst();
    return first.field().equals(SortKey.ID) ? List.of(first) : search.sort();
  }

  /** Gives null once the runs have every match, or else the answer that stopped it. */
  CompletableFuture<@Nullable Answer> list() {
    return CompletableFuture.allOf(
            IntStream.range(0, LANES)
                .mapToObj(_ -> listSlices().whenComplete((_, thrown) -> stopIf(thrown)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> failure);
  }

  /** The shards whose matches are all listed. */
  Coverage coverage() {
    return requireNonNull(coverage.get());
  }

  private CompletableFuture<Void> listSlices() {
    int part = nextSlice.getAndIncrement();
    if (part >= slices || stopped) {
      return completedFuture(null);
    }
    Search slice = slices == 1 ? byId : byId.within(own.part(part, slices));
    return listOn(slice.paged(null, ROUND_HITS))
        .thenComposeAsync(_ -> listSlices(), Indices.OFF_LOOP);
  }

  private void stopIf(@Nullable Throwable thrown) {
    if (thrown != null) {
      stopped = true;
    }
  }

  private CompletableFuture<Void> listOn(Search round) {
    return index
        .apply(round)
        .thenComposeAsync(
            answer -> {
              if (!ListedPage.isUsable(answer, takesPartials)) {
                failure = answer;
                stopped = true;
                return completedFuture(null);
              }
              var found = (Answer.Found) answer;
              coverage.updateAndGet(found.coverage()::sharedWith);
              List<Hit> hits = found.ranked().hits();
              keep(hits, round.after());
              return hits.size() < ROUND_HITS || stopped
                  ? completedFuture(null)
                  : listOn(round.paged(hits.getLast().sortValues(), ROUND_HITS));
            },
            Indices.OFF_LOOP);
  }

  /** The last hit of the round before comes again if an edit has raised its other values. */
  private void keep(List<Hit> hits, @Nullable List<Value> after) {
    var fresh = new ArrayList<List<Value>>(hits.size());
    for (Hit hit : hits) {
      var values = new ArrayList<>(hit.sortValues());
      Value id = values.removeFirst();
      values.add(id);
      if (after == null || !id.equals(after.getFirst())) {
        fresh.add(values);
      }
    }
    runs.accept(fresh);
  }
}
