package quillstone.scatter.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;
import quillstone.model.search.ScoreFloor;

/**
 * News of one call, or the answer to a probe. Whatever a call's replies have not named is still
 * running.
 *
 * @param call the id of the request that it answers. An answer to a probe may give 0 instead.
 * @param unknown the awaited calls that a probed node does not have
 * @param shardNanos from a leaf: the processor time that it has lately needed to rank one shard
 * @param parallelism from a leaf: how many jobs it can work on at once
 * @param queueMicros from a relay: how long work waits at its busiest copyset
 */
public record ShardReply(
    Level from,
    long call,
    List<Result> results,
    long[] unknown,
    long shardNanos,
    int parallelism,
    long queueMicros) {
  /**
   * What has become of some of an item's shards.
   *
   * @param shards null for all that were asked for
   * @param finding null if they are declined
   * @param floor the one that they were searched with, if it is above the item's
   */
  public record Result(
      int item, @Nullable ShardSet shards, @Nullable Finding finding, @Nullable ScoreFloor floor) {}
}
