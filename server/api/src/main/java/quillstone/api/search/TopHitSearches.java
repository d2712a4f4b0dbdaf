package quillstone.api.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.api.aggregation.TopHitsAggregation;
import quillstone.api.aggregation.TopHitsAggregation.Wanted;
import quillstone.api.index.Index;
import quillstone.api.index.Indices;
import quillstone.http.ApiException;
import quillstone.model.runtime.Allowance;
import quillstone.model.search.Answer;
import quillstone.model.search.Finding;
import quillstone.model.search.Gate;
import quillstone.model.search.Hit;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;

/**
 * Runs a search, and then one more for each bucket that is shown with {@code top_hits}. Each of
 * those takes its hits and their text from one snapshot, as any search does.
 *
 * <p>Invariant: all of an answer is of the same shards, and each bucket has as many hits as its
 * count calls for. If a write between the rounds has changed that, both are run again.
 */
final class TopHitSearches implements Searches {
  private static final int MAX_BUCKETS = 1000;
  private static final int MAX_TRIES = 4;

  /** So that one request leaves the coordinator's window to others. */
  private static final int MOST_AT_ONCE = 32;

  private final SearchPlan plan;
  private final LongSupplier nowNanos;
  private final Allowance room;
  private volatile List<List<Hit>> hits = List.of();

  /** For each of those lists, the place of its {@code top_hits} in the request. */
  private volatile List<Integer> places = List.of();

  private TopHitSearches(SearchPlan plan, LongSupplier nowNanos, Allowance room) {
    this.room = room;
    this.plan = plan;
    this.nowNanos = nowNanos;
  }

  /** The plan for one run, which finds its top hits too if it has any. */
  static SearchPlan addTo(SearchPlan plan, LongSupplier nowNanos, Allowance room) {
    return plan.request().topHits().isEmpty()
        ? plan
        : new SearchPlan(plan.indices(), plan.request(), new TopHitSearches(plan, nowNanos, room));
  }

  /** The searches of the first round, or these if there is no second. */
  static Searches within(Searches searches) {
    return searches instanceof TopHitSearches top ? top.plan.searches() : searches;
  }

  /** Those of each bucket, once a plan has answered. */
  static List<List<Hit>> hitsOf(SearchPlan plan) {
    return OpenEndedSearches.within(plan.searches()) instanceof TopHitSearches top
        ? top.hits
        : List.of();
  }

  /** Replaces each of those by what it is to show, given its options as its index reads them. */
  static void changeHits(SearchPlan plan, BiFunction<Hit, InnerHits, Hit> change) {
    if (OpenEndedSearches.within(plan.searches()) instanceof TopHitSearches top) {
      var changed = new ArrayList<List<Hit>>();
      for (List<Hit> own : top.hits) {
        int place = top.places.get(changed.size());
        changed.add(
            own.stream()
                .map(hit -> change.apply(hit, plan.requestOf(hit.shard()).topHits().get(place)))
                .toList());
      }
      top.hits = changed;
    }
  }

  /** Shows them. An answer that covers no shard has none. */
  static TopHitsAggregation.Finder finderOf(SearchPlan plan, boolean complete) {
    Iterator<List<Hit>> found = hitsOf(plan).iterator();
    return bucket -> {
      List<Hit> own = bucket.count() > 0 && found.hasNext() ? found.next() : List.of();
      InnerHits shown = plan.request().topHits().get(bucket.place());
      return json ->
          shown.write(
              json,
              shown.writer(plan, request -> request.topHits().get(bucket.place())),
              own,
              bucket.count(),
              complete);
    };
  }

  @Override
  public Gate gate() {
    return plan.searches().gate();
  }

  @Override
  public CompletableFuture<Answer> search(Search outer, boolean fresh, long deadlineNanos) {
    return search(outer, fresh, deadlineNanos, 1);
  }

  private CompletableFuture<Answer> search(
      Search outer, boolean fresh, long deadlineNanos, int tries) {
    // A shard that is down takes all the time that it is given.
    long halfway = deadlineNanos - Math.max(0, deadlineNanos - nowNanos.getAsLong()) / 2;
    return plan.searches()
        .search(outer, fresh, halfway)
        .thenComposeAsync(
            answer -> {
              if (!(answer instanceof Answer.Found found)) {
                return completedFuture(answer);
              }
              var round = new Round(found, fresh, deadlineNanos);
              return round
                  .run()
                  .thenCompose(
                      _ ->
                          round.isOutdated() && tries < MAX_TRIES
                              ? search(outer, fresh, deadlineNanos, tries + 1)
                              : completedFuture(round.answer()));
            },
            Indices.OFF_LOOP);
  }

  /** The searches for the buckets of one answer. */
  private final class Round {
    private static final Answer CHANGED =
        new Answer.Overloaded("writes keep changing the buckets of [top_hits]: try again");

    private final Answer.Found outer;
    private final boolean fresh;
    private final long deadlineNanos;
    private final List<Wanted> wanted = new ArrayList<>();
    private final List<List<Hit>> found = new ArrayList<>();
    private @Nullable Answer refusal;
    private int begun;
    private long textBytes;

    Round(Answer.Found outer, boolean fresh, long deadlineNanos) {
      this.outer = outer;
      this.fresh = fresh;
      this.deadlineNanos = deadlineNanos;
      var _ =
          plan.request()
              .aggregations()
              .choose(
                  outer.ranked().facets(),
                  _ -> {},
                  bucket -> {
                    if (bucket.count() > 0) {
                      wanted.add(bucket);
                      found.add(List.of());
                    }
                    return _ -> {};
                  });
      if (wanted.size() > MAX_BUCKETS
          || wanted.stream().mapToLong(this::hitsDue).sum() > SearchParser.MAX_WINDOW) {
        throw ApiException.badRequest(
            "[top_hits] may show %d buckets, and %d hits in all: use a smaller [size], or page with [bucket_sort]"
                .formatted(MAX_BUCKETS, SearchParser.MAX_WINDOW));
      }
    }

    /** The request has room for one search at a time. Further large ones take what is spare. */
    CompletableFuture<Void> run() {
      long weight = plan.request().bucketWeight();
      long bytes = weight <= SearchRunner.LIGHT_BYTES ? 0 : weight;
      var lanes = new ArrayList<CompletableFuture<Void>>(List.of(searchNext()));
      while (lanes.size() < Math.min(MOST_AT_ONCE, wanted.size())
          && (bytes == 0 || room.tryTakeSpare(bytes))) {
        lanes.add(
            completedFuture(null)
                .thenCompose(_ -> searchNext())
                .whenComplete((_, _) -> room.release(bytes)));
      }
      return CompletableFuture.allOf(lanes.toArray(CompletableFuture<?>[]::new));
    }

    synchronized boolean isOutdated() {
      return CHANGED.equals(refusal);
    }

    synchronized Answer answer() {
      hits = found;
      places = wanted.stream().map(Wanted::place).toList();
      return refusal == null ? outer : refusal;
    }

    private long hitsDue(Wanted bucket) {
      return Math.min(bucket.count(), plan.request().topHits().get(bucket.place()).limit());
    }

    private synchronized int take() {
      return refusal == null ? begun++ : wanted.size();
    }

    private CompletableFuture<Void> searchNext() {
      int next = take();
      return next >= wanted.size()
          ? completedFuture(null)
          : searchFor(wanted.get(next))
              .thenComposeAsync(
                  answer -> {
                    keep(next, answer);
                    return searchNext();
                  },
                  Indices.OFF_LOOP);
    }

    private CompletableFuture<Answer> searchFor(Wanted bucket) {
      List<Index> indices = plan.indices();
      SearchRequest request = plan.request();
      if (indices.size() == 1) {
        Search search = searchOf(request, indices.getFirst(), bucket);
        return indices
            .getFirst()
            .searches()
            .search(
                ScoredTerms.hasScores(request.search())
                    ? search.scoredOn(outer.statistics())
                    : search,
                fresh,
                deadlineNanos);
      }
      var parts = new ArrayList<JoinedSearches.Part>();
      for (Index index : indices) {
        parts.add(
            new JoinedSearches.Part(
                index, searchOf(request.parts().get(parts.size()), index, bucket)));
      }
      return new JoinedSearches(parts, gate())
          .search(parts.getFirst().search(), fresh, deadlineNanos);
    }

    private static Search searchOf(SearchRequest request, Index index, Wanted bucket) {
      return request
          .topHits()
          .get(bucket.place())
          .searchWithin(request, request.aggregations().filtersOf(bucket, index.spec().mapping()));
    }

    private synchronized void keep(int place, Answer answer) {
      if (refusal != null) {
        return;
      }
      if (!(answer instanceof Answer.Found own)) {
        refusal = answer;
      } else if (!own.coverage().equals(outer.coverage())) {
        refusal =
            new Answer.Overloaded(
                "some shards answered in time for the buckets or for their [top_hits], but not for"
                    + " both: try again, give a longer timeout, or ask for fewer");
      } else if (own.ranked().hits().size() != hitsDue(wanted.get(place))) {
        refusal = CHANGED;
      } else {
        found.set(place, own.ranked().hits());
        textBytes += own.ranked().textBytes();
        if (textBytes > Finding.MAX_TEXT_BYTES) {
          refusal = new Answer.Rejected(Finding.Rejected.TOO_MUCH_TEXT.reason());
        }
      }
    }
  }
}
