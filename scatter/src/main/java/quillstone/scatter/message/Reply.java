package quillstone.scatter.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;

/**
 * News of any number of errands. With none, it only shows that the node is alive.
 *
 * @param warmthPercent the share of its full load that the node can take, low after a start
 * @param shardNanos the time that a leaf has lately needed to search one shard
 * @param unknown the probed errands on which the node is not working
 */
public record Reply(
    Level from, int warmthPercent, long shardNanos, List<Piece> pieces, long[] unknown) {
  /** What has become of some more of an errand's shards. */
  public record Piece(long errand, @Nullable Part part, ShardSet declined) {}
}
