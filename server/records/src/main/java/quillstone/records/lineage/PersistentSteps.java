package quillstone.records.lineage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import quillstone.model.runtime.Loop;

/**
 * Runs steps one after another, and repeats each until it succeeds, for as long as the whole is
 * wanted. Owned by the loop.
 */
final class PersistentSteps {
  private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * One call.
   *
   * @param then hears of the result that succeeded, and may add steps
   */
  record Step<T>(Supplier<CompletableFuture<T>> call, Predicate<T> succeeded, Consumer<T> then) {
    Step(Supplier<CompletableFuture<T>> call, Predicate<T> succeeded) {
      this(call, succeeded, _ -> {});
    }
  }

  private final Loop loop;
  private final BooleanSupplier wanted;
  private final Deque<Step<?>> steps = new ArrayDeque<>();
  private Runnable onProgress = () -> {};

  PersistentSteps(Loop loop, BooleanSupplier wanted) {
    this.loop = loop;
    this.wanted = wanted;
  }

  void addFirst(Step<?> step) {
    steps.addFirst(step);
  }

  void addLast(Step<?> step) {
    steps.addLast(step);
  }

  /** The listener hears of each step that has succeeded. */
  void start(Runnable listener) {
    onProgress = listener;
    proceed();
  }

  private void proceed() {
    Step<?> next = steps.poll();
    if (next != null) {
      loop.execute(() -> persist(next, FIRST_PAUSE_NANOS));
    }
  }

  private <T> void persist(Step<T> step, long pauseNanos) {
    if (!wanted.getAsBoolean()) {
      return;
    }
    Runnable again =
        () ->
            loop.schedule(
                pauseNanos, () -> persist(step, Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS)));
    loop.when(
        step.call.get(),
        result -> {
          if (step.succeeded.test(result)) {
            onProgress.run();
            step.then.accept(result);
            proceed();
          } else {
            again.run();
          }
        },
        _ -> again.run());
  }
}
