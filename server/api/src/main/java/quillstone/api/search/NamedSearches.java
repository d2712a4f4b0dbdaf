package quillstone.api.search;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import quillstone.analysis.AnalysisDeadline;
import quillstone.analysis.Rescans;
import quillstone.api.aggregation.AggregationRoom;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.index.IndexSelection;
import quillstone.api.index.Indices;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Request;
import quillstone.model.runtime.Allowance;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;

/**
 * Runs a search on the indices that some names stand for. The read of the marks brings this node's
 * catalog up to date, so only the answer shows that the names and mappings were current.
 *
 * @param room for the large queries that wait or run, and the lists of scrolls that are opening
 */
record NamedSearches(
    Indices indices, Supplier<SearchDefaults> defaults, ScrollLists lists, Allowance room) {
  private static final long LONGEST_READ_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Reads the request for one of the chosen indices, or for all of them. */
  interface Reader {
    SearchRequest read(SearchParser parser, List<Index> chosen);
  }

  /** Makes the result of what was found, and charges for the bytes that it builds. */
  interface Presenter {
    Result apply(SearchPlan plan, Answer.Found found, LongConsumer charge);
  }

  /**
   * See {@link SearchRunner#run}.
   *
   * @param timeout the longest that the search may turn out to have, once it is parsed
   */
  CompletableFuture<Result> run(
      ParsingTurns turns,
      Duration timeout,
      IndexSelection selection,
      Reader reader,
      CompletableFuture<Void> others,
      Presenter present) {
    Request request = turns.request();
    Supplier<CompletableFuture<Result>> onWorker =
        () -> turns.defer(timeout, () -> run(turns, timeout, selection, reader, others, present));
    if (!turns.tryBegin(timeout)) {
      return onWorker.get();
    }
    var caughtUp = new AtomicBoolean();
    var tried = new AtomicBoolean();
    BiFunction<IndexNames, List<Index>, CompletableFuture<Result>> search =
        (names, chosen) -> {
          if (turns.isTooSlowHere(chosen)) {
            return onWorker.get();
          }
          var held = new SearchRoom(request.answerRoom());
          var watch = new FieldWatch(/* isFirstTry= */ !tried.getAndSet(true));
          BiFunction<SearchPlan, Answer.Found, Result> noting =
              (plan, found) -> {
                plan.skipped().reportTo(indices.failingSearches());
                caughtUp.compareAndSet(false, !found.coverage().partial());
                return held.keep(present.apply(plan, found, held::add));
              };
          Function<SearchParser, SearchRequest> read =
              parser -> {
                SearchRequest parsed =
                    AnalysisDeadline.within(
                        () -> turns.requireTime(timeout),
                        () ->
                            Rescans.charged(
                                () ->
                                    watch.during(
                                        () -> reader.read(parser.in(names.catalog()), chosen))));
                if (chosen.size() > ParsingTurns.MAX_INDICES_ON_SOCKET) {
                  turns.requireTime(parsed.policy().timeout());
                }
                held.expect(parsed);
                return parsed;
              };
          // After one complete answer, this node knows each field that is older than the request.
          // To insist on later ones would starve searches while a load adds fields.
          boolean mayLackFields = !caughtUp.get();
          var lookups = new LikenessLookups(named -> names.toSearch(named, request.caller()));
          Supplier<SearchPlan> parse =
              () -> {
                Supplier<SearchPlan> forEachIndex =
                    () ->
                        SearchPlan.of(
                            lookups.watching(held.charging(watch.watching(chosen))),
                            request.caller(),
                            indices.gate(),
                            lookups::sourceFor,
                            read);
                SearchPlan plan =
                    InnerHitSearches.addTo(
                        chosen.size() > 1
                            ? AggregationRoom.shared(forEachIndex)
                            : forEachIndex.get(),
                        request.clock()::nanos);
                plan = TopHitSearches.addTo(plan, request.clock()::nanos, room);
                boolean openEnded = !chosen.isEmpty() && selection.isOpenEnded(names);
                return ScrollRun.addTo(
                    openEnded ? confirmingNames(plan, request) : plan, lists, room, request);
              };
          SearchPlan first = request.isOnLoop() ? AnalysisDeadline.ifQuick(parse) : parse.get();
          if (first == null) {
            return onWorker.get();
          }
          return held.during(
              () ->
                  runFirst(turns, first, parse, lookups, others, noting)
                      .thenCompose(
                          result ->
                              watch.isOutdated()
                                  ? catchUpAndTryAgain(request, caughtUp)
                                  : CompletableFuture.completedFuture(result))
                      .thenApply(
                          result -> {
                            if (!indices.known().equals(names)) {
                              requireSame(selection, request.caller(), chosen, mayLackFields);
                              lookups
                                  .named()
                                  .forEach(
                                      (named, its) ->
                                          requireSame(named, request.caller(), its, mayLackFields));
                            }
                            return result;
                          }));
        };
    return indices.attempt(
        () -> readNanos(request),
        names -> {
          List<Index> chosen = names.toSearch(selection, request.caller());
          // A search of no index would read no marks.
          return chosen.isEmpty()
              ? indices.withLatest(
                  readNanos(request),
                  latest -> search.apply(latest, latest.toSearch(selection, request.caller())))
              : search.apply(names, chosen);
        });
  }

  private CompletableFuture<Result> catchUpAndTryAgain(Request request, AtomicBoolean caughtUp) {
    return indices
        .refresh(readNanos(request) / 3)
        .thenApply(
            answered -> {
              caughtUp.compareAndSet(false, answered);
              throw Indices.changed();
            });
  }

  private SearchPlan confirmingNames(SearchPlan plan, Request request) {
    var searches =
        new OpenEndedSearches(
            plan.searches(),
            deadlineNanos ->
                indices.refresh(
                    Math.clamp(deadlineNanos - request.clock().nanos(), 0, LONGEST_READ_NANOS)));
    return new SearchPlan(plan.indices(), plan.request(), searches);
  }

  private CompletableFuture<Result> runFirst(
      ParsingTurns turns,
      SearchPlan first,
      Supplier<SearchPlan> parse,
      LikenessLookups lookups,
      CompletableFuture<Void> others,
      BiFunction<SearchPlan, Answer.Found, Result> present) {
    return lookups.percolations().isEmpty()
        ? runParsed(turns, first, parse, lookups, others, present)
        : new PercolationRounds(turns, lookups, first.request().policy(), room)
            .run(shown -> runParsed(turns, parse.get(), parse, lookups, others, shown), present);
  }

  private CompletableFuture<Result> runParsed(
      ParsingTurns turns,
      SearchPlan first,
      Supplier<SearchPlan> parse,
      LikenessLookups lookups,
      CompletableFuture<Void> others,
      BiFunction<SearchPlan, Answer.Found, Result> present) {
    Request request = turns.request();
    if (lookups.all().isEmpty()) {
      return runPlan(request, first, others, found -> present.apply(first, found));
    }
    var rounds = new LikenessRounds(turns, lookups, first.request().policy(), room);
    return rounds.run(
        parse,
        plan ->
            runPlan(request, plan, others, found -> present.apply(plan, rounds.confirm(found))));
  }

  private CompletableFuture<Result> runPlan(
      Request request,
      SearchPlan plan,
      CompletableFuture<Void> others,
      Function<Answer.Found, Result> present) {
    return new SearchRunner(plan.searches(), plan.shardCount(), room)
        .run(request, plan.request(), others, present);
  }

  private void requireSame(
      IndexSelection selection, Caller caller, List<Index> chosen, boolean mayLackFields) {
    if (!stillSelects(selection, caller, chosen, mayLackFields)) {
      throw Indices.changed();
    }
  }

  /** How long the controllers have to say whether a name exists. It leaves time to search. */
  private long readNanos(Request request) {
    long timeoutNanos = request.parameters().timeout(defaults.get().timeout()).toNanos();
    return Math.min(timeoutNanos / 5 * 3, LONGEST_READ_NANOS);
  }

  private boolean stillSelects(
      IndexSelection selection, Caller caller, List<Index> chosen, boolean mayLackFields) {
    try {
      List<Index> now = indices.known().toSearch(selection, caller);
      return identities(now).equals(identities(chosen))
          && (!mayLackFields || mappings(now).equals(mappings(chosen)));
    } catch (ApiException _) {
      return false;
    }
  }

  private static List<Mapping> mappings(List<Index> chosen) {
    return chosen.stream().map(index -> index.spec().mapping()).toList();
  }

  private static List<List<?>> identities(List<Index> chosen) {
    return chosen.stream()
        .<List<?>>map(index -> List.of(index.entry().id(), index.filter()))
        .toList();
  }
}
