package quillstone.api.search;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Allowance;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Finding;
import quillstone.model.search.Gate;
import quillstone.model.search.Margin;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.search.Shortfall;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;

/**
 * Runs a search so that its response can leave within the timeout.
 *
 * @param room for the large queries that wait or run
 */
record SearchRunner(Searches searches, int shardCount, Allowance room) {
  /** A lighter query needs no room, since the number of queries has a limit too. */
  static final long LIGHT_BYTES = 8 << 10;

  /** A search with less time than this is answered as partial, however long it has waited. */
  private static final long HARMLESS_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Whether to refuse the request unread. A body that may ask for more time is always read. */
  static boolean turnsAway(Gate gate, Request request, SearchPolicy policy) {
    long timeoutNanos = policy.timeout().toNanos();
    long waitedNanos = request.clock().nanos() - request.arrivalNanos();
    boolean expired =
        waitedNanos > Math.max(timeoutNanos - Margin.USUAL.nanos(timeoutNanos), HARMLESS_NANOS);
    return !request.namesTimeout() && (expired || !gate.admitsSearch(waitedNanos, timeoutNanos));
  }

  /**
   * Runs the search, and turns what was found into a result on the request's loop.
   *
   * @param others the rest of its request, for which the result waits with its query
   */
  CompletableFuture<Result> run(
      Request request,
      SearchRequest parsed,
      CompletableFuture<Void> others,
      Function<Answer.Found, Result> present) {
    Search search = parsed.search();
    SearchPolicy policy = parsed.policy();
    long timeoutNanos = policy.timeout().toNanos();
    long marginNanos = searches.gate().margin().nanos(timeoutNanos);
    long graceNanos = Math.min(marginNanos, Margin.USUAL.nanos(timeoutNanos)) / 2;
    long cutoffNanos = request.arrivalNanos() + timeoutNanos - marginNanos;
    var answer = new CompletableFuture<Answer>();
    var held = new HeldFinding();
    var _ =
        start(parsed, cutoffNanos, others)
            .whenComplete(
                (done, failure) -> {
                  if (failure == null) {
                    // It waits for the request's loop, which may have many results to make.
                    boolean fits =
                        !(done instanceof Answer.Found found)
                            || held.tryHold(found.ranked().heapBytes());
                    if (!answer.complete(fits ? done : HeldFinding.NO_ROOM)) {
                      held.release();
                    }
                  } else if (failure.getCause() instanceof ApiException refusal) {
                    answer.completeExceptionally(refusal);
                  }
                });
    // A refusal must not keep its query while the loop parses other requests.
    if (answer.state() == Future.State.SUCCESS
        && answer.resultNow() instanceof Answer.Overloaded(String detail)) {
      return CompletableFuture.completedFuture(
          Result.failed(ApiException.overloaded(detail))
              .dueBy(request.arrivalNanos() + timeoutNanos));
    }
    // The coordinator's loop answers at the cutoff, unless it is itself behind. The deadline holds
    // even then, with an answer that covers nothing.
    Future<?> backstop = backstop(request, search, cutoffNanos + graceNanos, answer);
    return answer.thenApplyAsync(
        done -> {
          held.release();
          SlowRequests.OF_NODE.note(request, search, done);
          boolean behind = !backstop.cancel(false) && ScrollRun.addedNanos(searches) == 0;
          // Half of the margin is for sending. A result that a pause has made late already
          // still gets the usual time to be written, as a refusal would be late too.
          long leftNanos =
              request.arrivalNanos()
                  + timeoutNanos
                  + ScrollRun.addedNanos(searches)
                  - request.clock().nanos();
          long dueNanos = request.clock().nanos() + Math.max(leftNanos - graceNanos, graceNanos);
          return resultOf(done, parsed, behind, present).dueBy(dueNanos);
        },
        request.loop());
  }

  /** Gives up on the loop, unless the answer comes by then, or by what its listing adds. */
  private Future<?> backstop(
      Request request, Search search, long dueNanos, CompletableFuture<Answer> answer) {
    long addedNanos = ScrollRun.addedNanos(searches);
    Runnable check =
        () -> {
          if (ScrollRun.addedNanos(searches) == addedNanos) {
            answer.complete(nothing(search));
          } else {
            Future<?> later = backstop(request, search, dueNanos, answer);
            var _ = answer.whenComplete((_, _) -> later.cancel(false));
          }
        };
    long waitNanos = dueNanos + addedNanos - request.clock().nanos();
    return request.loop().schedule(check, waitNanos, TimeUnit.NANOSECONDS);
  }

  private CompletableFuture<Answer> start(
      SearchRequest parsed, long cutoffNanos, CompletableFuture<Void> others) {
    Search search = parsed.search();
    SearchPolicy policy = parsed.policy();
    long bytes = parsed.weight();
    if (bytes <= LIGHT_BYTES) {
      return searches.search(search, policy.freshStatistics(), cutoffNanos);
    }
    if (!room.tryTake(bytes, 0)) {
      return CompletableFuture.completedFuture(
          new Answer.Overloaded("too many large queries are under way: send fewer at once"));
    }
    return CompletableFuture.completedFuture(search)
        .thenCompose(large -> searches.search(large, policy.freshStatistics(), cutoffNanos))
        .whenComplete(
            (_, _) -> {
              var _ = others.thenRun(() -> room.release(bytes));
            });
  }

  private Answer nothing(Search search) {
    var none = (Finding.Ranked) Finding.empty(new Task.Rank(search, Statistics.NONE, 0));
    var why = new Shortfall("none", "coordinator stalled", List.of(), 0);
    return new Answer.Found(none, new Coverage(shardCount, ShardSet.EMPTY).because(why));
  }

  private Result resultOf(
      Answer answer, SearchRequest parsed, boolean behind, Function<Answer.Found, Result> present) {
    try {
      return switch (answer) {
        case Answer.Overloaded(String detail) -> Result.failed(ApiException.overloaded(detail));
        case Answer.Rejected(String reason) when reason.equals(Finding.Rejected.BUSY.reason()) ->
            Result.failed(ApiException.overloaded(reason));
        case Answer.Rejected(String reason) -> Result.failed(ApiException.badRequest(reason));
        case Answer.Found found when !parsed.policy().allows(found) ->
            refusedAsPartial(found.coverage(), behind || searches.gate().isOverloaded());
        case Answer.Found found -> {
          parsed.requireUnderstood(found);
          yield present.apply(found);
        }
      };
    } catch (ApiException error) {
      return Result.failed(error);
    }
  }

  private static String whyPartial(Coverage coverage) {
    if (!coverage.anyAnswered()) {
      return "no shard answered in time. If that is so of this search alone, raise its [timeout]";
    }
    String cause =
        !coverage.unfinished().isEmpty()
            ? "shards [%s] are being restored".formatted(coverage.unfinished())
            : coverage.missing().isEmpty()
                ? "the controllers did not say in time which indices the names stand for"
                : "shards [%s] did not answer in time".formatted(coverage.missing());
    return cause + ", and partial results are not allowed";
  }

  /** Stock clients send a search again after a 503, which would feed an overload. */
  private static Result refusedAsPartial(Coverage coverage, boolean overloaded) {
    String reason = whyPartial(coverage);
    ApiException error =
        overloaded
            ? ApiException.overloaded("the cluster is overloaded: " + reason)
            : new ApiException(503, "search_phase_execution_exception", reason);
    return new Result(
        error.status(),
        0,
        json -> {
          error.writeFields(json);
          CoverageFields.write(json, coverage);
        });
  }
}
