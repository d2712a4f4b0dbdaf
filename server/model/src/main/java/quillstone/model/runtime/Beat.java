package quillstone.model.runtime;

import java.util.concurrent.Executor;

/**
 * The pace at which a busy node takes its clients' requests. Those of one beat reach a loop as one
 * task, and so share each later message, wake-up and fsync without another timer. It bears on no
 * answer. Any thread may call it. See journal/beat.md.
 */
public interface Beat {
  /** For a node that takes each request as it comes. */
  Beat NONE =
      new Beat() {
        @Override
        public long periodNanos() {
          return 0;
        }

        @Override
        public Executor to(Loop loop, Runnable afterBatch) {
          return loop;
        }

        @Override
        public Executor patientlyTo(Loop loop) {
          return loop;
        }

        @Override
        public void suggest(long leastNanos, long mostNanos) {}
      };

  /** The longest that a request now waits for its beat. It is 0 while few requests overlap. */
  long periodNanos();

  /** Whether a request with this much time left should go to its loop at once. */
  default boolean isTooLongFor(long leftNanos) {
    return leftNanos < 3 * periodNanos();
  }

  /**
   * Runs tasks on the loop. One that a request gives as it is read waits for the rest of its beat,
   * and {@code afterBatch} then follows the last. Any other goes at once.
   */
  Executor to(Loop loop, Runnable afterBatch);

  /** The same, but beside searches several beats may share a batch. */
  Executor patientlyTo(Loop loop);

  /**
   * Each batch of searches calls it, and it holds for a moment.
   *
   * @param leastNanos the time between two batches that the network can afford
   * @param mostNanos the wait that the requests' deadlines can afford
   */
  void suggest(long leastNanos, long mostNanos);
}
