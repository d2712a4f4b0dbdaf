package quillstone.control.shards;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/**
 * A change to the {@link ShardLedger}. Each is safe if it is applied late or twice. One that names
 * a view leaves alone the shards that are in another.
 */
public sealed interface ShardCommand {
  /**
   * A node has started. It gets a boot number, and each of its groups a new view.
   *
   * @param after a revision read since this process began, which no earlier process can name
   * @param logEnd where the log on its disk ends
   * @param intact the shards whose files it found
   * @param clockMillis its time of day, for {@link ViewFloors}. Releases without epochs logged 0
   * @param damaged the shards of which it found only a part, or null if there are none
   * @param leftOut the shards that, by its log, this disk has yet to hand over, or null if none
   * @param traces the shards of which this disk may have any text, or null if it cannot tell
   * @param folder tells its data folder from others of its name, or is 0 if that is not recorded
   */
  @Tag(4238)
  record Boot(
      NodeId node,
      long after,
      LogPosition logEnd,
      ShardSet intact,
      @Added(1) long clockMillis,
      @Added(2) @Nullable ShardSet damaged,
      @Added(3) @Nullable ShardSet leftOut,
      @Added(4) @Nullable ShardSet traces,
      @Added(5) long folder)
      implements ShardCommand {
    public Boot {
      damaged = damaged == null || damaged.isEmpty() ? null : damaged;
    }

    /** As a release without epochs gave it. */
    public Boot(NodeId node, long after, LogPosition logEnd, ShardSet intact) {
      this(node, after, logEnd, intact, 0, null, null, null, 0);
    }
  }

  /** A member has recovered, and serves from now on. */
  @Tag(4962)
  record Recovered(NodeId node, long view, ShardSet shards, LogPosition logEnd)
      implements ShardCommand {}

  /** A running member found its copy corrupt, and must recover it in a new view. */
  @Tag(7414)
  record Lost(NodeId node, long view, ShardSet shards) implements ShardCommand {}

  /** One node's part of {@link Reports}, as stored logs may have it. */
  @Tag(-2714)
  record Report(NodeId node, LogPosition logEnd) implements ShardCommand {}

  /** Where nodes' durable logs end, so that an older disk can be told at its next start. */
  @Tag(3)
  record Reports(Map<NodeId, LogPosition> logEnds) implements ShardCommand {}

  /** Marks for writes that are about to be acknowledged. */
  @Tag(6433)
  record AddMarks(List<MarkInView> marks) implements ShardCommand {}

  /** A mark, and the view in which its two positions were given. */
  record MarkInView(long view, Mark mark) {}

  /** A serving member durably holds all that {@code holder} held at {@code reached}. */
  @Tag(3807)
  record ClearMark(NodeId node, long view, ShardSet shards, NodeId holder, LogPosition reached)
      implements ShardCommand {}

  /** Starts to copy {@code from}'s replicas to another node. Shards already moving stay put. */
  @Tag(1523)
  record BeginMove(ShardSet shards, NodeId from, NodeId to) implements ShardCommand {}

  /** Gives up moves whose target has not yet taken its seat. */
  @Tag(-6646)
  record CancelMove(ShardSet shards) implements ShardCommand {}

  /** The target of a move has copied the shards, and takes its seat. */
  @Tag(76)
  record TakeSeat(NodeId node, long boot, long view, ShardSet shards) implements ShardCommand {}

  /**
   * The operator's override for shards without a serving majority: go on from this member's copy,
   * though acknowledged writes, takedowns among them, may be missing from it.
   *
   * @param revision that the operator saw, or 0 for any. A majority is lost only with a new view,
   *     so a group in a later one may be in another fault, and is left alone
   * @param remembered whether the holders become {@link Group#leftOut}. Only stored logs say no
   */
  @Tag(-6084)
  record Trust(ShardSet shards, NodeId node, @Added(1) long revision, @Added(2) boolean remembered)
      implements ShardCommand {}

  /**
   * The node has had these shards since before the controllers remembered overrides, so one may
   * have left it out. Only a node's first in an era counts: every later override is on record.
   */
  @Tag(6)
  record Predates(NodeId node, ShardSet shards) implements ShardCommand {}

  /** In this view the members have taken all that a node which an override left out has. */
  @Tag(5)
  record Pooled(NodeId node, long view, ShardSet shards) implements ShardCommand {}

  /** Begins the record of {@link FormerHolders}, unless that is kept already. */
  @Tag(1)
  record TrackHolders() implements ShardCommand {}

  /**
   * A node's disk has nothing left of shards that it once held.
   *
   * @param serial of the {@link FormerHolders} that were known before it was cleared
   * @param folder as in {@link Boot}
   */
  @Tag(2)
  record Purged(NodeId node, ShardSet shards, long serial, @Added(1) long folder)
      implements ShardCommand {
    /** Of the folder that the node last used. */
    public Purged(NodeId node, ShardSet shards, long serial) {
      this(node, shards, serial, 0);
    }
  }

  /**
   * The operator's word that no text is left in the folders that a node has replaced.
   *
   * @param serial of the {@link FormerHolders} that the operator was shown
   */
  @Tag(7)
  record Wiped(NodeId node, long serial) implements ShardCommand {}

  /** A node without the data role has found files, so it may again have what it once purged. */
  @Tag(4)
  record Suspect(NodeId node) implements ShardCommand {}
}
