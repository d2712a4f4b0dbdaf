package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import quillstone.model.runtime.Loop;

/**
 * Paces and rations the messages that go between two long ticks. They carry the little work for
 * which a whole query waits, such as a second hedge. Owned by the asker's loop.
 */
final class Express {
  /** The next of any shorter ticks comes soon enough. */
  private static final long LONG_TICK_NANOS = MILLISECONDS.toNanos(5);

  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(3);

  /** Second hedges need a twentieth of the ticks' messages, and those of surveys a tenth. */
  private static final double SHARE = 0.25;

  private static final int SAVED_TICKS = 4;

  private final Loop loop;
  private final Runnable pass;
  private boolean scheduled;
  private double saved;

  Express(Loop loop, Runnable pass) {
    this.loop = loop;
    this.pass = pass;
  }

  static boolean runsBetween(long tickNanos) {
    return tickNanos >= LONG_TICK_NANOS;
  }

  /** Runs one pass soon. */
  void schedule() {
    if (!scheduled) {
      scheduled = true;
      loop.schedule(
          PERIOD_NANOS,
          () -> {
            scheduled = false;
            pass.run();
          });
    }
  }

  /** Notes the messages of a tick. */
  void earn(int messages) {
    saved = Math.max(saved, Math.min(saved + SHARE * messages, SAVED_TICKS * SHARE * messages));
  }

  boolean trySpend() {
    boolean enough = saved >= 1;
    saved -= enough ? 1 : 0;
    return enough;
  }
}
