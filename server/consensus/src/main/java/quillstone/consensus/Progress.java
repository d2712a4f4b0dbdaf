package quillstone.consensus;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Notices a Ratis server that runs and gets nowhere, whatever the cause. Time is counted in the
 * steward's watches, so a pause of the process is no stall. Ratis's threads report to it, and the
 * steward asks.
 */
final class Progress {
  /** A server without a leader asks for votes several times a second. */
  private static final long IDLE_MILLIS = 3000;

  private static final long LAG_TO_REPORT_MILLIS = 2000;
  private static final long LAG_TO_REOPEN_MILLIS = 10_000;

  /** Ratis replaces a failed sender at once, so one that cannot read an entry soon gets here. */
  private static final int SENDER_FAILURES = 20;

  private final AtomicBoolean active = new AtomicBoolean();
  private final AtomicBoolean heardLeader = new AtomicBoolean();
  private final AtomicInteger callsUnderWay = new AtomicInteger();
  private final AtomicInteger senderFailures = new AtomicInteger();
  private volatile long leaderCommit = -1;
  private volatile long lagMillis;
  private long idleMillis;
  private long stuckMillis;
  private long lastApplied = -1;

  /** The server has given a vote, or has none to give. */
  void tookPartInElection() {
    active.set(true);
  }

  /** A leader's call, or this server's request for a vote, has begun. It may wait for a disk. */
  void callBegan() {
    callsUnderWay.incrementAndGet();
  }

  void callEnded() {
    active.set(true);
    callsUnderWay.decrementAndGet();
  }

  void leaderHasCommitted(long index) {
    leaderCommit = index;
    heardLeader.set(true);
  }

  void senderFailed() {
    senderFailures.incrementAndGet();
  }

  /** Whether it has for a while applied nothing of what its leader says is committed. */
  boolean lags() {
    return lagMillis >= LAG_TO_REPORT_MILLIS;
  }

  /** Whether this watch is the one that is halfway to calling the server idle. */
  boolean isHalfIdle(long elapsedMillis) {
    return idleMillis >= IDLE_MILLIS / 2 && idleMillis - elapsedMillis < IDLE_MILLIS / 2;
  }

  /**
   * Why the server should be opened again, or null if it should not.
   *
   * @param applying whether it is in the middle of an entry, which a new server would only begin
   *     again
   */
  @Nullable String watch(long elapsedMillis, boolean leads, long applied, boolean applying) {
    boolean busy = active.getAndSet(false) || callsUnderWay.get() > 0 || leads;
    idleMillis = busy ? 0 : idleMillis + elapsedMillis;
    long lag = heardLeader.getAndSet(false) ? lagMillis + elapsedMillis : lagMillis;
    stuckMillis = applying ? 0 : stuckMillis + lag - lagMillis;
    lagMillis = leads || applied != lastApplied || applied >= leaderCommit ? 0 : lag;
    stuckMillis = Math.min(stuckMillis, lagMillis);
    lastApplied = applied;
    if (idleMillis >= IDLE_MILLIS) {
      return "it neither follows a leader nor stands for election";
    }
    if (stuckMillis >= LAG_TO_REOPEN_MILLIS) {
      return "it applies nothing after entry " + applied;
    }
    return senderFailures.get() >= SENDER_FAILURES ? "it cannot send its entries" : null;
  }
}
