package quillstone.search;

import java.util.concurrent.locks.Condition;

/** The time by which the {@link SearchScheduler} gives turns, and its threads rest. */
interface SchedulerClock {
  SchedulerClock SYSTEM =
      new SchedulerClock() {
        @Override
        public long nanos() {
          return System.nanoTime();
        }

        @Override
        @SuppressWarnings("WaitNotInLoop") // The scheduler's own loop looks again.
        public void rest(Condition until, long nanos) throws InterruptedException {
          var _ = until.awaitNanos(nanos);
        }
      };

  long nanos();

  /** Waits for the signal, for at most so long. The caller holds its lock. */
  void rest(Condition until, long nanos) throws InterruptedException;
}
