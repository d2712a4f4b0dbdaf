package quillstone.control.shards;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/** What became of a {@link ShardCommand}. */
public sealed interface ShardOutcome {
  /**
   * The node's boot number, and whether its log ends before its last report.
   *
   * @param reported that report, or null from a controller of an earlier build
   */
  @Tag(1)
  record Booted(long boot, boolean diskIsOld, @Added(1) @Nullable LogPosition reported)
      implements ShardOutcome {}

  /** For each mark in order, whether it was committed. One from an old view is not. */
  @Tag(2)
  record Marked(List<Boolean> committed) implements ShardOutcome {}

  /** The shards that the command changed, which may be none. */
  @Tag(3)
  record Changed(ShardSet shards) implements ShardOutcome {}

  /** Nothing changed. */
  @Tag(4)
  record Rejected(String why) implements ShardOutcome {}
}
