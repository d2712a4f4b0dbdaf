package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;

/**
 * The shard searches that one asker may repeat in one copyset. With one budget for all copysets, a
 * busy one would spend the others' share on making itself busier.
 *
 * <p>Each peer has an account of a quarter of that, which pays for the shards that it is slow at.
 * One that is overdrawn is avoided until the copyset's work has paid the debt. So whatever the rate
 * of queries, a slow peer is tried only as often as the budget can make good.
 */
final class HedgeBudget {
  /** Slow shards need a hundredth. The rest is for nodes that stall briefly. */
  private static final double SHARE = 0.1;

  /** So many can be saved up at any rate. */
  private static final int SAVED_QUERIES = 40;

  /** At a high rate it keeps what it earns in this time, which pays for all the work of 100 ms. */
  private static final double KEPT_NANOS = SECONDS.toNanos(1);

  /** Two slow peers then leave half of the budget for hedges of hedges, and for scouts. */
  private static final double PEER_SHARE = 0.25;

  private static final double RESERVE = 0.1;

  /**
   * After such a gap a debt that all peers share is dropped, or it would hide the next slow one.
   */
  private static final long LULL_NANOS = MILLISECONDS.toNanos(100);

  /** After such a gap the budget is as new. */
  private static final long IDLE_NANOS = SECONDS.toNanos(10);

  private final double most;
  private final double[] accounts;
  private double saved;
  private double recent;
  private long earnedNanos;

  HedgeBudget(int copysetShards, int peers) {
    most = (double) SAVED_QUERIES * copysetShards;
    accounts = new double[peers];
    refill();
  }

  /** Notes that there is work again. With few searches, debts would long outlast their cause. */
  void resume(long nowNanos) {
    long gapNanos = nowNanos - earnedNanos;
    if (gapNanos >= IDLE_NANOS) {
      refill();
    } else if (gapNanos >= LULL_NANOS) {
      double shared = Math.min(0, Arrays.stream(accounts).max().orElse(0));
      Arrays.setAll(accounts, peer -> accounts[peer] - shared);
    }
  }

  private void refill() {
    saved = most;
    Arrays.fill(accounts, PEER_SHARE * most);
  }

  /** Notes shard searches that were needed anyway. */
  void earn(int shards, long nowNanos) {
    double lapsed = Math.min(1, (double) (nowNanos - earnedNanos) / KEPT_NANOS);
    earnedNanos = nowNanos;
    recent += SHARE * shards - lapsed * recent;
    saved = Math.min(Math.max(most, recent), saved + SHARE * shards);
    for (int peer = 0; peer < accounts.length; peer++) {
      accounts[peer] = Math.min(PEER_SHARE * most, accounts[peer] + PEER_SHARE * SHARE * shards);
    }
  }

  /** The last of it is kept for stragglers, which no waiting would bring. */
  boolean trySpend(int shards, boolean stragglers) {
    boolean enough = saved >= shards + (stragglers ? 0 : RESERVE * most);
    saved -= enough ? shards : 0;
    return enough;
  }

  /** A debt is at most what 400 queries pay, so a peer that is well again is soon asked again. */
  void charge(int peer, int shards) {
    accounts[peer] = Math.max(-PEER_SHARE * most, accounts[peer] - shards);
  }

  boolean isOverdrawn(int peer) {
    return accounts[peer] < 0;
  }
}
