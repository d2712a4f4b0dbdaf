package quillstone.replication.message;

import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.freshness.LogPosition;
import quillstone.replication.log.Cursors;

/** A replica's answer to a {@link Request}. */
public sealed interface Reply {
  /**
   * The keys' heads, in order.
   *
   * @param clock the highest of the keys' clocks before they were raised
   * @param nodeClock the highest of any key's, from which to make the next guess
   */
  record Surveyed(List<Head> heads, long clock, long nodeClock) implements Reply {}

  /** Answers a {@link Request.Raise} or a {@link Request.Hello}. */
  record Done() implements Reply {}

  /** The changes are durable and searchable, and in the log by this position. */
  record Stored(LogPosition position) implements Reply {}

  /** The changes of the first keys asked for: at least one, and as many as fit a message. */
  record Bodies(List<Change> changes) implements Reply {}

  /**
   * The log's heads up to {@code reached}. Some may be of other shards.
   *
   * @param vouched what a replica may claim once it has all that the log holds up to {@code end}
   */
  record Followed(
      List<PackedHeads> heads,
      LogPosition reached,
      LogPosition end,
      Cursors vouched,
      boolean serving)
      implements Reply {}

  /** The position is not in the log: trimmed, or from a life that this disk does not remember. */
  record Gap() implements Reply {}

  /**
   * The heads of the {@code finished} shards, or if there are none, a page of the first shard.
   *
   * @param logEnd where the log ended before the page was read
   */
  record Scanned(List<Head> heads, ShardSet finished, LogPosition logEnd) implements Reply {}

  /**
   * Nothing that counts was done.
   *
   * @param revision the latest that the replica knows
   */
  record Declined(Obstacle obstacle, long revision) implements Reply {}

  /** Why a replica declined. */
  enum Obstacle {
    OTHER_VIEW,
    NOT_READY,
    BUSY,
    DISK_FULL
  }
}
