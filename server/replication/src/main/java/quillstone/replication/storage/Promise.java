package quillstone.replication.storage;

import static quillstone.replication.message.Request.Claim.LEASE_NANOS;

import org.jspecify.annotations.Nullable;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;

/** One ballot that was promised, or seen in a change. Moments are {@link Promises#moment}s. */
final class Promise {
  static final long NEVER = Long.MAX_VALUE;

  final Stamp ballot;
  final long madeAt;
  long storedAt = NEVER;
  long leasedNanos;
  boolean releasable;
  boolean beingStored;

  /** The least version that its writer was told of here, and the reads that are under way. */
  @Nullable Version told;

  int reads;

  /** Whoever had this seat before this view promised no rival. */
  long unrivalledBefore;

  Promise(Stamp ballot, long madeAt) {
    this.ballot = ballot;
    this.madeAt = madeAt;
  }

  void tell(Version read) {
    reads--;
    told = told == null || told.isAbove(read) ? read : told;
  }

  boolean mayIgnore(Version version) {
    return reads > 0 || (told != null && version.isAbove(told));
  }

  boolean isLeased(long nowNanos) {
    return storedAt == NEVER && (beingStored || nowNanos - leasedNanos < LEASE_NANOS);
  }

  /** Two ballots never share a view and a clock, but a plain write may share a ballot's. */
  static boolean mayOutrank(Stamp ballot, Version version) {
    int order = ballot.compareRounds(version.stamp());
    return order > 0 || (order == 0 && !version.hasBallot());
  }
}
