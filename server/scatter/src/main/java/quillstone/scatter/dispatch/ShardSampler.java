package quillstone.scatter.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import quillstone.model.cluster.ShardSet;

/** Chooses about a twentieth of the shards for a pilot, among the copysets that have most room. */
final class ShardSampler {
  private static final int SAMPLES = 20;

  /** Some whole copysets, or a part of a large one. */
  private record Sample(ShardSet shards, List<ShardQueue> queues) {
    /** The share of its replicas that are in trouble. */
    double reluctantShare(long nowNanos) {
      double sum = 0;
      for (ShardQueue queue : queues) {
        sum += queue.reluctantShare(nowNanos);
      }
      return sum / queues.size();
    }
  }

  private final List<Sample> samples = new ArrayList<>();
  private int turn;

  ShardSampler(List<ShardQueue> copysets, ShardSet collection, RandomGenerator random) {
    int shardCount = collection.size();
    turn = random.nextInt(SAMPLES);
    int shardsEach = Math.ceilDiv(Math.max(1, shardCount), SAMPLES);
    int count = Math.min(copysets.size(), Math.max(1, shardCount / shardsEach));
    for (int i = 0; i < count; i++) {
      List<ShardQueue> queues = Topology.share(copysets, i, count);
      ShardSet shards = ShardSet.unionOf(queues, ShardQueue::shards).intersect(collection);
      for (ShardSet piece : shards.cut(Math.max(1, shards.size() / shardsEach))) {
        samples.add(new Sample(piece, queues));
      }
    }
  }

  /** The next in turn, or its opposite. No choice depends on the query, so each is fair. */
  ShardSet choose(long nowNanos) {
    if (samples.isEmpty()) {
      return ShardSet.EMPTY;
    }
    turn = (turn + 1) % samples.size();
    Sample one = samples.get(turn);
    Sample other = samples.get((turn + samples.size() / 2) % samples.size());
    return (other.reluctantShare(nowNanos) < one.reluctantShare(nowNanos) ? other : one).shards;
  }
}
