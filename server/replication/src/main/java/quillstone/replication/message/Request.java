package quillstone.replication.message;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.freshness.LogPosition;
import quillstone.model.store.ShardExport;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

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
   * Asks for a promise to confirm no lower ballot among one id's versions of one external number.
   *
   * @param place that of the id among the request's keys
   * @param sent the version that has been sent under this ballot, perhaps in an earlier view, if
   *     any. Such a <em>renewal</em> is granted if that version would be confirmed.
   */
  record Claim(int place, long external, Stamp ballot, @Nullable Version sent) {
    /** For how long a claim that was granted keeps others out, unless its change arrives. */
    public static final long LEASE_NANOS = MILLISECONDS.toNanos(500);

    public boolean renewal() {
      return sent != null;
    }
  }

  /** Reads the keys' versions and clocks, after raising the clocks and judging the claims. */
  @Tag(1)
  record ReadVersions(Intent intent, List<Key> keys, long clock, @Added(1) List<Claim> claims)
      implements FromCoordinator {}

  /** Takes back claims under which nothing was sent, or ever will be. It gets no reply. */
  @Tag(20)
  record Release(List<Key> keys, List<Claim> claims) implements FromCoordinator {}

  /**
   * Asks a former member which of these renewals it would grant, by the promises that it made.
   *
   * @param leftBy a view in which the sender had taken its seat
   */
  @Tag(21)
  record Recall(List<Key> keys, List<Claim> renewals, long leftBy) implements FromPeer {}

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
