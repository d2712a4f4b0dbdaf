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
  /** An attempt, and the peer that was slow at it. */
  record Hedged(Attempt attempt, Peer peer) {}

  private final List<Hedged> hedged = new ArrayList<>(0);
  private ShardSet scouted = ShardSet.EMPTY;

  List<Hedged> all() {
    return hedged;
  }

  /** Notes that another attempt takes over these shards. */
  void add(Attempt attempt, Peer peer, ShardSet shards) {
    attempt.repeated = attempt.repeated.union(shards);
    hedged.add(new Hedged(attempt, peer));
  }

  /** Only one copyset's shards are scouted, on each of their other replicas in turn. */
  boolean mayScout(Attempt attempt, ShardSet shards) {
    return !attempt.computing && (scouted.isEmpty() || scouted.containsAll(shards));
  }

  void noteScouted(ShardSet shards) {
    scouted = scouted.union(shards);
  }

  /**
   * Lets shards whose hedge was of no use rest again on the attempts that still run them, and
   * returns those that none does.
   */
  ShardSet handBack(ShardSet shards) {
    ShardSet left = shards;
    for (Hedged each : hedged.reversed()) {
      ShardSet running = left.intersect(each.attempt.pending);
      each.attempt.repeated = each.attempt.repeated.minus(running);
      left = left.minus(running);
    }
    return left;
  }
}
