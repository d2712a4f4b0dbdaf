package quillstone.http;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import quillstone.model.runtime.Allowance;

/**
 * Charges each running <em>report</em> for what it may gather about every index and node, however
 * short its request. Any read is taken for one unless its route {@linkplain Route#countingItself
 * says otherwise}, so a new one cannot be left out. Thread-safe.
 */
final class ReportBudget {
  /** So many of each endpoint always run, so that a flood of one kind shuts out no other. */
  static final int NEVER_REFUSED = 4;

  private final Allowance heap;
  private volatile LongSupplier weight = () -> 0;

  ReportBudget(Allowance heap) {
    this.heap = heap;
  }

  void weighBy(LongSupplier bytes) {
    weight = bytes;
  }

  /**
   * Runs the handler, or throws a 429.
   *
   * @param running those of its endpoint
   */
  CompletableFuture<Response> run(
      Route route, AtomicInteger running, Supplier<CompletableFuture<Response>> handler) {
    if (!route.isReport()) {
      return handler.get();
    }
    long bytes = weight.getAsLong();
    if (running.incrementAndGet() <= NEVER_REFUSED) {
      heap.take(bytes);
    } else if (!heap.tryFit(bytes, 0)) {
      running.decrementAndGet();
      throw ApiException.overloaded("too many such requests are under way: send fewer at once");
    }
    Runnable end =
        () -> {
          heap.release(bytes);
          running.decrementAndGet();
        };
    try {
      return handler.get().whenComplete((_, _) -> end.run());
    } catch (RuntimeException | StackOverflowError e) {
      end.run();
      throw e;
    }
  }
}
