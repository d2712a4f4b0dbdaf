package quillstone.replication.message;

import java.util.List;
import java.util.concurrent.TimeUnit;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Stamp;
import quillstone.model.freshness.LogPosition;
import quillstone.model.store.ShardExport;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;
import quillstone.replication.log.Cursors;

/** A replica's answer to a {@link Request}. */
public sealed interface Reply {
  /**
   * The keys' heads, in order.
   *
   * @param clock the highest of the keys' clocks before they were raised
   * @param nodeClock the highest of any key's, from which to make the next guess
   * @param everywhere for each head, whether both peers are known to have it in this view
   * @param granted for each claim, whether it was
   * @param standings one for each head, or none if only plain writes asked
   * @param ageNanos for each head, the least time for which it has been here, if that was asked
   * @param recalled for each head, whether its log from before a restart calls it decided. Empty if
   *     it says so of none
   * @param clearances one for each claim on existence
   */
  @Tag(1)
  record VersionsRead(
      List<Head> heads,
      long clock,
      long nodeClock,
      @Added(1) List<Boolean> everywhere,
      @Added(2) List<Boolean> granted,
      @Added(3) List<Standing> standings,
      @Added(4) List<Long> ageNanos,
      @Added(5) List<Boolean> recalled,
      @Added(6) List<Clearance> clearances)
      implements Reply {
    public boolean isEverywhere(int index) {
      return index < everywhere.size() && everywhere.get(index);
    }

    public boolean isRecalled(int index) {
      return index < recalled.size() && recalled.get(index);
    }
  }

  /**
   * What a replica knows of the rivals of a version. A rival is a higher ballot that it promised
   * before it had the version, and whose write may therefore ignore that.
   */
  enum Standing {
    /** There may be one. */
    @Tag(0)
    CHALLENGED,
    /** It knows of none, but its memory does not go back to the version's view. */
    @Tag(1)
    UNCHALLENGED,
    /** There is none. */
    @Tag(2)
    CONFIRMED,
    /** Nor is there at either peer, and it is settled. */
    @Tag(3)
    DECIDED
  }

  /** The answer to a {@link Request.ExistenceClaim}. */
  enum Clearance {
    @Tag(0)
    CLEAR,
    /** Clear, but another write may have a stamp as high. */
    @Tag(1)
    LOW_CLOCK,
    /** Another write is about to change the occupant. */
    @Tag(2)
    LEASED,
    /** Another was about to, and can be overtaken. */
    @Tag(3)
    STALLED
  }

  /**
   * Says of a change that other writes have not waited for it.
   *
   * @param displaced whether a rival leaves another occupant than the change, or is not known
   * @param unseen whether a greater version was here before it, and no other operation has been
   *     allowed here to rest on it
   * @param covered whether a greater version is known to be here
   * @param presumed whether no rival is known, and this speaks of one that may have been forgotten
   */
  record Overtaken(
      Stamp stamp,
      Rival rival,
      boolean displaced,
      boolean unseen,
      @Added(1) boolean covered,
      @Added(2) boolean presumed) {
    /** How far a write has got that was cleared by another occupant than the change leaves. */
    public enum Rival {
      @Tag(0)
      NONE,
      @Tag(1)
      CLAIMED,
      @Tag(2)
      SENT
    }

    public boolean hasRival() {
      return rival != Rival.NONE;
    }

    public boolean showsAnotherWrite() {
      return covered || (hasRival() && !presumed);
    }
  }

  /** Those renewals of a {@link Request.Recall} that had no rival at the former member. */
  @Tag(21)
  record Recalled(List<Request.Claim> unrivalled) implements Reply {}

  /** Answers a {@link Request.ListPromises}. */
  @Tag(22)
  record OpenPromises(List<OpenPromise> promises) implements Reply {}

  /** A ballot that was promised for some id whose hash has that slot. */
  record OpenPromise(int shard, int slot, Stamp ballot) {}

  /**
   * Answers a {@link Request.Raise} or a {@link Request.Hello}.
   *
   * @param lastBreak the latest view in which it knows a seat of the shards to have recovered,
   *     other than by a move, or 0 if it does not say
   */
  @Tag(2)
  record Done(@Added(1) long lastBreak) implements Reply {
    public Done() {
      this(0);
    }
  }

  /**
   * The changes are durable and searchable, and in the log by this position.
   *
   * @param overtook whether puts before that position are not searchable yet
   * @param unconfirmed those of the changes' stamps that may have a {@linkplain Standing rival}
   * @param unbroken those of earlier views, since which this seat can have lost no write
   */
  @Tag(3)
  record Stored(
      LogPosition position,
      boolean overtook,
      @Added(1) List<Stamp> unconfirmed,
      @Added(2) List<Overtaken> overtaken,
      @Added(3) List<Stamp> unbroken)
      implements Reply {}

  /** Not yet an answer: the changes have been taken, and the log and the index are moving. */
  @Tag(11)
  record Queued() implements Reply {
    /** How often a replica says so. */
    public static final long EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  }

  /** The changes of the first keys asked for: at least one, and as many as fit a message. */
  @Tag(4)
  record Bodies(List<Change> changes) implements Reply {}

  /** The log's heads up to {@code reached}. Some may be of other shards. */
  @Tag(5)
  record Followed(List<PackedHeads> heads, LogPosition reached, Moment moment) implements Reply {
    public List<Head> unpack() {
      return heads.stream().flatMap(packed -> packed.unpack().stream()).toList();
    }
  }

  /** The position is not in the log: trimmed, or from a life that this disk does not remember. */
  @Tag(6)
  record Gap() implements Reply {}

  /** The heads of the {@code finished} shards, or if there are none, a page of the first shard. */
  @Tag(7)
  record Scanned(List<Head> heads, ShardSet finished, Moment moment) implements Reply {}

  /** Shards that are set aside to be copied. */
  @Tag(8)
  record Exported(long export, ShardExport.Contents contents, Moment moment) implements Reply {}

  /** Part of an export. */
  @Tag(9)
  record Piece(ShardExport.Piece piece) implements Reply {}

  /**
   * Nothing that counts was done.
   *
   * @param revision the latest that the replica knows
   */
  @Tag(10)
  record Declined(Obstacle obstacle, long revision) implements Reply {}

  /** Its log ends after all that its index showed when it got the {@link Request.Level}. */
  @Tag(23)
  record Levelled(Moment moment) implements Reply {}

  /**
   * Where a replica stood just before it began to answer.
   *
   * @param vouched what another may claim once it has all that this one held then
   * @param uncontested the shards in which the change of each of its promises is in its log by then
   */
  record Moment(LogPosition logEnd, Cursors vouched, boolean serving, ShardSet uncontested) {}

  /** Why a replica declined. */
  enum Obstacle {
    @Tag(0)
    OTHER_VIEW,
    @Tag(1)
    NOT_READY,
    @Tag(2)
    BUSY,
    @Tag(3)
    DISK_FULL,
    /** Busy, but the log and the index are moving, so that waiting will help. */
    @Tag(4)
    INDEX_BEHIND
  }
}
