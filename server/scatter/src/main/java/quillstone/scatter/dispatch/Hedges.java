package quillstone.scatter.dispatch;

import java.util.ArrayList;
import java.util.List;
import quillstone.model.cluster.ShardSet;

/**
 * The attempts of one gather that have been hedged.
 *
 * <p>A gather with no answer at all may have slow peers, or a costly task. If a peer is not
 * computing on it, and a fellow has finished a later search, the attempt is hedged there as a
 * <i>scout</i>. If that answers first the peers are slow, and the other attempts have a pace to be
 * judged by.
 */
final class Hedges {
  /** The second is for a first that met another slow replica. */
  private static final int MOST_SCOUTS = 2;

  /** So few may all be slow by chance. More, with no answer for any, are a job that still runs. */
  static final int FEW_SHARDS = 2;

  private final List<Attempt> hedged = new ArrayList<>(0);
  private int scouts;
  private long scoutedCall = -1;

  /** Scouts at most double a task, but a few shards may be tried on every replica. */
  private int scoutShardsLeft;

  Hedges(int gatherShards) {
    scoutShardsLeft = Math.max(gatherShards, MOST_SCOUTS * FEW_SHARDS);
  }

  List<Attempt> attempts() {
    return hedged;
  }

  /** Notes that another attempt takes over these shards. */
  void add(Attempt attempt, ShardSet shards) {
    attempt.unrepeated = attempt.unrepeated.minus(shards);
    if (!hedged.contains(attempt)) {
      hedged.add(attempt);
    }
  }

  /** Whether the attempt is to be the next scout. Each waits twice as long as the last. */
  boolean isScoutDue(Attempt attempt, long ageNanos) {
    return scouts < MOST_SCOUTS
        && !attempt.computing
        && ageNanos > Peer.PATIENCE_NANOS << scouts
        && attempt.unbacked().size() <= scoutShardsLeft;
  }

  /** The call that the latest scout repeats, or -1. */
  long scoutedCall() {
    return scoutedCall;
  }

  void noteScout(long call, int shards) {
    scoutedCall = call;
    scouts++;
    scoutShardsLeft -= shards;
  }

  /**
   * Lets shards whose hedge was of no use rest again on the attempts that still run them, and
   * returns those that none does.
   */
  ShardSet handBack(ShardSet shards) {
    ShardSet left = shards;
    for (Attempt attempt : hedged.reversed()) {
      ShardSet running = left.intersect(attempt.pending);
      attempt.unrepeated = attempt.unrepeated.union(running);
      left = left.minus(running);
    }
    return left;
  }
}
