package quillstone.replication.storage;

import static quillstone.replication.message.Request.Claim.LEASE_NANOS;
import static quillstone.replication.storage.Promise.NEVER;
import static quillstone.replication.storage.Promise.mayOutrank;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.replication.message.Request.Claim;

/** A replica's promises about one id's versions of one rank. */
final class Contest {
  /** Longer than the pause between two tries of a writer. */
  private static final long TURN_NANOS = LEASE_NANOS / 4;

  record Subject(Key key, long external) {}

  final Subject subject;
  final ShardPromises memory;
  final List<Promise> promises = new ArrayList<>(1);

  /** No promise that was dropped is above this. */
  Stamp floor;

  long usedNanos;
  boolean dropped;

  /** Whether an urgent claim was the last to be refused, and when. */
  private boolean turnIsKept;

  private long turnKeptNanos;

  Contest(Subject subject, ShardPromises memory) {
    this.subject = subject;
    this.memory = memory;
    this.floor = memory.floor;
  }

  @Nullable Promise find(Stamp ballot) {
    for (Promise promise : promises) {
      if (promise.ballot.compareRounds(ballot) == 0) {
        return promise;
      }
    }
    return null;
  }

  boolean isOpenTo(Claim claim, long nowNanos) {
    Stamp ballot = claim.ballot();
    return ballot.compareRounds(floor) > 0
        && (claim.urgent() || !turnIsKept || nowNanos - turnKeptNanos >= TURN_NANOS)
        && !has(
            other ->
                other.ballot.compareRounds(ballot) > 0
                    || (other.isLeased(nowNanos) && other.ballot.unique() != ballot.unique()));
  }

  /** One that is refused has the next turn, so that no stream of updates can keep it out. */
  void noteUrgentClaim(boolean granted, long nowNanos) {
    turnIsKept = !granted;
    turnKeptNanos = nowNanos;
  }

  boolean confirms(Version version) {
    return !dropped && !memory.tenure.hasEnded() && recallsNoRivalOf(version);
  }

  boolean recallsNoRivalOf(Version version) {
    boolean remembers =
        version.hasBallot()
            ? reachesBackTo(version.stamp())
            : memory.tenure.beganBy(version.stamp().view());
    return remembers && knowsNoRivalOf(version, storedAt(version));
  }

  /** Takes the moment at which the version was stored, which another contest may know. */
  boolean knowsNoRivalOf(Version version, long storedAt) {
    return !mayOutrank(floor, version)
        && !hasHigher(version, storedAt, other -> other.mayIgnore(version));
  }

  long storedAt(Version version) {
    Promise own = version.hasBallot() ? find(version.stamp()) : null;
    return own == null ? NEVER : own.storedAt;
  }

  boolean reachesBackTo(Stamp ballot) {
    Promise own = find(ballot);
    return memory.tenure.beganBy(Math.max(ballot.view(), own == null ? 0 : own.unrivalledBefore));
  }

  /** A ballot that was never claimed here counts too, as those who promised it may forget. */
  boolean challenges(Version version, @Nullable Stamp excepted) {
    return hasHigher(
        version,
        storedAt(version),
        other ->
            (other.told == null || other.mayIgnore(version))
                && !(other.releasable && other.ballot.equals(excepted)));
  }

  /** Whether neither its version has been stored here, nor one of a higher ballot. */
  boolean isUnfulfilled(Promise promise) {
    return promise.storedAt == NEVER
        && !has(other -> other.storedAt != NEVER && other.ballot.compareRounds(promise.ballot) > 0);
  }

  /** Looks among the higher ballots that are not known to have come after the version. */
  private boolean hasHigher(Version version, long storedAt, Predicate<Promise> test) {
    return has(
        other -> mayOutrank(other.ballot, version) && other.madeAt < storedAt && test.test(other));
  }

  boolean has(Predicate<Promise> test) {
    for (Promise promise : promises) {
      if (test.test(promise)) {
        return true;
      }
    }
    return false;
  }
}
