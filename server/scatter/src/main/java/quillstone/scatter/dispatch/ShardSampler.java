package quillstone.scatter.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import quillstone.model.cluster.ShardSet;

/** Chooses about a twentieth of the shards for a pilot, among the copysets that have most room. */
final class ShardSampler {
  private static final int SAMPLES = 20;

  /** A copyset, or a part of a large one. */
  private record Piece(ShardSet shards, ShardQueue queue) {}

  private final List<Piece> pieces = new ArrayList<>();
  private final int wanted;
  private int turn;

  ShardSampler(List<ShardQueue> copysets, ShardSet collection, RandomGenerator random) {
    wanted = Math.ceilDiv(Math.max(1, collection.size()), SAMPLES);
    for (ShardQueue queue : copysets) {
      ShardSet shards = queue.shards().intersect(collection);
      for (ShardSet piece : shards.cut(Math.max(1, shards.size() / wanted))) {
        pieces.add(new Piece(piece, queue));
      }
    }
    turn = random.nextInt(SAMPLES) * pieces.size() / SAMPLES;
  }

  /** The next in turn that have room. No choice depends on the query, so each is fair. */
  ShardSet choose(long nowNanos) {
    double allowed = 0;
    for (Piece piece : pieces) {
      allowed += piece.queue.reluctantShare(nowNanos) / pieces.size();
    }
    ShardSet sample = ShardSet.EMPTY;
    for (int tried = 0; tried < 2 * pieces.size(); tried++) {
      Piece next = pieces.get(turn);
      if (!sample.isEmpty() && sample.size() + next.shards.size() / 2 >= wanted) {
        break;
      }
      turn = (turn + 1) % pieces.size();
      if (tried >= pieces.size() || next.queue.reluctantShare(nowNanos) <= allowed) {
        sample = sample.union(next.shards);
      }
    }
    return sample;
  }
}
