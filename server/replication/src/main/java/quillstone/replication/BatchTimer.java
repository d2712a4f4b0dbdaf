package quillstone.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import quillstone.model.runtime.Loop;

/**
 * Says when a batch of writes leaves. Most of a single write's cost is that of its messages, its
 * fsyncs and the threads that they wake, which a batch pays once. So writes that overlap wait for
 * the next beat, and for a slower one while searches need the processors. A lone write never waits.
 *
 * <p>Beats fall on multiples of the clock, so the nodes of one machine share them. Owned by the
 * loop.
 */
public final class BatchTimer {
  /** Searches further apart than this leave the processors idle. */
  private static final long SEARCHED_NANOS = MILLISECONDS.toNanos(20);

  /**
   * After writes have overlapped, one that seems alone is expected to get company for this long.
   */
  private static final long CROWDED_NANOS = MILLISECONDS.toNanos(200);

  private final Loop loop;
  private final long plainNanos;
  private final long searchedNanos;
  private volatile long lastSearchNanos;
  private long lastOverlapNanos;

  /** Takes the period without searches, and beside them. Either may be 0. */
  public BatchTimer(Loop loop, long plainNanos, long searchedNanos) {
    this.loop = loop;
    this.plainNanos = plainNanos;
    this.searchedNanos = searchedNanos;
    lastSearchNanos = loop.nanos() - SEARCHED_NANOS;
    lastOverlapNanos = loop.nanos() - CROWDED_NANOS;
  }

  /** Any thread may call it. */
  public void noteSearch() {
    long now = loop.nanos();
    // A write for each search would have the threads fight over the line.
    if (now - lastSearchNanos > SEARCHED_NANOS / 8) {
      lastSearchNanos = now;
    }
  }

  /** Notes that a write has come while another was waiting or under way. */
  public void noteOverlap() {
    lastOverlapNanos = loop.nanos();
  }

  /**
   * How much longer a batch should wait whose first write came at this time.
   *
   * @param overlaps whether an earlier one is still under way
   */
  public long nanosUntilNext(long cameNanos, boolean overlaps) {
    if (overlaps) {
      noteOverlap();
    }
    long now = loop.nanos();
    boolean slower =
        now - lastSearchNanos < SEARCHED_NANOS && now - lastOverlapNanos < CROWDED_NANOS;
    long periodNanos = slower ? searchedNanos : overlaps ? plainNanos : 0;
    return periodNanos == 0
        ? 0
        : Math.max(0, cameNanos + periodNanos - Math.floorMod(cameNanos, periodNanos) - now);
  }
}
