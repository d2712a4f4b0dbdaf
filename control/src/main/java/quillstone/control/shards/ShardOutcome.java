package quillstone.control.shards;

import java.util.List;
import quillstone.model.cluster.ShardSet;

/** What became of a {@link ShardCommand}. */
public sealed interface ShardOutcome {
  /** The node's boot number, and whether its log ends before its last report. */
  record Booted(long boot, boolean diskIsOld) implements ShardOutcome {}

  /** For each mark in order, whether it was committed. One from an old view is not. */
  record Marked(List<Boolean> committed) implements ShardOutcome {}

  /** The shards that the command changed, which may be none. */
  record Changed(ShardSet shards) implements ShardOutcome {}

  /** Nothing changed. */
  record Rejected(String why) implements ShardOutcome {}
}
