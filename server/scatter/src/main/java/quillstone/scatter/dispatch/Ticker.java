package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import quillstone.model.runtime.Beat;
import quillstone.model.runtime.Loop;

/**
 * Decides when an asker sends: at once while it is idle, and at most once an interval while it is
 * busy. The queries of a {@link Beat} never wait for that pace, and what follows them gets the
 * rest. It also keeps the clock by which peers are judged, which stands still while this node is
 * held up. Owned by the asker's loop.
 */
final class Ticker {
  /** An idle asker may tick this many times without a wait, which is enough for any one query. */
  private static final int BURST = 4;

  /** A timer may be this late without the node having been held up. */
  private static final long SLACK_NANOS = MILLISECONDS.toNanos(2);

  private final Loop loop;
  private final Beat beat;
  private final Runnable onTick;
  private Loop.Timer timer = () -> {};
  private long intervalNanos;
  private long dueNanos;
  private long paidUntilNanos;
  private long stalledNanos;
  private long latenessNanos;
  private boolean ticking;

  // What was asked for while it was ticking.
  private boolean requested;
  private long requestedWithinNanos = Long.MAX_VALUE;

  /** Each call of {@code onTick} must be followed by {@link #finish}, then or soon after. */
  Ticker(Loop loop, Beat beat, Runnable onTick) {
    this.beat = beat;
    this.loop = loop;
    this.onTick = onTick;
    dueNanos = loop.nanos();
    paidUntilNanos = dueNanos;
    ticking = true;
  }

  long intervalNanos() {
    return intervalNanos;
  }

  /** The time between two looks at the work that is under way, unless a reply asks for one. */
  long reviewNanos() {
    return Math.max(intervalNanos, beat.periodNanos() / 2);
  }

  /** A tick that waits this long for its queries' evidence spares them the next. */
  long holdNanos() {
    return Math.max(intervalNanos / 2, beat.periodNanos() * 3 / 4);
  }

  /** Ticks at once, unless beats come faster than the pace allows. */
  void requestForBeat() {
    if (beat.periodNanos() >= intervalNanos) {
      request(0);
    }
  }

  void setInterval(long nanos) {
    intervalNanos = nanos;
  }

  /** Time, less that for which this node was paused or behind, and so could not have heard. */
  long awakeNanos() {
    long nowNanos = loop.nanos();
    return nowNanos - stalledNanos - overrun(nowNanos);
  }

  /** How late the last tick came. */
  long latenessNanos() {
    return latenessNanos;
  }

  /** Asks for a tick as soon as the pace allows, and within this time whatever the pace. */
  void request(long withinNanos) {
    long nowNanos = loop.nanos();
    long waitNanos = Math.max(0, Math.min(withinNanos, untilFree(nowNanos)));
    if (ticking) {
      requestedWithinNanos = Math.min(requestedWithinNanos, withinNanos);
      requested = true;
    } else if (nowNanos + waitNanos - dueNanos < 0) {
      timer.cancel();
      tickAfter(waitNanos, nowNanos);
    }
  }

  /**
   * Ends a tick.
   *
   * @param worked whether it cost messages, and so counts against the pace
   * @param restNanos the time until the next one, unless it is asked for sooner
   */
  void finish(boolean worked, long restNanos) {
    long nowNanos = loop.nanos();
    if (worked) {
      paidUntilNanos = dueNanos + Math.max(0, paidUntilNanos - dueNanos) + intervalNanos;
    }
    stalledNanos += overrun(nowNanos);
    ticking = false;
    long leftNanos = requested ? 0 : dueNanos + restNanos - nowNanos;
    long waitNanos = Math.min(Math.max(leftNanos, untilFree(nowNanos)), requestedWithinNanos);
    requested = false;
    requestedWithinNanos = Long.MAX_VALUE;
    tickAfter(Math.max(0, waitNanos), nowNanos);
  }

  private long untilFree(long nowNanos) {
    return Math.max(0, paidUntilNanos - (BURST - 1) * intervalNanos - nowNanos);
  }

  private long overrun(long nowNanos) {
    return Math.max(
        0,
        nowNanos - dueNanos - SLACK_NANOS - (ticking ? Math.max(intervalNanos, holdNanos()) : 0));
  }

  private void tickAfter(long waitNanos, long nowNanos) {
    dueNanos = nowNanos + waitNanos;
    timer = loop.schedule(waitNanos, this::tick);
  }

  private void tick() {
    long nowNanos = loop.nanos();
    latenessNanos = nowNanos - dueNanos;
    stalledNanos += overrun(nowNanos);
    dueNanos = nowNanos;
    ticking = true;
    onTick.run();
  }
}
