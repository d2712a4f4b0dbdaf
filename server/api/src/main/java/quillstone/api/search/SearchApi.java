package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.IndexSelection;
import quillstone.api.index.Indices;
import quillstone.api.input.Lines;
import quillstone.api.input.Options;
import quillstone.api.query.QueryParser;
import quillstone.api.query.RegularExpressions;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Lane;
import quillstone.http.Limits;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.http.Values;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;
import quillstone.model.search.Answer;
import quillstone.model.search.Finding;

/** {@code _search}, with its scrolls, {@code _count} and {@code _msearch}. */
public final class SearchApi {
  private static final int MAX_SEARCHES = 256;
  private static final CompletableFuture<Void> NO_OTHERS = CompletableFuture.completedFuture(null);

  private final Indices indices;
  private final Supplier<SearchDefaults> defaults;
  private final NamedSearches searches;
  private final ScrollTokens tokens;
  private final ScrollLists lists;

  private final Allowance waiting = Allowance.of(HeapShare.WAITING_FINDINGS);

  public SearchApi(
      Indices indices, Supplier<SearchDefaults> defaults, ScrollTokens tokens, ScrollLists lists) {
    this.indices = indices;
    this.defaults = defaults;
    this.tokens = tokens;
    this.lists = lists;
    // Large queries get as much room as reads by id have.
    this.searches =
        new NamedSearches(indices, defaults, lists, Allowance.of(HeapShare.LARGE_QUERIES));
  }

  public List<Route> routes() {
    var routes = new ArrayList<>(new WalkApi(indices, lists).routes());
    Collections.addAll(
        routes,
        Route.of(
                "GET POST",
                "/_search/scroll /_search/scroll/{scroll_id}",
                Access.READ,
                this::scroll)
            .taking("scroll_id " + ScrollId.PARAMETER)
            .in(Lane.SEARCHES),
        new ValidationApi(indices, defaults).route(),
        route("_search", this::search, this::forSearch)
            .taking(QueryParser.PARAMETERS)
            .taking(SearchParser.PARAMETERS),
        route("_count", this::count, _ -> defaults.get().forCount()).taking(QueryParser.PARAMETERS),
        route("_msearch", this::searchMany, _ -> defaults.get().forSearch())
            .taking("typed_keys max_concurrent_searches"));
    return routes;
  }

  private static Route route(String name, Route.Handler handler, LongFunction<SearchPolicy> base) {
    return Route.of("GET POST", "/{index}/" + name + " /" + name, Access.READ, handler)
        .taking(SearchParser.POLICY_PARAMETERS)
        .in(Lane.SEARCHES)
        .within((url, elapsed) -> base.apply(elapsed).overriddenBy(url).timeout());
  }

  private SearchPolicy forSearch(long elapsedMillis) {
    return defaults.get().after(elapsedMillis).forSearch();
  }

  private CompletableFuture<Response> search(Request request) {
    SearchPolicy policy = forSearch(request.elapsedMillis()).overriddenBy(request.parameters());
    if (SearchRunner.turnsAway(indices.gate(), request, policy)) {
      return CompletableFuture.completedFuture(turnedAway());
    }
    Parameters url = request.parameters();
    Options body = Options.parse("search", request.body());
    IndexSelection selection = IndexSelection.of(url);
    NamedSearches.Reader reader =
        (parser, chosen) ->
            parser.search(
                url,
                body,
                policy,
                url.text(ScrollId.PARAMETER) == null
                    ? null
                    : ScrollId.opening(
                        WalkTarget.of(
                            selection, chosen, request.caller(), indices.featureVersion()),
                        url,
                        request.body()));
    return run(
            new ParsingTurns(request),
            SearchParser.longestTimeout(url, body, policy),
            selection,
            pitOf(body),
            reader,
            NO_OTHERS,
            _ -> {})
        .thenApply(Result::toResponse);
  }

  /** Runs the search that opened a scroll again, from where its last page ended. */
  private CompletableFuture<Response> scroll(Request request) {
    Options asked = Options.parse("scroll", request.body());
    Values named = asked.text("scroll_id") == null ? request.parameters() : asked;
    ScrollId id = ScrollId.parse(named.required("scroll_id"));
    var _ = asked.timeout(ScrollId.PARAMETER, Limits.TIMEOUT);
    asked.finish();
    return page(request, id)
        .thenCompose(result -> unlessRepeated(request, result, id.token()))
        .thenApply(Result::toResponse);
  }

  private CompletableFuture<Result> page(Request request, ScrollId id) {
    var url = new Parameters(id.parameters());
    SearchPolicy policy = defaults.get().forSearch().overriddenBy(url);
    Options body = Options.parse("search", id.body());
    return run(
        new ParsingTurns(request),
        SearchParser.longestTimeout(url, body, policy, /* isWalk= */ true),
        id.index().selection(),
        id.index(),
        (parser, _) -> parser.search(url, body, policy, id),
        NO_OTHERS,
        _ -> {});
  }

  /** Only a page that is sent spends its token, so a refused one can be asked for again. */
  private CompletableFuture<Result> unlessRepeated(Request request, Result page, long token) {
    if (token == 0 || page.status() != 200) {
      return CompletableFuture.completedFuture(page);
    }
    var refusal =
        ApiException.badRequest(
            "this [scroll_id] has been used: always send the [_scroll_id] of the latest page");
    long call = request.callId() == 0 ? ThreadLocalRandom.current().nextLong() : request.callId();
    request.sender().onFailure(() -> tokens.giveBack(token, call));
    return tokens
        .spend(token, call, (page.dueNanos() - request.clock().nanos()) / 2)
        .thenApply(first -> first ? page : Result.failed(refusal));
  }

  private CompletableFuture<Response> count(Request request) {
    SearchPolicy policy = defaults.get().forCount().overriddenBy(request.parameters());
    if (SearchRunner.turnsAway(indices.gate(), request, policy)) {
      return CompletableFuture.completedFuture(turnedAway());
    }
    Options body = Options.parse("count", request.body());
    return searches
        .run(
            new ParsingTurns(request),
            policy.timeout(),
            IndexSelection.of(request.parameters()),
            (parser, _) -> parser.count(request.parameters(), body, policy),
            NO_OTHERS,
            (plan, found, _) -> countOf(plan, found))
        .thenApply(Result::toResponse);
  }

  /** It names the cluster's deadline, which our client then keeps for its other searches. */
  private Response turnedAway() {
    var refusal =
        ApiException.overloaded("more searches are waiting than this node can finish in time");
    long timeoutMillis = defaults.get().timeout().toMillis();
    return Response.json(
        refusal.status(),
        json -> {
          refusal.writeFields(json);
          json.writeNumberField("default_timeout_millis", timeoutMillis);
        });
  }

  private static Result countOf(SearchPlan plan, Answer.Found found) {
    plan.skipped().requireAllowedBy(plan.request().policy());
    return new Result(
        200,
        0,
        json -> {
          json.writeNumberField("count", found.ranked().total());
          CoverageFields.write(json, found.coverage(), plan.skipped());
        });
  }

  private CompletableFuture<Response> searchMany(Request request) {
    SearchPolicy shared = defaults.get().forSearch().overriddenBy(request.parameters());
    var lines = new Lines(request.body());
    var regexps = new RegularExpressions();
    var turns = new ParsingTurns(request);
    var heldBytes = new AtomicLong();
    var ended = new CompletableFuture<Void>();
    // No search starts until every line has proved to be JSON.
    var starters = new ArrayList<Supplier<CompletableFuture<Result>>>();
    do {
      if (starters.size() == MAX_SEARCHES) {
        throw ApiException.badRequest("[msearch] takes at most " + MAX_SEARCHES + " searches");
      }
      Options header = lines.nextOptions();
      Options body = lines.nextFilledOptions();
      starters.add(() -> searchOneOfMany(turns, shared, header, body, regexps, heldBytes, ended));
    } while (lines.hasMoreThanBlanks());
    List<CompletableFuture<Result>> pending = starters.stream().map(Supplier::get).toList();
    return CompletableFuture.allOf(pending.toArray(CompletableFuture<?>[]::new))
        .whenComplete(
            (_, _) -> {
              waiting.release(heldBytes.get());
              ended.complete(null);
            })
        .thenApply(
            _ -> {
              turns.requireAllBegun();
              request.answerRoom().requireNeverOutgrown();
              List<Result> results = pending.stream().map(CompletableFuture::join).toList();
              return Response.json(200, json -> writeMany(json, results, request.stopwatch()))
                  .expecting(results.stream().mapToLong(Result::expectedBytes).sum())
                  .dueBy(results.stream().mapToLong(Result::dueNanos).max().orElseThrow());
            });
  }

  /** It never fails, so the other items are answered, and what they hold is given back. */
  private CompletableFuture<Result> searchOneOfMany(
      ParsingTurns turns,
      SearchPolicy shared,
      Options header,
      Options body,
      RegularExpressions regexps,
      AtomicLong heldBytes,
      CompletableFuture<Void> ended) {
    Request request = turns.request();
    try {
      List<String> named = header.texts("index");
      IndexSelection selection =
          IndexSelection.of(request.parameters())
              .overriddenBy(named.isEmpty() ? null : String.join(",", named), header);
      var _ = header.node("request_cache");
      SearchPolicy policy = shared.overriddenBy(header);
      var given = new HashMap<>(request.parameters().values());
      // Here the older Java client is known by the first of these.
      if (Stream.of("ccs_minimize_roundtrips", SearchParser.OF_HIGH_LEVEL_CLIENT)
              .filter(key -> header.node(key) != null)
              .count()
          > 0) {
        given.put(SearchParser.OF_HIGH_LEVEL_CLIENT, "true");
      }
      var url = new Parameters(given);
      header.finish();
      return run(
              turns,
              SearchParser.longestTimeout(request.parameters(), body, policy),
              selection,
              pitOf(body),
              (parser, _) -> parser.sharing(regexps).search(url, body, policy, null),
              ended,
              finding -> hold(finding, heldBytes))
          .exceptionally(failure -> Result.failed(ApiException.of(failure)));
    } catch (RuntimeException | StackOverflowError failure) {
      return CompletableFuture.completedFuture(Result.failed(ApiException.of(failure)));
    }
  }

  private void hold(Finding finding, AtomicLong heldBytes) {
    long bytes = finding.heapBytes();
    if (bytes > Finding.SMALL_BYTES) {
      if (!waiting.tryTake(bytes, 0)) {
        throw ApiException.overloaded("too many large results are waiting: send fewer at once");
      }
      heldBytes.addAndGet(bytes);
    }
  }

  private static void writeMany(JsonGenerator json, List<Result> results, LongSupplier tookMillis)
      throws IOException {
    json.writeArrayFieldStart("responses");
    for (Result result : results) {
      json.writeStartObject();
      result.fields().write(json);
      if (result.status() == 200) {
        json.writeNumberField("status", 200);
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    Response.writeTook(json, tookMillis);
  }

  private static @Nullable WalkTarget pitOf(Options body) {
    PitId pit = PitId.of(body);
    return pit == null ? null : pit.index();
  }

  /** A page of a walk is of the walk's index, which the request need not name. */
  private CompletableFuture<Result> run(
      ParsingTurns turns,
      Duration timeout,
      IndexSelection named,
      @Nullable WalkTarget walk,
      NamedSearches.Reader reader,
      CompletableFuture<Void> others,
      Consumer<Finding> onFound) {
    return searches.run(
        turns,
        timeout,
        walk != null && named.expression() == null ? walk.selection() : named,
        (parser, chosen) -> {
          if (walk != null) {
            walk.require(chosen);
          }
          return reader.read(parser, chosen);
        },
        others,
        (plan, found, charge) -> {
          var result = SearchResult.of(plan, found, turns.request().stopwatch(), charge);
          onFound.accept(result.found().ranked());
          return result.toResult(indices.isUpgraded());
        });
  }
}
