package quillstone.http.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Turns requests away in overload before they are parsed, which is most of what a refusal would
 * cost. It only repeats what the coordinator has just said, or finds that the event loops cannot
 * keep up. Thread-safe.
 */
public final class Door {
  /** For this long, a search is refused wherever the coordinator last refused one. */
  private static final long ECHO_NANOS = MILLISECONDS.toNanos(25);

  /** A search that has used this much of its time before it is read has no chance left. */
  private static final int EXPIRED_PERCENT = 80;

  /** A search that has used this much before it is read was in a queue. */
  private static final int QUEUED_PERCENT = 10;

  /** A wait of this length says nothing of overload, however short the timeout. */
  private static final long HARMLESS_NANOS = MILLISECONDS.toNanos(20);

  /** The queue that one stall leaves is gone sooner than this, and sheds nothing. */
  private static final long STANDING_NANOS = MILLISECONDS.toNanos(100);

  /** Refusals that are never further apart than this are one spell of overload. */
  private static final long GAP_NANOS = MILLISECONDS.toNanos(250);

  /** A spell that has lasted this long, with this many refusals, is no hiccup. */
  private static final long LASTING_NANOS = MILLISECONDS.toNanos(150);

  private static final int LASTING_REFUSALS = 100;

  /** In lasting overload, one put may be in flight for every so many searches. */
  private static final int SEARCHES_PER_PUT = 4;

  /** Enough for 160 puts a second that each take 100 ms. */
  private static final int PUTS_ALWAYS = 16;

  private final Spell queued = new Spell(STANDING_NANOS);
  private final Spell shedding = new Spell(GAP_NANOS);
  private final Stalls stalls = new Stalls();
  private int searches;
  private int puts;

  // The coordinator's last refusal: how many searches were in flight, its timeout, and when.
  private int ceiling;
  private long refusedTimeoutNanos = -1;
  private long refusedNanos;

  /** Whether a search with this timeout is worth parsing. */
  public synchronized boolean admitsSearch(long arrivalNanos, long timeoutNanos, long nowNanos) {
    long waitedNanos = nowNanos - arrivalNanos;
    stalls.note(waitedNanos, nowNanos);
    boolean waited = waitedNanos > Math.max(QUEUED_PERCENT * timeoutNanos / 100, HARMLESS_NANOS);
    if (waited) {
      queued.extend(nowNanos);
    } else {
      queued.end();
    }
    boolean standing = queued.hasOutlasted(STANDING_NANOS, 0, nowNanos);
    boolean full =
        searches >= ceiling
            && timeoutNanos <= refusedTimeoutNanos
            && nowNanos - refusedNanos < ECHO_NANOS;
    if (standing || full) {
      shedding.extend(nowNanos);
      return false;
    }
    if (waited && isOverloaded(nowNanos)) {
      // A fresh search will take its place, with all of its time ahead of it.
      return false;
    }
    return waitedNanos <= Math.max(EXPIRED_PERCENT * timeoutNanos / 100, HARMLESS_NANOS);
  }

  /**
   * How long an answer may have to wait for its event loop, judging by the recent requests. It is 0
   * unless searches are being shed: only then are many answered at their cutoff, where a stall
   * makes them late. At other times an earlier cutoff would spoil more answers than it saved.
   */
  public synchronized long stallNanos(long nowNanos) {
    return shedding.isOn(nowNanos) ? stalls.recentNanos(nowNanos) : 0;
  }

  /** A search goes to the coordinator. */
  public synchronized void searchBegan() {
    searches++;
  }

  /** The coordinator has answered a search, or has shed it. */
  public synchronized void searchEnded(boolean shed, long timeoutNanos, long nowNanos) {
    searches--;
    if (shed) {
      ceiling = Math.max(1, searches);
      refusedTimeoutNanos = timeoutNanos;
      refusedNanos = nowNanos;
      shedding.extend(nowNanos);
    }
  }

  /**
   * Whether a put may begin, after which {@link #putEnded} must follow. Puts that pile up while
   * searches are shed would take the very processors that the shedding frees. At other times they
   * may wait, as they must while the controllers change their leader.
   */
  public synchronized boolean beginPut(long nowNanos) {
    if (puts >= Math.max(PUTS_ALWAYS, searches / SEARCHES_PER_PUT) && isOverloaded(nowNanos)) {
      return false;
    }
    puts++;
    return true;
  }

  public synchronized void putEnded() {
    puts--;
  }

  private boolean isOverloaded(long nowNanos) {
    return shedding.hasOutlasted(LASTING_NANOS, LASTING_REFUSALS, nowNanos);
  }
}
