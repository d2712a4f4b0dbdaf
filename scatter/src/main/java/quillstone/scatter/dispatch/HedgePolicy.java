package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import quillstone.model.search.Task;
import quillstone.scatter.Tuning;
import quillstone.scatter.message.Level;

/** When a shard is late, and whether a hedge can be afforded. */
final class HedgePolicy {
  /** The delay settles where this share of attempts outlast it. */
  private static final double LATE_SHARE = 0.012;

  private static final double STEP = 0.01;

  /** A hedge of at most this share of a task's shards costs next to nothing. */
  private static final double SMALL_SHARE = 0.04;

  /** The budget can save up for hedging this many whole tasks, */
  private static final int SAVED_TASKS = 40;

  /**
   * or what it earns in this time, if that is more. One node's stall makes many tasks late at once.
   */
  private static final double SAVING_NANOS = MILLISECONDS.toNanos(2_000);

  private static final long STRAGGLER_NANOS = MILLISECONDS.toNanos(3);

  private final Tuning.Hedging tuning;
  private double delayNanos;
  private double savedTasks;

  /** What was earned of late, each part fading with its age. */
  private double recentTasks;

  private long earnedNanos;

  /** The shards of a whole task. */
  private int widest = 1;

  HedgePolicy(Tuning.Hedging tuning, long nowNanos) {
    earnedNanos = nowNanos;
    this.tuning = tuning;
    this.delayNanos = tuning.delay().maxNanos();
    this.savedTasks = tuning.budget() > 0 ? SAVED_TASKS : 0;
  }

  long delayNanos() {
    return (long) delayNanos;
  }

  /** How long the attempt may take before its shards are late. */
  long patienceNanos(Gather gather, Attempt attempt) {
    if (!tuning.relative()) {
      return delayNanos();
    }
    boolean relayed = attempt.peer().target().level() == Level.RELAY;
    // A costly task is slow on every replica, and a hedge would only double it. So a shard is late
    // only beside the task's other shards. If one leaf has them all, there is nothing to compare,
    // but a leaf that passes over a task of many shards has found it costly.
    if (!gather.hasPace()) {
      boolean incomparable =
          gather.hasSoleAttempt() && !relayed && (attempt.isQueued() || gather.size() == 1);
      if (incomparable) {
        return tuning.delay().maxNanos();
      }
      // Too few shards have answered to set a pace, but they show that the task can be done.
      return gather.missing().size() < gather.size()
          ? 2 * tuning.delay().maxNanos()
          : Long.MAX_VALUE;
    }
    long paced = 2 * gather.paceNanos();
    if (relayed) {
      // A relay hedges for itself, and at first holds back what it has found.
      return Math.max(paced, (attempt.hasAnswered() ? 6 : 3) * tuning.delay().maxNanos() / 2);
    }
    if (isSmall(attempt.pending().size(), gather)) {
      // A few shards left behind by their own node, or by an earlier hedge, need no long wait.
      if (attempt.hasAnswered()) {
        return attempt.answeredAfterNanos() + STRAGGLER_NANOS;
      }
      if (!attempt.isFirst()) {
        return gather.paceNanos() + STRAGGLER_NANOS;
      }
    }
    return Math.max(paced, delayNanos());
  }

  /** Whether a hedge at this peer would probably be late itself. */
  boolean isTooBusy(Peer peer, Gather gather, long nowNanos) {
    long lateNanos = Math.max(2 * gather.paceNanos(), tuning.delay().maxNanos() / 2);
    return tuning.relative()
        && peer.target().level() == Level.LEAF
        && peer.isSlowerThan(lateNanos, nowNanos);
  }

  /** Moves the delay towards its share. The clamp keeps a sick node from switching hedges off. */
  void observe(boolean late) {
    double factor = late ? 1 + STEP : 1 - STEP * LATE_SHARE;
    delayNanos = tuning.delay().clamp(delayNanos * factor);
  }

  void earn(Gather gather, long nowNanos) {
    widest = Math.max(widest, gather.size());
    double earned = tuning.budget() * gather.size() / widest;
    recentTasks = earned + recentTasks / (1 + (nowNanos - earnedNanos) / SAVING_NANOS);
    earnedNanos = nowNanos;
    savedTasks = Math.min(Math.max(SAVED_TASKS, recentTasks), savedTasks + earned);
  }

  /** Large hedges leave a reserve for small ones, and for surveys, which many queries wait for. */
  boolean tryTake(int shards, Gather gather) {
    double cost = (double) shards / widest;
    boolean first = isSmall(shards, gather) || gather.parcel().task() instanceof Task.Measure;
    double reserve = first ? 0 : SAVED_TASKS / 2.0;
    if (savedTasks - cost < reserve) {
      return false;
    }
    savedTasks -= cost;
    return true;
  }

  static boolean isSmall(int shards, Gather gather) {
    return shards <= Math.max(1, SMALL_SHARE * gather.size()) && shards < gather.size();
  }
}
