package quillstone.replication.log;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.wire.Added;

/**
 * What a node can say of its own copies.
 *
 * @param cursors each says: this disk durably holds all that the other node held at that position
 * @param recovered the shards that have recovered in this boot
 * @param doubted the cursors of a log that may have lost a file unnoticed, or null if there are
 *     none. They are shown to nobody until their shards have recovered
 * @param lost null if there are no such copies
 * @param superseded the shards whose files are from before the node last ran on another disk, or
 *     null if there are none
 * @param leftOut the shards that an override has left out and that are not handed over yet, or null
 *     if there are none. The controllers forget them if the node hands over another disk
 */
public record CopyClaims(
    Cursors cursors,
    ShardSet recovered,
    @Added(1) @Nullable Cursors doubted,
    @Added(2) @Nullable Lost lost,
    @Added(3) @Nullable ShardSet superseded,
    @Added(4) @Nullable ShardSet leftOut) {
  public static final CopyClaims NONE =
      new CopyClaims(Cursors.NONE, ShardSet.EMPTY, null, null, null, null);

  /**
   * The copies that damage took from seats which relied on them, and that do not serve again yet.
   *
   * @param cursors how far they had caught up
   * @param unread null unless a start has lost part of the log
   */
  public record Lost(ShardSet shards, Cursors cursors, @Nullable Unread unread) {
    public static final Lost NONE = new Lost(ShardSet.EMPTY, Cursors.NONE, null);
  }

  /**
   * A log that a start could not read to its end.
   *
   * @param shards those whose seats have neither served nor changed hands since
   * @param reliedOn those whose seats were not blank until then
   * @param files those that are kept of it
   */
  public record Unread(ShardSet shards, ShardSet reliedOn, List<String> files, Pieces.Found found) {
    public Unread about(ShardSet some) {
      return new Unread(shards.intersect(some), reliedOn, files, found);
    }
  }

  public CopyClaims {
    doubted = Cursors.NONE.equals(doubted) ? null : doubted;
    lost = Lost.NONE.equals(lost) ? null : lost;
    superseded = superseded == null || superseded.isEmpty() ? null : superseded;
    leftOut = leftOut == null || leftOut.isEmpty() ? null : leftOut;
  }

  /**
   * The cursors, with the node's own log among them.
   *
   * <p>Positions of a boot count only for shards that have recovered in it. Otherwise a node that
   * was wiped, copied a little and crashed again would seem to be past every mark of its old life.
   */
  public Cursors vouchedAt(NodeId self, LogPosition logEnd) {
    return cursors.raised(self, recovered, logEnd);
  }

  public CopyClaims with(Cursors newCursors) {
    return new CopyClaims(newCursors, recovered, doubted, lost, superseded, leftOut);
  }

  public CopyClaims with(Lost newLost) {
    return new CopyClaims(cursors, recovered, doubted, newLost, superseded, leftOut);
  }

  public CopyClaims withSuperseded(ShardSet shards) {
    return new CopyClaims(cursors, recovered, doubted, lost, shards, leftOut);
  }

  public ShardSet supersededShards() {
    return superseded == null ? ShardSet.EMPTY : superseded;
  }

  public CopyClaims withLeftOut(ShardSet shards) {
    return new CopyClaims(cursors, recovered, doubted, lost, superseded, shards);
  }

  public Lost losses() {
    return lost == null ? Lost.NONE : lost;
  }

  public Cursors inDoubt() {
    return doubted == null ? Cursors.NONE : doubted;
  }

  public CopyClaims doubting(Cursors more) {
    return new CopyClaims(cursors, recovered, inDoubt().merged(more), lost, superseded, leftOut);
  }

  /** A recovery has made up for whatever was lost, so it ends the doubt. */
  public CopyClaims withRecovered(ShardSet shards) {
    return new CopyClaims(
        cursors.merged(inDoubt().about(shards)),
        recovered.union(shards),
        inDoubt().without(shards, _ -> true),
        lost,
        superseded,
        leftOut);
  }

  public CopyClaims without(ShardSet shards) {
    return new CopyClaims(
        cursors.without(shards, _ -> true),
        recovered.minus(shards),
        inDoubt().without(shards, _ -> true),
        lost,
        superseded,
        leftOut);
  }
}
