package quillstone.api.search;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import quillstone.api.index.Index;
import quillstone.api.index.Indices;
import quillstone.api.query.Percolate;
import quillstone.api.query.QueryParser;
import quillstone.http.ApiException;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Condition;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.search.account.SearchAccount;
import quillstone.search.account.SearchHeap;
import quillstone.search.account.SearchStoppedException;
import quillstone.search.account.TooMuchWorkException;

/**
 * Runs a search that has {@code percolate} clauses. It reads any stored documents, fetches the
 * saved searches that may match, and tries them here. The search proper then names those that did.
 *
 * <p>Invariant: every round is an ordinary search, so a takedown or an alias's filter hides a
 * document or a saved search here as anywhere. Owned by one thread at a time. See
 * journal/percolation.md.
 */
final class PercolationRounds {
  private static final int PAGE = 5000;

  /** Long saved searches come in smaller pages, of about this size. */
  private static final int PAGE_BYTES = 8 << 20;

  /** So many of the longest fit that. */
  private static final int LEAST_PAGE = 32;

  private static final List<SortKey> BY_ID = List.of(new SortKey(SortKey.ID, false));
  private static final Result LEARNED = new Result(200, 0, _ -> {});

  /** As much as the searches of a data node with half of the heap may have. */
  private static final SearchHeap HEAP = new SearchHeap(HeapAccount.processBytes() / 2);

  private final ParsingTurns turns;
  private final LikenessLookups lookups;
  private final SearchPolicy policy;
  private final Allowance room;
  private final SearchAccount kept;
  private final SkippedSearches skipped = new SkippedSearches();

  /** What runs the search proper, and gives its answer to the presenter. */
  interface Proper {
    CompletableFuture<Result> run(BiFunction<SearchPlan, Answer.Found, Result> present);
  }

  /** What the search proper found. */
  private record Answered(SearchPlan plan, Answer.Found found) {
    List<Hit> shownOf(Index index) {
      return Stream.concat(
              found.ranked().hits().stream().skip(plan.request().from()),
              TopHitSearches.hitsOf(plan).stream().flatMap(List::stream))
          .filter(hit -> plan.indexOf(hit.shard()).entry().id() == index.entry().id())
          .toList();
    }
  }

  PercolationRounds(
      ParsingTurns turns, LikenessLookups lookups, SearchPolicy policy, Allowance room) {
    this.turns = turns;
    this.lookups = lookups;
    this.policy = policy;
    this.room = room;
    kept = newAccount();
  }

  /** The query among the documents that the index's name shows. It may have any number of terms. */
  static Query shownBy(Index index, Query query) {
    Query shown =
        new QueryParser(index.spec().mapping(), System.currentTimeMillis())
            .limited(new Query.MatchAll(), index.filter());
    return shown instanceof Query.MatchAll
        ? query
        : new Query.Bool(List.of(shown), List.of(), List.of(query), List.of(), 0);
  }

  CompletableFuture<Result> run(
      Proper proper, BiFunction<SearchPlan, Answer.Found, Result> present) {
    return completedFuture(0)
        .thenCompose(first -> percolate(first, () -> search(proper, present)))
        .whenComplete((_, _) -> kept.close());
  }

  /** Goes through the clauses from this one on. */
  private CompletableFuture<Result> percolate(int place, Supplier<CompletableFuture<Result>> next) {
    if (place == lookups.percolations().size()) {
      return next.get();
    }
    Percolation each = lookups.percolations().get(place);
    Supplier<CompletableFuture<Result>> attempts =
        () -> {
          Fetch queries = Fetch.only(each.clause.field().path()).withRevisions(true);
          var first = new Search(each.candidates(kept), PAGE, BY_ID, null, 0, List.of(), queries);
          return attempt(each, first, () -> percolate(place + 1, next));
        };
    Percolate.Stored stored = each.clause.stored();
    if (stored == null) {
      return onWorker(attempts);
    }
    Index source = lookups.single(stored.index());
    Search read =
        Search.top(
            shownBy(source, new Query.Ids(List.of(stored.id()))),
            1,
            Fetch.SOURCE.withRevisions(true));
    return ask(
        source,
        read,
        /* quarters= */ 2,
        found -> {
          List<Hit> hits = found.ranked().hits();
          if (hits.isEmpty() || !hits.getFirst().answersTo(stored.routing())) {
            throw hits.isEmpty() && found.coverage().partial()
                ? new ApiException(
                    503,
                    "search_phase_execution_exception",
                    "the document of [percolate] could not be read in time")
                : new ApiException(
                    404,
                    "resource_not_found_exception",
                    "[%s] has no document [%s] to percolate"
                        .formatted(stored.index(), stored.id()));
          }
          each.addStored(hits.getFirst());
          return attempts.get();
        });
  }

  private CompletableFuture<Result> attempt(
      Percolation each, Search page, Supplier<CompletableFuture<Result>> next) {
    return ask(
        each.index,
        page,
        /* quarters= */ policy.partials() == SearchPolicy.Partials.ALL ? 3 : 4,
        found -> {
          List<Hit> hits = found.ranked().hits();
          each.coverage = each.coverage.sharedWith(found.coverage());
          for (Hit hit : hits) {
            try (SearchAccount work = newAccount()) {
              work.poll();
              each.attempt(hit, skipped, kept, work);
            }
          }
          if (hits.size() == page.limit()) {
            long bytes = hits.stream().mapToLong(Hit::textBytes).sum();
            int size = Math.clamp((long) PAGE_BYTES * hits.size() / (bytes + 1), LEAST_PAGE, PAGE);
            return attempt(each, page.paged(hits.getLast().sortValues(), size), next);
          }
          each.finish();
          return next.get();
        },
        refusal ->
            refusal.status() == 400 && page.limit() > LEAST_PAGE
                ? attempt(each, page.paged(page.after(), LEAST_PAGE), next)
                : completedFuture(refusal));
  }

  private CompletableFuture<Result> search(
      Proper proper, BiFunction<SearchPlan, Answer.Found, Result> present) {
    var answer = new AtomicReference<Answered>();
    return proper
        .run(
            (plan, found) -> {
              answer.set(new Answered(plan, withTriedShards(plan, found)));
              return LEARNED;
            })
        .thenCompose(
            result -> {
              if (result.status() != LEARNED.status()) {
                return completedFuture(result);
              }
              Answered own = requireNonNull(answer.get());
              return requireUnedited(
                  0,
                  own,
                  () ->
                      completedFuture(
                          described(own.plan, own.found, present).dueBy(result.dueNanos())));
            });
  }

  /** A saved search that was edited between the rounds must be tried as it is now. */
  private CompletableFuture<Result> requireUnedited(
      int place, Answered answer, Supplier<CompletableFuture<Result>> next) {
    if (place == lookups.percolations().size()) {
      return onWorker(next);
    }
    Percolation each = lookups.percolations().get(place);
    if (each.countedAnEdit()) {
      return CompletableFuture.failedFuture(Indices.changed());
    }
    List<Hit> rewritten = each.rewritten(answer.shownOf(each.index));
    // A shard that is down takes all the time, so a partial answer has no further round.
    Query recheck = answer.found.coverage().partial() ? null : each.recheck(rewritten);
    if (recheck == null) {
      return rewritten.isEmpty()
          ? requireUnedited(place + 1, answer, next)
          : CompletableFuture.failedFuture(Indices.changed());
    }
    return ask(
        each.index,
        Search.top(recheck, rewritten.size() + 1, Fetch.NOTHING.withRevisions(true)),
        /* quarters= */ 4,
        found -> {
          if (!revisionsOf(found.ranked().hits()).equals(revisionsOf(rewritten))) {
            throw Indices.changed();
          }
          return requireUnedited(place + 1, answer, next);
        });
  }

  /** A saved search may be shown several times, by buckets that were searched one by one. */
  private static Set<Map.Entry<String, Condition.Unchanged>> revisionsOf(List<Hit> hits) {
    return hits.stream()
        .map(hit -> Map.entry(hit.id(), requireNonNull(hit.revision())))
        .collect(toSet());
  }

  private Result described(
      SearchPlan plan, Answer.Found found, BiFunction<SearchPlan, Answer.Found, Result> present) {
    // A shard that is down has taken all the time, and the others' alerts must still be given.
    Duration timeout =
        found.coverage().partial()
            ? policy.timeout().multipliedBy(5).dividedBy(4)
            : policy.timeout();
    var notes = new IdentityHashMap<Hit, HitNotes>();
    var hits = new ArrayList<>(found.ranked().hits());
    for (int i = plan.request().from(); i < hits.size(); i++) {
      Hit hit = hits.get(i);
      hits.set(
          i, described(plan, hit, plan.requestOf(hit.shard()).search().fetch(), timeout, notes));
    }
    TopHitSearches.changeHits(
        plan, (hit, options) -> described(plan, hit, options.fetch(), timeout, notes));
    return present.apply(
        new SearchPlan(
            plan.indices(),
            plan.request(),
            plan.searches(),
            hit -> notes.getOrDefault(hit, HitNotes.NONE),
            skipped),
        new Answer.Found(
            found.ranked().withHits(hits), found.coverage(), found.statistics(), found.cutTerms()));
  }

  /** The hit with its snippets. What else it shows of the documents goes into the notes. */
  private Hit described(
      SearchPlan plan,
      Hit hit,
      Fetch fetch,
      Duration timeout,
      IdentityHashMap<Hit, HitNotes> notes) {
    List<Percolation> own = percolationsOf(plan.indexOf(hit.shard()));
    List<Fetch.Highlight> wanted = fetch.highlights();
    var noted = new HitNotes(new ArrayList<>(1), new ArrayList<>());
    var snippets = new LinkedHashMap<>(hit.highlights());
    try (var work = newAccount(timeout)) {
      own.forEach(
          each -> each.describe(hit, own.size() == 1, wanted, noted, snippets, skipped, work));
    }
    Hit shown = hit.withHighlights(snippets);
    kept.chargeText(shown.textBytes() + noted.textBytes());
    notes.put(shown, noted);
    return shown;
  }

  /** The answer, covering only the shards whose saved searches were all tried. */
  private Answer.Found withTriedShards(SearchPlan plan, Answer.Found found) {
    var tried = new Coverage(0, ShardSet.EMPTY);
    for (Index index : plan.indices()) {
      int shards = index.spec().shardCount();
      tried =
          tried.followedBy(
              percolationsOf(index).stream()
                  .map(each -> each.coverage)
                  .reduce(new Coverage(shards, ShardSet.range(0, shards)), Coverage::sharedWith));
    }
    return new Answer.Found(
        found.ranked(), found.coverage().sharedWith(tried), found.statistics(), found.cutTerms());
  }

  private List<Percolation> percolationsOf(Index index) {
    return lookups.percolations().stream()
        .filter(each -> each.index.entry().id() == index.entry().id())
        .toList();
  }

  /**
   * Goes on, on a worker, with what is found by so many quarters of the time. With all four, it
   * must be whole.
   */
  private CompletableFuture<Result> ask(
      Index index,
      Search search,
      int quarters,
      Function<Answer.Found, CompletableFuture<Result>> next) {
    return ask(index, search, quarters, next, CompletableFuture::completedFuture);
  }

  private CompletableFuture<Result> ask(
      Index index,
      Search search,
      int quarters,
      Function<Answer.Found, CompletableFuture<Result>> next,
      Function<Result, CompletableFuture<Result>> ifRefused) {
    var hurried =
        new SearchPolicy(
            policy.timeout().multipliedBy(quarters).dividedBy(4),
            /* namesTimeout= */ true,
            false,
            quarters == 4 ? SearchPolicy.Partials.NONE : SearchPolicy.Partials.ALL);
    var answer = new AtomicReference<Answer.Found>();
    return new SearchRunner(index.searches(), index.spec().shardCount(), room)
        .run(
            turns.request(),
            SearchRequest.plain(search, hurried, null),
            completedFuture(null),
            found -> {
              answer.set(found);
              return LEARNED;
            })
        .thenCompose(
            result -> {
              Answer.Found found = answer.get();
              return found == null ? ifRefused.apply(result) : onWorker(() -> next.apply(found));
            });
  }

  private CompletableFuture<Result> onWorker(Supplier<CompletableFuture<Result>> step) {
    // Its account is closed when the result completes, so no timer may complete that meanwhile.
    return completedFuture(step)
        .thenComposeAsync(PercolationRounds::stoppable, turns.request().workers());
  }

  private static CompletableFuture<Result> stoppable(Supplier<CompletableFuture<Result>> step) {
    try {
      return step.get();
    } catch (TooMuchWorkException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    } catch (SearchStoppedException _) {
      throw ApiException.overloaded(
          "too many large documents are being percolated: send fewer at once");
    }
  }

  private SearchAccount newAccount() {
    return newAccount(policy.timeout());
  }

  private SearchAccount newAccount(Duration timeout) {
    return new SearchAccount(
        HEAP,
        () -> {
          if (!turns.hasTime(timeout)) {
            throw ApiException.overloaded(
                "the timeout passed before [percolate] had tried every saved search that may match: raise [timeout]");
          }
          return false;
        });
  }
}
