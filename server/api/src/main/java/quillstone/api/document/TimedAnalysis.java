package quillstone.api.document;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import quillstone.analysis.AnalysisDeadline;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.model.document.Requester;

/** Ends the analysis of new documents with a 429 once their time is up or their client has gone. */
final class TimedAnalysis {
  private final Requester requester;
  private final LongSupplier leftNanos;
  private boolean listening;
  private volatile boolean hungUp;

  private TimedAnalysis(Requester requester, LongSupplier leftNanos) {
    this.requester = requester;
    this.leftNanos = leftNanos;
  }

  static <T> T run(Requester requester, LongSupplier leftNanos, Supplier<T> work) {
    return AnalysisDeadline.within(new TimedAnalysis(requester, leftNanos)::check, work);
  }

  static <T> T ofOne(Request request, Supplier<T> work) {
    return run(request.sender(), () -> Timeouts.leftNanos(request, 1), work);
  }

  static <T> T ofBulk(Request request, Supplier<T> work) {
    return run(request.sender(), () -> Timeouts.nanosToParseBulk(request), work);
  }

  /** Goes on with the work's result. A socket's thread leaves what proves slow to a worker. */
  static <T, R> CompletableFuture<R> then(
      Request request, Supplier<T> work, Function<T, CompletableFuture<R>> next) {
    T result = request.isOnLoop() ? AnalysisDeadline.ifQuick(work) : work.get();
    return result == null
        ? CompletableFuture.completedFuture(work)
            .thenComposeAsync(slow -> next.apply(slow.get()), request.workers())
        : next.apply(result);
  }

  private void check() {
    if (!listening) {
      listening = true;
      requester.onHangUp(() -> hungUp = true);
    }
    if (hungUp || leftNanos.getAsLong() <= 0) {
      throw ApiException.overloaded(
          "the timeout passed while the document was being analyzed: give it a longer [timeout]");
    }
  }
}
