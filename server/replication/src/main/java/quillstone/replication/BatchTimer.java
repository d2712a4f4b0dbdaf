package quillstone.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import quillstone.model.runtime.Loop;

/**
 * Says when a log takes its next frame. Most of a single write's cost is that of its fsync and the
 * threads that it wakes, which a frame pays once. So while searches need the processors, writes
 * that overlap wait a little for those of other coordinators. A lone write never waits. Owned by
 * the loop.
 */
public final class BatchTimer {
  /** Searches further apart than this leave the processors idle. */
  private static final long SEARCHED_NANOS = MILLISECONDS.toNanos(50);

  /**
   * After writes have overlapped, one that seems alone is expected to get company for this long.
   */
  private static final long CROWDED_NANOS = MILLISECONDS.toNanos(200);

  private final Loop loop;
  private final long lingerNanos;
  private long lastSearchNanos;
  private long lastOverlapNanos;

  public BatchTimer(Loop loop, long lingerNanos) {
    this.loop = loop;
    this.lingerNanos = lingerNanos;
    lastSearchNanos = loop.nanos() - SEARCHED_NANOS;
    lastOverlapNanos = loop.nanos() - CROWDED_NANOS;
  }

  public void noteSearch() {
    lastSearchNanos = loop.nanos();
  }

  /** Notes that a write has come while another was waiting or under way. */
  public void noteOverlap() {
    lastOverlapNanos = loop.nanos();
  }

  /** How much longer a frame should wait whose first write came at this time. */
  public long nanosUntilNext(long cameNanos) {
    long now = loop.nanos();
    boolean waits =
        now - lastSearchNanos < SEARCHED_NANOS && now - lastOverlapNanos < CROWDED_NANOS;
    return waits ? Math.max(0, cameNanos + lingerNanos - now) : 0;
  }
}
