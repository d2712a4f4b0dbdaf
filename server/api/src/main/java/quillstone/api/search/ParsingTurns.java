package quillstone.api.search;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Index;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.model.schema.Analyzers;
import quillstone.model.search.Margin;

/**
 * Decides where one request's searches are parsed. A socket's thread takes only what is quick,
 * which a body's size does not show. The rest goes to the lane's workers, a search at a time, so
 * that requests take turns.
 */
final class ParsingTurns {
  /** A search is parsed once for each index. */
  static final int MAX_INDICES_ON_SOCKET = 2;

  /** However short its timeout, a search gets this long to be parsed. */
  private static final long LEAST_NANOS = MILLISECONDS.toNanos(20);

  /** But it waits only this long for a worker, or its refusal would be late. */
  private static final long LEAST_AT_WORKER_NANOS = MILLISECONDS.toNanos(5);

  /** A thread begins no further search of a request that has held it for this long. */
  private static final long TURN_NANOS = MILLISECONDS.toNanos(2);

  private final Request request;
  private final long beganNanos;
  private int searches;
  private volatile @Nullable Thread inTurn;
  private volatile Duration longest = Duration.ZERO;
  private volatile boolean isUnfinished;
  private CompletableFuture<?> lastTurn = CompletableFuture.completedFuture(null);

  ParsingTurns(Request request) {
    this.request = request;
    this.beganNanos = request.clock().nanos();
  }

  Request request() {
    return request;
  }

  /**
   * Notes the request's next search, and tells whether this thread may begin it. If not, the caller
   * must {@link #defer} it.
   */
  boolean tryBegin(Duration timeout) {
    if (Thread.currentThread().equals(inTurn)) {
      return true;
    }
    searches++;
    longest = timeout.compareTo(longest) > 0 ? timeout : longest;
    return !hasHadItsTurn();
  }

  /** Throws the 429 that a large body gets too, if it is not parsed within its longest timeout. */
  void requireAllBegun() {
    if (isUnfinished) {
      throw ApiException.overloaded(
          "the timeout passed before all the searches could be prepared: send fewer, or raise [timeout]");
    }
  }

  /** Whether this is a socket's thread, and a search of these indices may hold it up. */
  boolean isTooSlowHere(List<Index> chosen) {
    boolean slow = chosen.size() > MAX_INDICES_ON_SOCKET;
    for (int i = 0; i < chosen.size() && !slow; i++) {
      slow = !Analyzers.slowToBuild(chosen.get(i).spec().mapping()).isEmpty();
    }
    return request.isOnLoop() && (slow || hasHadItsTurn());
  }

  private boolean hasHadItsTurn() {
    return searches > 1 && request.clock().nanos() - beganNanos >= TURN_NANOS;
  }

  /** Throws a 429 if a search with this timeout has no more time to be parsed. */
  void requireTime(Duration timeout) {
    if (!hasTime(timeout)) {
      throw tooLate();
    }
  }

  boolean hasTime(Duration timeout) {
    return leftNanos(timeout, LEAST_NANOS) >= 0;
  }

  /** Has a worker start the search. It gets a 429 as soon as that is too late. */
  synchronized <T> CompletableFuture<T> defer(
      Duration timeout, Supplier<CompletableFuture<T>> start) {
    var started = new CompletableFuture<CompletableFuture<T>>();
    long leftNanos = leftNanos(timeout, LEAST_AT_WORKER_NANOS);
    Future<?> timer =
        request.loop().schedule(() -> expire(started, timeout), leftNanos, NANOSECONDS);
    lastTurn =
        lastTurn
            .thenRunAsync(
                () -> {
                  if (!started.isDone()) {
                    inTurn = Thread.currentThread();
                    started.complete(start.get());
                  }
                },
                request.workers())
            .handle(
                (_, failure) -> {
                  timer.cancel(false);
                  inTurn = null;
                  return failure != null && started.completeExceptionally(failure);
                });
    return started.thenCompose(search -> search);
  }

  private void expire(CompletableFuture<?> started, Duration timeout) {
    if (!started.isDone() && timeout.compareTo(longest) >= 0) {
      isUnfinished = true;
    }
    started.completeExceptionally(tooLate());
  }

  private long leftNanos(Duration timeout, long leastNanos) {
    long nanos = timeout.toNanos();
    long spentNanos = request.clock().nanos() - request.arrivalNanos();
    return Math.max(nanos - Margin.USUAL.nanos(nanos), leastNanos) - spentNanos;
  }

  private static ApiException tooLate() {
    return ApiException.overloaded("the timeout passed before the search could be prepared");
  }
}
