package quillstone.replication.message;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.freshness.LogPosition;
import quillstone.model.store.ShardExport;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;
import quillstone.replication.log.Cursors;

/** What a replica may be asked. Each is safe to repeat. */
public sealed interface Request {
  /** Part of a quorum, so only a serving replica answers. */
  sealed interface FromCoordinator extends Request {}

  /** Part of a copy. A replica that has not recovered answers too, or a cold start would hang. */
  sealed interface FromPeer extends Request {}

  /** Why versions are being read, in order of the room that it will take. */
  enum Intent {
    @Tag(0)
    READ,
    @Tag(1)
    REMOVE,
    @Tag(2)
    PUT
  }

  /**
   * Asks for a promise to confirm no lower ballot among one id's versions of one rank.
   *
   * @param place that of the id among the request's keys
   * @param external the {@linkplain Version#rank rank}
   * @param renewal null unless a version has been sent under this ballot
   * @param urgent whether it is for a plain write that lost a race, which has the next turn
   * @param routed whether it is in a routed collection, where nobody claims existence
   */
  record Claim(
      int place,
      long external,
      Stamp ballot,
      @Nullable Renewal renewal,
      boolean urgent,
      @Added(1) boolean routed) {
    /** For how long a claim that was granted keeps others out, unless its change arrives. */
    public static final long LEASE_NANOS = MILLISECONDS.toNanos(500);

    public Claim(
        int place, long external, Stamp ballot, @Nullable Renewal renewal, boolean urgent) {
      this(place, external, ballot, renewal, urgent, /* routed= */ false);
    }
  }

  /**
   * Asks whether a put or a delete can rely on the {@link Occupant} that it reads, and if it
   * changes that, for other writes to wait.
   *
   * @param place that of the id among the request's keys
   * @param stamp that which the write will have
   * @param external the number that the write names, or 0
   * @param follows what its last round read, which this replica may lack
   * @param overtakes whether it passes over the claims whose leases have ended
   */
  record ExistenceClaim(
      int place,
      Stamp stamp,
      Occupant leaves,
      @Added(1) long external,
      @Added(2) @Nullable Head follows,
      @Added(3) boolean overtakes) {
    /** All that a coordinator's pause can cost another write of the id. */
    public static final long LEASE_NANOS = MILLISECONDS.toNanos(100);

    /** A write that waits asks again at least this often. */
    public static final long LONGEST_PAUSE_NANOS = MILLISECONDS.toNanos(16);

    /**
     * The occupant that it replaces if it is sent. One that overtakes is bound to what its last
     * round read, so that every replica can tell the overtaken write what it will say.
     */
    public Occupant finds(Occupant present) {
      return overtakes && follows != null ? Occupant.of(follows) : present;
    }

    public Head greatestWith(Head own) {
      return follows != null && follows.version().isAbove(own.version()) ? follows : own;
    }
  }

  /**
   * A version that has been sent, perhaps in an earlier view. Its claim is granted again if it
   * would be confirmed.
   *
   * @param base the version that it follows
   */
  record Renewal(Version sent, Version base) {
    public boolean passesOver(Version other) {
      return other.isAbove(base)
          && sent.isAbove(other)
          && (sent.isByBallot() || other.external() == sent.external())
          && other.writeId() != base.writeId()
          && other.writeId() != sent.writeId();
    }
  }

  /**
   * Reads the keys' versions and clocks, after raising the clocks and judging the claims.
   *
   * @param ages whether the versions' ages are wanted. An earlier release gives none
   */
  @Tag(1)
  record ReadVersions(
      Intent intent,
      List<Key> keys,
      long clock,
      @Added(1) List<Claim> claims,
      @Added(2) boolean ages,
      @Added(3) List<ExistenceClaim> existenceClaims)
      implements FromCoordinator {
    /** The keys that are to get a stamp, and claim nothing. */
    public List<Key> keysOfPlainWrites() {
      if (intent == Intent.READ || (claims.isEmpty() && existenceClaims.isEmpty())) {
        return intent == Intent.READ ? List.of() : keys;
      }
      var plain = new BitSet();
      plain.set(0, keys.size());
      claims.forEach(claim -> plain.clear(claim.place()));
      existenceClaims.forEach(claim -> plain.clear(claim.place()));
      return plain.stream().mapToObj(keys::get).toList();
    }
  }

  /**
   * Takes back claims of either kind under which nothing was sent, or ever will be. It gets no
   * reply.
   */
  @Tag(20)
  record Release(List<Key> keys, List<Claim> claims) implements FromCoordinator {}

  /** Names writes that are settled and decided, for {@code AcknowledgedVersions}. No reply. */
  @Tag(24)
  record Acknowledged(List<Long> fingerprints) implements FromCoordinator {}

  /**
   * Asks a former member which of these renewals it would grant, by the promises that it made.
   *
   * @param leftBy a view in which the sender had taken its seat
   */
  @Tag(21)
  record Recall(List<Key> keys, List<Claim> renewals, long leftBy) implements FromPeer {}

  /** Asks for the promises from before this view whose changes have not reached the peer. */
  @Tag(22)
  record ListPromises() implements FromPeer {}

  /** Asks where the replica stands, and has it catch up at once if that is short of the goal. */
  @Tag(23)
  record Level(Cursors goal) implements FromCoordinator {}

  /** Raises the keys' clocks, after a version round whose guess was too low. */
  @Tag(2)
  record Raise(List<Key> keys, long clock) implements FromCoordinator {}

  /**
   * Makes the changes durable and searchable.
   *
   * @param inBulk whether they are puts of a large bulk, which may yield to searches
   */
  @Tag(3)
  record Store(List<Change> changes, boolean inBulk) implements FromCoordinator {
    /** Whether they are all deletes and takedowns, which go ahead of any put. */
    public boolean onlyRemoves() {
      return changes.stream().allMatch(change -> change.action() != Action.PUT);
    }
  }

  /** Asks for the keys' current changes, bodies included. */
  @Tag(4)
  record Read(List<Key> keys) implements FromCoordinator {}

  /** Asks only whether the peer is there, and in this view. */
  @Tag(5)
  record Hello() implements FromPeer {}

  /** Asks for the heads that the peer's log holds after the position. */
  @Tag(6)
  record Follow(LogPosition after, boolean toRecover) implements FromPeer {}

  /**
   * Asks for the heads of the scope's first shard after this id, and of more shards if they fit.
   */
  @Tag(7)
  record Scan(String afterId) implements FromPeer {}

  /** Asks for changes that the sender lacks. */
  @Tag(8)
  record Fetch(List<Key> keys) implements FromPeer {}

  /** Asks the peer to set aside the first of the scope's shards, and any number of the next. */
  @Tag(9)
  record Export(ShardExport.Limits limits) implements FromPeer {}

  /**
   * Asks for the next piece of an export, or for the last one again. {@link Reply.Done} says that
   * it is not made yet, and {@link Reply.Gap} that it never will be.
   */
  @Tag(10)
  record ReadPiece(long export, long number) implements FromPeer {}
}
