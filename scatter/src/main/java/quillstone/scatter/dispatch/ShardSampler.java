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
    double strain(long nowNanos) {
      double sum = 0;
      for (ShardQueue queue : queues) {
        sum += queue.strain(nowNanos);
      }
      return sum / queues.size();
    }
  }

  private final List<Sample> samples = new ArrayList<>();

  ShardSampler(List<ShardQueue> copysets, int shardCount) {
    int shardsEach = Math.ceilDiv(Math.max(1, shardCount), SAMPLES);
    int count = Math.min(copysets.size(), Math.max(1, shardCount / shardsEach));
    for (int i = 0; i < count; i++) {
      List<ShardQueue> queues = Topology.share(copysets, i, count);
      ShardSet shards = ShardSet.unionOf(queues, ShardQueue::shards);
      for (ShardSet piece : shards.cut(Math.max(1, shards.size() / shardsEach))) {
        samples.add(new Sample(piece, queues));
      }
    }
  }

  /** The choice never depends on the query, so any sample is a fair one. */
  ShardSet choose(RandomGenerator random, long nowNanos) {
    if (samples.isEmpty()) {
      return ShardSet.EMPTY;
    }
    Sample one = samples.get(random.nextInt(samples.size()));
    Sample other = samples.get(random.nextInt(samples.size()));
    return (other.strain(nowNanos) < one.strain(nowNanos) ? other : one).shards;
  }
}
