package quillstone.model.runtime;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import quillstone.model.cluster.Role;
import quillstone.model.runtime.HeapShare.Kind;

/**
 * The owner of a node's heap. It lends the reserve of its {@link HeapPlan} to {@link Allowance}s,
 * and is the only class that asks the JVM for the heap's size. Thread-safe.
 *
 * <p>The rows count estimates, and miss some things. So for a few seconds after a full collection,
 * no more is free than that collection has left. See journal/heap-account.md.
 */
public final class HeapAccount {
  /** Until it is {@linkplain #divideAmong divided}, as in a tool, its reserve has no end. */
  public static final HeapAccount OF_PROCESS = new HeapAccount(Runtime.getRuntime().maxMemory());

  /** A heap that stays crowded has its next full collection sooner. */
  static final int TICKS_REMEMBERED = 5;

  /** With more alive than the rest, the young generation's quarter is gone. */
  private static final int YOUNG_PART = 4;

  /** Loans of this part of the heap, such as those of a few reports, are not worth a wait. */
  private static final int NEGLIGIBLE_PART = 32;

  private static final long ENDLESS_BYTES = Long.MAX_VALUE / 4;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final AtomicLong lentBytes = new AtomicLong();
  private final Map<HeapShare, AtomicLong> lentByShare = new EnumMap<>(HeapShare.class);
  private final Map<HeapShare, Long> unusedStanding = new EnumMap<>(HeapShare.class);
  private volatile HeapPlan plan;
  private volatile long reserveBytes = ENDLESS_BYTES;
  private volatile long unseenBytes;
  private volatile int ticksCrowded;
  private int ticksUnseen;

  /** What is lent to work that has yet to begin, and so is not in the heap. */
  private long awaitedBytes;

  public HeapAccount(long heapBytes) {
    plan = new HeapPlan(heapBytes, Set.of());
    for (HeapShare share : HeapShare.values()) {
      lentByShare.put(share, new AtomicLong());
    }
  }

  /** The size of this process's heap, for a limit on one item or for a report. */
  public static long processBytes() {
    return OF_PROCESS.plan.heapBytes();
  }

  /** Call it before anything is sized by a {@link HeapShare}. */
  public synchronized void divideAmong(Set<Role> roles) {
    plan = new HeapPlan(plan.heapBytes(), roles);
    unusedStanding.clear();
    reserveBytes = plan.reserveBytes();
  }

  public HeapPlan plan() {
    return plan;
  }

  /** Says what the mappings or the segments take now. The rest of their row can then be lent. */
  public synchronized void noteStanding(HeapShare share, long bytes) {
    long unused = plan.ownOf(share) - bytes;
    reserveBytes += unused - unusedStanding.getOrDefault(share, 0L);
    unusedStanding.put(share, unused);
  }

  /** Takes what a full collection has left. */
  public synchronized void noteAlive(long bytes) {
    long reallyFree = plan.heapBytes() - plan.heapBytes() / YOUNG_PART - bytes;
    unseenBytes = Math.max(0, reserveBytes - lentBytes.get() + awaitedBytes - reallyFree);
    ticksUnseen = TICKS_REMEMBERED;
    if (bytes > plan.heapBytes() / 2) {
      noteCrowded();
    }
  }

  /** Call it once a second. */
  public synchronized void tick() {
    ticksUnseen = Math.max(0, ticksUnseen - 1);
    unseenBytes = ticksUnseen == 0 ? 0 : unseenBytes;
    ticksCrowded = freeBytes() < 0 ? TICKS_REMEMBERED : Math.max(0, ticksCrowded - 1);
  }

  /** Whether the reserve ran out, or over half of the heap was alive, in the last few seconds. */
  public boolean isCrowded() {
    return ticksCrowded > 0;
  }

  /** What is left of the reserve. Work that could not be refused may have taken it below zero. */
  public long freeBytes() {
    return reserveBytes - unseenBytes - lentBytes.get();
  }

  public long lentTo(HeapShare share) {
    return requireNonNull(lentByShare.get(share)).get();
  }

  /** A negative number repays. */
  void lend(HeapShare share, long bytes) {
    requireNonNull(lentByShare.get(share)).addAndGet(bytes);
    lentBytes.addAndGet(bytes);
  }

  /**
   * Whether a loan that has just been made may stand. One item that is the only borrower may have
   * more than the reserve, so that an idle node refuses nothing that is within the limits. But none
   * begins so while the heap is fuller than the rows say.
   */
  boolean covers(long moreBytes, long earlierBytes) {
    boolean covered =
        freeBytes() >= 0
            || (lentBytes.get() - moreBytes <= earlierBytes + negligibleBytes()
                && (earlierBytes > 0 || unseenBytes == 0));
    if (!covered) {
      noteCrowded();
    }
    return covered;
  }

  /**
   * Waits until a loan that has just been made is covered, or until nothing that it could wait for
   * is left. Meanwhile nothing else can borrow, so the wait ends.
   */
  void awaitCover(long moreBytes, long earlierBytes, BooleanSupplier mustEnd) {
    synchronized (this) {
      awaitedBytes += moreBytes;
    }
    while (!tryBegin(moreBytes, earlierBytes, /* anyway= */ false)) {
      noteCrowded();
      if (Thread.currentThread().isInterrupted() || mustEnd.getAsBoolean()) {
        var _ = tryBegin(moreBytes, earlierBytes, /* anyway= */ true);
        return;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  /** Those that wait do not count against each other, or two could wait for ever. */
  private synchronized boolean tryBegin(long moreBytes, long earlierBytes, boolean anyway) {
    boolean begins =
        anyway
            || freeBytes() + awaitedBytes >= moreBytes
            || passingBytes() - awaitedBytes <= earlierBytes + negligibleBytes();
    awaitedBytes -= begins ? moreBytes : 0;
    return begins;
  }

  private long negligibleBytes() {
    return plan.heapBytes() / NEGLIGIBLE_PART;
  }

  private long passingBytes() {
    long bytes = 0;
    for (HeapShare share : HeapShare.values()) {
      bytes += share.kind == Kind.PASSING ? lentTo(share) : 0;
    }
    return bytes;
  }

  private void noteCrowded() {
    ticksCrowded = TICKS_REMEMBERED;
  }
}
