package quillstone.model.runtime;

import java.util.concurrent.TimeUnit;

/**
 * The one account of a node's whole heap. Each part has a bound of its own, but with the mappings,
 * the segments and each part's last large item, those add up to more than the heap. So once the
 * collector finds half of it alive, large requests get only a part of their usual room.
 *
 * <p>Only a full collection tells what is alive. One always comes before the heap runs out, and a
 * node with room to spare has none. See journal/heap-account.md. Thread-safe.
 */
public final class HeapAccount {
  public static final HeapAccount OF_PROCESS = new HeapAccount(Runtime.getRuntime().maxMemory());

  /** A heap that stays crowded has its next full collection sooner. */
  public static final long CROWDED_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int CROWDED_PART = 8;

  private final long heapBytes;
  private volatile boolean crowded;
  private long measuredNanos;

  public HeapAccount(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  /** Takes what a full collection has left. The other half is for one put of the heaviest kind. */
  public synchronized void noteAlive(long bytes, long nowNanos) {
    crowded = bytes > heapBytes / 2;
    measuredNanos = nowNanos;
  }

  /** Forgets a measure that is {@link #CROWDED_NANOS} old. */
  public synchronized void expire(long nowNanos) {
    crowded &= nowNanos - measuredNanos < CROWDED_NANOS;
  }

  public boolean isCrowded() {
    return crowded;
  }

  /** What a part that usually has this room may hold at present. */
  public long roomOf(long usualBytes) {
    return crowded ? usualBytes / CROWDED_PART : usualBytes;
  }
}
