package quillstone.scatter.dispatch;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.random.RandomGenerator;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.scatter.dispatch.Liveness.State;

/**
 * Chooses the leaves for a pilot, among those with most room: one, or as many as hold a twentieth
 * of the shards. Each is asked for all that it holds, since that is its cheapest job.
 */
final class ShardSampler {
  private static final int SAMPLES = 20;

  /** A larger pilot would leave too little for its floor to save. */
  private static final int FEWEST_SAMPLES = 3;

  private static final long UNFIT = Long.MAX_VALUE;

  /** What one leaf is asked for. */
  record Piece(Peer peer, ShardSet shards) {}

  /** Pieces that share no shard, and all their shards. */
  record Sample(List<Piece> pieces, ShardSet shards) {
    static final Sample NONE = new Sample(List.of(), ShardSet.EMPTY);
  }

  private final List<Piece> pieces = new ArrayList<>();
  private final int wanted;
  private int turn;

  ShardSampler(List<ShardQueue> copysets, ShardSet collection, RandomGenerator random) {
    wanted = Math.ceilDiv(Math.max(1, collection.size()), SAMPLES);
    var held = new LinkedHashMap<Peer, ShardSet>();
    for (ShardQueue queue : copysets) {
      ShardSet shards = queue.shards().intersect(collection);
      queue.peers().forEach(peer -> held.merge(peer, shards, ShardSet::union));
    }
    int most = Math.ceilDiv(Math.max(1, collection.size()), FEWEST_SAMPLES);
    held.forEach(
        (peer, shards) -> {
          for (ShardSet piece : shards.cut(Math.max(1, Math.ceilDiv(shards.size(), most)))) {
            pieces.add(new Piece(peer, piece));
          }
        });
    Collections.shuffle(pieces, random);
  }

  /** The next in turn that wait no longer than the mean. No choice depends on the query. */
  Sample choose(Evidence evidence, long nowNanos) {
    long sumNanos = 0;
    int fit = 0;
    for (Piece piece : pieces) {
      long nanos = waitNanos(piece.peer, nowNanos);
      sumNanos += nanos == UNFIT ? 0 : nanos;
      fit += nanos == UNFIT ? 0 : 1;
    }
    var chosen = new ArrayList<Piece>();
    ShardSet shards = ShardSet.EMPTY;
    for (int tried = 0; fit > 0 && tried < pieces.size(); tried++) {
      Piece next = pieces.get(turn);
      if (!chosen.isEmpty() && shards.size() + next.shards.size() / 2 >= wanted) {
        break;
      }
      turn = (turn + 1) % pieces.size();
      if (waitNanos(next.peer, nowNanos) <= sumNanos / fit
          && !shards.intersects(next.shards)
          && !evidence.doubts(next.peer.node, next.shards)) {
        chosen.add(next);
        shards = shards.union(next.shards);
      }
    }
    return new Sample(chosen, shards);
  }

  private static long waitNanos(Peer peer, long nowNanos) {
    return peer.is(State.SILENT, nowNanos) || peer.liveness.isSuspect()
        ? UNFIT
        : peer.wait.nanos(nowNanos) + peer.restNanos(nowNanos);
  }
}
