package quillstone.model.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The one thread that owns a core's state. Tasks run one at a time and must not block. A task that
 * throws has broken an invariant, and stops the node.
 */
public interface Loop extends Executor {
  /** A task that waits for its time. */
  interface Timer {
    void cancel();
  }

  /** Monotonic time. Differences have meaning on this node only. Any thread may call it. */
  long nanos();

  /** Runs the task on this loop, after those already queued. Any thread may call it. */
  @Override
  void execute(Runnable task);

  /** Runs the task on this loop after the delay. Call it from this loop. */
  Timer schedule(long delayNanos, Runnable task);

  /** The only randomness that a core may use. Call it from this loop. */
  RandomGenerator random();

  /** Continues on this loop once the future is done. */
  default <T> void when(
      CompletableFuture<T> future, Consumer<? super T> onValue, Consumer<Throwable> onFailure) {
    var _ =
        future.whenComplete(
            (value, failure) ->
                execute(
                    () -> {
                      if (failure == null) {
                        onValue.accept(value);
                      } else {
                        Throwable cause = failure.getCause();
                        boolean wrapped = failure instanceof CompletionException && cause != null;
                        onFailure.accept(wrapped ? cause : failure);
                      }
                    }));
  }
}
