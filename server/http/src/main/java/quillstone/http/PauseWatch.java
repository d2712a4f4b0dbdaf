package quillstone.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Notices when an event loop has not run for a while. A body that is larger than the socket's
 * buffer waits through a pause at its sender, so the kernel here dates its last byte after the
 * pause. Owned by that loop.
 */
final class PauseWatch {
  static final long TICK_NANOS = MILLISECONDS.toNanos(500);
  private static final long PAUSE_NANOS = SECONDS.toNanos(1);

  /** Once the loop has run this long, every request that a pause held has reached its socket. */
  private static final long CATCH_UP_NANOS = SECONDS.toNanos(2);

  /** A pause, and how long the loop had run before it. */
  private record Pause(long startNanos, long ranNanos) {}

  /** Those that the loop has not caught up with, the oldest first. */
  private final Queue<Pause> recent = new ArrayDeque<>();

  private long awakeNanos;
  private long ranNanos;
  private long pausedNanos;
  private long pauseStartNanos;
  private long pauseEndNanos;

  PauseWatch(long nowNanos) {
    awakeNanos = nowNanos;
    pauseEndNanos = nowNanos - CATCH_UP_NANOS;
    pauseStartNanos = nowNanos;
  }

  /** Call it every {@link #TICK_NANOS}. */
  void tick(long nowNanos) {
    long passedNanos = nowNanos - awakeNanos;
    if (passedNanos > PAUSE_NANOS) {
      recent.add(new Pause(awakeNanos, ranNanos));
      pausedNanos += passedNanos;
      pauseStartNanos = awakeNanos;
      pauseEndNanos = nowNanos;
    } else {
      ranNanos += passedNanos;
    }
    awakeNanos = nowNanos;
    while (!recent.isEmpty() && ranNanos - recent.element().ranNanos >= CATCH_UP_NANOS) {
      recent.remove();
    }
  }

  /** The length of all pauses so far. */
  long pausedNanos(long nowNanos) {
    tick(nowNanos);
    return pausedNanos;
  }

  /** The start of the first pause that may have held up bytes that came then, or else then. */
  long heldUpSince(long cameNanos, long nowNanos) {
    long sinceNanos =
        wasBehindSince(cameNanos, nowNanos) ? Math.min(cameNanos, pauseStartNanos) : cameNanos;
    return recent.isEmpty() ? sinceNanos : Math.min(sinceNanos, recent.element().startNanos);
  }

  /** Whether the loop has been paused, or catching up, at any time since then. */
  boolean wasBehindSince(long thenNanos, long nowNanos) {
    tick(nowNanos);
    return thenNanos - pauseEndNanos < CATCH_UP_NANOS;
  }
}
