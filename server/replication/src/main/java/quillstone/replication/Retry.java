package quillstone.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.RedactedFailure;

/**
 * Repeats a step on the disk that nothing can go on without, such as while the disk is full. An
 * {@link Error} stops the node instead.
 */
public final class Retry {
  private static final Logger LOG = LoggerFactory.getLogger(Retry.class);
  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(20);
  private static final long LONGEST_PAUSE_NANOS = SECONDS.toNanos(2);

  private Retry() {}

  public static void untilDone(
      Loop loop, String what, Supplier<CompletableFuture<Void>> step, Runnable then) {
    untilAnswered(loop, what, step, _ -> then.run());
  }

  public static <T> void untilAnswered(
      Loop loop, String what, Supplier<CompletableFuture<T>> step, Consumer<T> then) {
    attempt(loop, what, step, then, FIRST_PAUSE_NANOS);
  }

  private static <T> void attempt(
      Loop loop,
      String what,
      Supplier<CompletableFuture<T>> step,
      Consumer<T> then,
      long pauseNanos) {
    loop.when(
        step.get(),
        then,
        failure -> {
          if (failure instanceof Error fatal) {
            throw fatal;
          }
          LOG.warn(
              "{} failed, and will be tried again: {}", what, RedactedFailure.describe(failure));
          long nextPauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
          loop.schedule(pauseNanos, () -> attempt(loop, what, step, then, nextPauseNanos));
        });
  }
}
