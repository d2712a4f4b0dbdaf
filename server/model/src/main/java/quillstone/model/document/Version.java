package quillstone.model.document;

import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quillstone.model.wire.Added;

/**
 * Orders the changes of one id. A takedown is above everything else. Then come the epoch, whether
 * it is {@linkplain #isByBallot by ballot}, the {@linkplain #rank rank}, the stamp and the origin.
 *
 * @param epoch 0, or a view at which its shard went on without some copies, so that it is above
 *     whatever those hold. It has meaning in that shard alone, and a copy into another must drop it
 * @param external the caller's own version number, or 0 if none was ever given
 * @param stamp that of a plain write, or the ballot under which any write was stored. A ballot's
 *     unique number is the write id, with the lowest bit flipped for a {@linkplain #isMereCopy mere
 *     copy}, and those above it by the number of views that readers have added
 * @param origin null unless the stamp is a ballot. It then has the view and the clock of the last
 *     plain write that this one is or builds on, and this write's own unique number. f12fc68a
 *     stored the two views and clocks the other way round
 * @param fields how many fields had been added to the mapping that the write was validated against.
 *     Every replica indexes it by that mapping. It is no part of the order, or of a version's
 *     identity
 * @param routing that of a put or delete which named one. Nor is this part of either, or what
 *     follows
 * @param born null unless it is {@linkplain #isByBallot by ballot}. It then has the view and the
 *     clock of the ballot that last created the id's document, or zeros if none has
 * @param unrouted whether it is a put that is known to have named no routing. Releases up to 0.5
 *     dropped routings, and 0.6 did not tell its puts from theirs
 */
public record Version(
    boolean takenDown,
    @Added(1) long epoch,
    long external,
    Stamp stamp,
    @Added(2) @Nullable Stamp origin,
    @Added(3) int fields,
    @Added(4) @Nullable String routing,
    @Added(5) @Nullable Stamp born,
    @Added(6) boolean unrouted)
    implements Comparable<Version> {
  /** The version of an id that was never written. */
  public static final Version NONE = new Version(false, 0, new Stamp(0, 0, 0));

  private static final int STRING_BYTES = 40;

  /** JavaScript holds no more bits of an integer. */
  private static final long SEQ_NO_MASK = (1L << 53) - 1;

  private static final Comparator<@Nullable Stamp> ORIGINS =
      Comparator.nullsFirst(Stamp::compareTo);

  /** One that ranks by its number, and answers to any routing if it has none. */
  public Version(
      boolean takenDown,
      long epoch,
      long external,
      Stamp stamp,
      @Nullable Stamp origin,
      int fields,
      @Nullable String routing) {
    this(takenDown, epoch, external, stamp, origin, fields, routing, null, false);
  }

  /** The same, with no routing. */
  public Version(
      boolean takenDown,
      long epoch,
      long external,
      Stamp stamp,
      @Nullable Stamp origin,
      int fields) {
    this(takenDown, epoch, external, stamp, origin, fields, null);
  }

  /** One with no epoch and no ballot, under the founding mapping. */
  public Version(boolean takenDown, long external, Stamp stamp) {
    this(takenDown, 0, external, stamp, null, 0);
  }

  @Override
  public int compareTo(Version other) {
    if (takenDown != other.takenDown) {
      return Boolean.compare(takenDown, other.takenDown);
    }
    if (epoch != other.epoch) {
      return Long.compare(epoch, other.epoch);
    }
    if (isByBallot() != other.isByBallot()) {
      return Boolean.compare(isByBallot(), other.isByBallot());
    }
    if (rank() != other.rank()) {
      return Long.compare(rank(), other.rank());
    }
    int byStamp = stamp.compareTo(other.stamp);
    return byStamp != 0 ? byStamp : ORIGINS.compare(origin, other.origin);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Version version && compareTo(version) == 0;
  }

  @Override
  public int hashCode() {
    return Objects.hash(rank(), stamp, origin);
  }

  /**
   * Whether it was stored in a routed collection. Its number then gives it no rank, so a write that
   * was given up on stays below every later one, whose routing it was never checked against.
   */
  public boolean isByBallot() {
    return born != null;
  }

  /** What puts it above other versions whatever their stamps. Ballots compete within one rank. */
  public long rank() {
    return isByBallot() ? 0 : external;
  }

  /** Whether a request with that routing is about this version. One with none always is. */
  public boolean answersTo(@Nullable String named) {
    return answersTo(named, routing, unrouted);
  }

  /** The same for a document of which only its {@code routing} and {@code unrouted} are known. */
  public static boolean answersTo(
      @Nullable String named, @Nullable String routing, boolean unrouted) {
    return named == null || (routing == null ? !unrouted : routing.equals(named));
  }

  /** The same version, for where only its order matters. A routing may be a document's text. */
  public Version withoutRouting() {
    return routing == null
        ? this
        : new Version(takenDown, epoch, external, stamp, origin, fields, null, born, unrouted);
  }

  /** The most that its routing takes in memory. */
  public int routingBytes() {
    return routing == null ? 0 : STRING_BYTES + 2 * routing.length();
  }

  /** Whether a restore wrote it, as a backup's put or deletion record. */
  public boolean isRestored() {
    return !takenDown && stamp.view() == 0 && origin == null && !equals(NONE);
  }

  /** Whether a reindex or a swap wrote it. Those of 5c2822c0 and before left no such sign. */
  public boolean isCopied() {
    return WriteIds.isCopy(writeId());
  }

  public boolean isCopiedFrom(int collection) {
    return WriteIds.isCopyFrom(collection, writeId());
  }

  /**
   * Whether it is a copy from that collection, whose external version is known to be only the
   * {@link #number} of an original that had none.
   */
  public boolean hasMadeUpNumber(int collection) {
    return WriteIds.isMadeUpFrom(collection, writeId());
  }

  /** Whether it is a copy that no client has chosen by a noop. False is no proof of a noop. */
  public boolean isMereCopy() {
    return isCopied() && (flippedBits() & 1) != 0;
  }

  /** Whether it has an external version that its write is not known to have inherited. */
  public boolean isNumbered() {
    return external != 0 && !WriteIds.isUnnumbered(writeId());
  }

  /**
   * Its write began under this revision of the collection, or an earlier one. Its stamp may be
   * later, since a write that a new view interrupts, a read and a noop can each store it again. A
   * read makes no difference here, however late it is.
   */
  public long begunBy() {
    return WriteIds.begunBy(writeId(), viewBeforeReaders());
  }

  /**
   * Whether it is {@linkplain Write#isExclusive exclusive}, stored again or {@link #isByBallot}.
   */
  public boolean hasBallot() {
    return origin != null;
  }

  /**
   * Whether it is a takedown whose receipt does not say erased. The external version rises to an
   * odd number as the receipt is closed, and to an even one if that is ever taken back.
   */
  public boolean hasOpenReceipt() {
    return takenDown && external % 2 == 0;
  }

  /** Whether it is a takedown whose open receipt is known to come from another collection. */
  public boolean carriesReceipt() {
    return takenDown && WriteIds.isUnnumbered(writeId());
  }

  /** Whether it is a takedown whose receipt says erased. */
  public boolean hasClosedReceipt() {
    return takenDown && !hasOpenReceipt();
  }

  /** Whether it is known to be a write that built on no other, and was not stored again since. */
  public boolean isPlain() {
    return origin == null || (isByBallot() && origin.compareRounds(stamp) == 0);
  }

  /** Whether it would be wrong for an exclusive write that has not seen it to replace it. */
  public boolean mayHaveRivals() {
    return hasBallot() || (!takenDown && stamp.view() > 0 && !isProvisional());
  }

  /**
   * Whether that plain write has no need to be stored any more: this is the same write, builds on
   * it, or comes from a write that may replace it unseen.
   */
  public boolean accountsFor(Version plain) {
    boolean sameContest = !takenDown && epoch == plain.epoch && external == plain.external;
    return !plain.isAbove(this) && (!sameContest || plainStamp().compareRounds(plain.stamp) >= 0);
  }

  public boolean isAbove(Version other) {
    return compareTo(other) > 0;
  }

  /**
   * Whether 6880e6d3 stored it for a writer who named no number, while an override had left out a
   * copy that may have a higher one. An epoch does that job now.
   */
  public boolean isProvisional() {
    return !takenDown && epoch == 0 && stamp.isProvisional();
  }

  /**
   * Whether this is the later write, and is below the other only because it could not read the
   * other's external number. That is from before an override, and so from an earlier view, or has
   * passed to another provisional version since.
   */
  public boolean outlasts(Version other) {
    return isProvisional()
        && !other.takenDown
        && other.epoch == 0
        && external < other.external
        && stamp.compareTo(other.stamp) > 0
        && (other.stamp.view() < stamp.view() || other.isProvisional());
  }

  /** Whether a replica that holds the other version needs this one. */
  public boolean addsTo(Version held) {
    return isAbove(held) || outlasts(held);
  }

  /** The {@code _version} that clients see. */
  public long number() {
    return external != 0 ? external : latestStamp().clock();
  }

  /** No other version of the id has the same. */
  public Stamp latestStamp() {
    return origin == null || origin.compareRounds(stamp) <= 0 ? stamp : origin;
  }

  /** It has the view and the clock of the last plain write that this one is or builds on. */
  public Stamp plainStamp() {
    return origin == null || origin.compareRounds(stamp) > 0 ? stamp : origin;
  }

  /** The random number of the write that made it, which is the same under each of its ballots. */
  public long writeId() {
    return (origin == null ? stamp : origin).unique();
  }

  /** The {@code _seq_no} that clients see. It names the write, and says nothing of order. */
  public long seqNo() {
    return writeId() & SEQ_NO_MASK;
  }

  /** The {@code _primary_term} that clients see. Theirs take 0 for none. */
  public long primaryTerm() {
    return Math.max(1, plainStamp().view());
  }

  /**
   * The same write, under the view and the clock of a ballot. A copy is a {@linkplain #isMereCopy
   * mere} one if the ballot is its own, and not a noop's.
   */
  public Version underBallot(Stamp ballot) {
    long own = WriteIds.inBallots(writeId());
    return under(ballot, ballot.unique() == own ? own : writeId());
  }

  /** The same for a reader, who chooses nothing, and so leaves it known who did, and when. */
  public Version rewrittenUnder(Stamp ballot) {
    long addedViews = ballot.view() - viewBeforeReaders();
    return under(ballot, writeId() ^ (addedViews << 1 | (flippedBits() & 1)));
  }

  /** The same, {@linkplain #isByBallot by ballot}, in the life that began under that stamp. */
  public Version bornAt(Stamp creation) {
    var since = new Stamp(creation.view(), creation.clock(), 0);
    return new Version(takenDown, epoch, external, stamp, origin, fields, routing, since, unrouted);
  }

  /** Its {@link #born}, or zeros. */
  public Stamp birth() {
    return born == null ? NONE.stamp : born;
  }

  private Version under(Stamp ballot, long unique) {
    Stamp plain = plainStamp();
    return new Version(
        takenDown,
        epoch,
        external,
        Stamp.of(ballot.view(), ballot.clock(), unique),
        new Stamp(plain.view(), plain.clock(), writeId()),
        fields,
        routing,
        born,
        unrouted);
  }

  private long viewBeforeReaders() {
    return latestStamp().view() - (flippedBits() >> 1);
  }

  /** {@link Stamp#of} flips them all for a provisional write id, which says nothing. */
  private long flippedBits() {
    return Math.max(0, stamp.unique() ^ writeId());
  }
}
