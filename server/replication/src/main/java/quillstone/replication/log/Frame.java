package quillstone.replication.log;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Stamp;
import quillstone.model.freshness.LogPosition;
import quillstone.model.wire.Added;

/**
 * What one fsync makes durable.
 *
 * @param previous the position of the frame before, which shows if one is missing
 * @param position the same as {@code previous} if the frame only brings knowledge
 * @param knowledge present if it has changed, and in the first frame of each segment
 * @param rebuilt shards whose content the log does not explain from here back, so that a peer must
 *     compare them whole
 * @param decided present now and then if it has grown, and in the first frame of each segment
 */
public record Frame(
    LogPosition previous,
    LogPosition position,
    @Nullable CopyClaims knowledge,
    ShardSet rebuilt,
    List<Batch> batches,
    @Added(1) @Nullable Decided decided) {
  /**
   * Which of the versions before this frame were once on all three replicas, with no rival.
   *
   * @param revision that of the groups, by which any later epoch shows
   * @param bounds for those of the shards in which not all were
   */
  public record Decided(long revision, ShardSet shards, List<Bound> bounds) {}

  /** Only the shard's versions below this stamp count. */
  public record Bound(int shard, Stamp least) {}

  /** Changes that arrived together, and a set that holds their shards. */
  public record Batch(ShardSet shards, List<Change> changes) {
    /** The changes of the given shards. */
    public Stream<Change> changesOf(ShardSet wanted) {
      return changes.stream().filter(change -> wanted.contains(change.key().shard()));
    }
  }
}
