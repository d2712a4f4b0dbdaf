package quillstone.control.client;

import java.util.function.BooleanSupplier;
import quillstone.model.runtime.Loop;

/**
 * The wait before the controllers are asked again. It doubles while they are silent, and outlasts
 * any one request, so that a caller who gives up and starts afresh adds no load.
 */
final class Backoff {
  private final Loop loop;
  private final long firstNanos;
  private final long longestNanos;
  private long nanos;

  Backoff(Loop loop, long firstNanos, long longestNanos) {
    this.loop = loop;
    this.firstNanos = firstNanos;
    this.longestNanos = longestNanos;
    this.nanos = firstNanos;
  }

  /** After the wait, runs the task if the answer is still awaited. */
  void retryIf(BooleanSupplier unanswered, Runnable task) {
    long waited = nanos;
    loop.schedule(
        waited,
        () -> {
          if (unanswered.getAsBoolean()) {
            nanos = Math.clamp(2 * waited, nanos, longestNanos);
            task.run();
          }
        });
  }

  void answered() {
    nanos = firstNanos;
  }
}
