package quillstone.replication.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Head;
import quillstone.model.document.Outcome;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.document.WriteIds;
import quillstone.replication.coordinator.ReadRepair.Goal;
import quillstone.replication.message.Request.Claim;
import quillstone.replication.message.Request.Renewal;

/**
 * One operation's part in CASPaxos: an {@linkplain Write#isExclusive exclusive} write, or a read or
 * a plain write that may have met a rival. It chooses the step that follows each version round.
 *
 * <p>A version is <em>decided</em> once a majority has confirmed it and it is settled, both in one
 * view. Every higher ballot then builds on it. No answer rests on any other.
 *
 * <p>An exclusive write ranks by its ballot, and so above every write that was given up on before
 * it began. It may also pass over a plain write that is still under way. That one is then not
 * confirmed, and is stored again under a ballot, unless what it finds {@linkplain
 * Version#accountsFor accounts for it}. So a plain write always learns its outcome.
 *
 * <p>In a routed collection every put and delete takes a ballot, and an id has one contest. Each
 * write then follows the very version that it was checked against, and every refusal rests on a
 * decided one.
 *
 * <p>A takedown takes a ballot so that only one of several receipts is ever acknowledged. If it
 * gets none at once, it stores a <em>stopgap</em> meanwhile, which removes the document and is
 * below every other takedown.
 */
final class Proposer {
  /** A plain write as it was first sent, and the version that it had read. */
  record Stamped(Change change, Head read) {}

  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(1);
  private static final long LONGEST_PAUSE_NANOS = MILLISECONDS.toNanos(64);

  private static final int TRIES_PER_PATIENT_ONE = 4;

  /** A claim goes one ahead of the clock for each such time that its writer may have paused. */
  private static final long TICK_NANOS = MICROSECONDS.toNanos(100);

  /** A rival that lost too releases its claim soon, so a write in doubt looks a few times. */
  private static final int MAX_DOUBTS = 4;

  /** A first claim is often denied only since its clock was too low. */
  private static final int DENIALS_BEFORE_STOPGAP = 2;

  private final Quorums quorums;
  private final Operation operation;
  private final @Nullable Write write;
  private final long writeId;
  private @Nullable Change plain;

  /** Whether the plain write is known to have had no effect, whatever has come after it. */
  private boolean afresh;

  /** Whether the plain write takes a reader's ballots, to learn that it has no rival. */
  private boolean asReader;

  /** The claimant that it had before its collection was routed. */
  private @Nullable Claimant formerClaimant;

  /** The rank of the contest in which the next round makes its claim. */
  private long contest;

  private boolean needsClaim;

  /** The latest round's claim, until it is used or released. */
  private @Nullable Claim claim;

  /** A write that needs a ballot as it was last sent, and the version that it followed. */
  private @Nullable Change sent;

  private Head base;
  private final Attempts attempts = new Attempts();

  /** A version whose external number and epoch are known to be safe to take on. */
  private Version settled = Version.NONE;

  private boolean renewsNext;
  private @Nullable Version writtenBack;
  private long pauseNanos;
  private int doubts;
  private int deniedTakedowns;

  Proposer(Quorums quorums, Operation operation, @Nullable Write write, @Nullable Stamped stamped) {
    this.quorums = quorums;
    this.operation = operation;
    this.write = write;
    this.needsClaim = write != null;
    if (stamped == null) {
      this.plain = null;
      long random = quorums.loop.random().nextLong();
      this.writeId =
          write != null && write.condition() instanceof Condition.Copies copies
              ? WriteIds.ofCopy(
                  copies.source(),
                  copies.madeUp() && quorums.hasFeature(FeatureVersion.PLAIN_COPIES),
                  random)
              : operation.clientsWriteId(random);
      this.contest = write == null ? 0 : write.externalVersion();
      this.base = Head.absent(operation.key());
    } else {
      this.plain = stamped.change;
      this.writeId = plain.version().writeId();
      this.contest = plain.version().external();
      this.base = stamped.read;
      attempts.add(plain.version(), base);
    }
  }

  /**
   * The claim of a round that begins. A write that was sent tries its old ballot, and a new one
   * after each refusal of that.
   */
  @Nullable Claim nextClaim(int place, long view, long clock) {
    release();
    boolean routed = operation.isByBallot();
    if (sent != null && renewsNext && mayRenew(sent.version())) {
      Version version = sent.version();
      var renewal = new Renewal(version, base.version());
      claim =
          new Claim(place, version.rank(), version.stamp(), renewal, /* urgent= */ false, routed);
    } else if (needsClaim && (!routed || enterRoutedContest())) {
      var ballot = new Stamp(view, clock + pauseNanos / TICK_NANOS, WriteIds.inBallots(writeId));
      boolean urgent = (plain != null && !asReader) || operation.opensReceipt();
      claim = new Claim(place, contest, ballot, null, urgent, routed);
    }
    renewsNext = true;
    return claim;
  }

  /** One from before its collection was routed needs its claim on existence for its answer. */
  private boolean mayRenew(Version own) {
    return !operation.isBehindCopy(own)
        && (!operation.isByBallot() || own.isByBallot() || operation.claimant() != null);
  }

  /** It may have begun before its collection was routed. Gives false if the operation has ended. */
  private boolean enterRoutedContest() {
    contest = 0;
    sent = plain == null ? sent : plain;
    plain = null;
    asReader = false;
    formerClaimant = formerClaimant == null ? operation.claimant() : formerClaimant;
    operation.endClaiming();
    return !operation.isDone();
  }

  /** Notes that the operation has sent a change with a ballot. */
  void noteSent(Change change) {
    Stamp ballot = change.version().stamp();
    if (claim != null && claim.ballot().compareRounds(ballot) == 0) {
      claim = null;
    }
    if (plain == null && change.version().writeId() == writeId && !operation.opensReceipt()) {
      sent = change;
    }
  }

  void release() {
    if (claim != null && claim.renewal() == null) {
      quorums.releases.add(operation.key(), claim);
    }
    claim = null;
  }

  /** Whether the third replica's reply could spare it a step. */
  boolean awaitsThird(Reading reading) {
    return !reading.promised() || operation.restsOn(reading.head(), reading.group());
  }

  /**
   * The least wait for that reply. One replica may keep refusing, and be quicker than the third.
   * But the wait holds a lease, and rivals that always waited could keep both live replicas split
   * between them for good. So one that has sent nothing waits only now and then.
   */
  long patienceNanos() {
    if (sent != null || plain != null) {
      return LONGEST_PAUSE_NANOS;
    }
    return quorums.loop.random().nextInt(TRIES_PER_PATIENT_ONE) == 0 ? pauseNanos : 0;
  }

  /** Takes the next step, or gives it to {@code repairs} if it needs the version that was read. */
  void proceed(Reading reading, Consumer<ReadRepair.Item> repairs) {
    if (operation.isDone()) {
      return;
    }
    if (write == null) {
      decide(reading, repairs, decided -> operation.finish(new Outcome.Found(decided)));
    } else if (operation.opensReceipt()) {
      takeDown(write, reading, repairs);
    } else if (asReader) {
      regainCredit(reading, repairs);
    } else if (plain != null) {
      resumePlain(plain, reading, repairs);
    } else if (sent != null) {
      resume(sent, reading, repairs);
    } else if (mayLackLaterVersion(reading)) {
      refuseForLackOfCopies();
    } else if (write.isChecking()) {
      decide(reading, repairs, this::report);
    } else if (operation.refusal(reading.head()) == null) {
      propose(reading, repairs);
    } else if (write.isConditional() || operation.isByBallot()) {
      decide(reading, repairs, this::refuse);
    } else {
      // The number is taken, whichever of its writers wins.
      release();
      repairs.accept(new ReadRepair.Item(operation, reading, Goal.SETTLE, this::refuse));
    }
  }

  /** Each round begins anew: it has the receipt that it finds decided, or else its own. */
  private void takeDown(Write own, Reading reading, Consumer<ReadRepair.Item> repairs) {
    Version read = reading.version();
    boolean isStopgap = read.takenDown() && read.external() == 0 && read.stamp().view() == 0;
    Outcome.Refused refusal = operation.refusal(reading.head());
    Stamp ballot = ballotFor(0, reading);
    if (refusal != null) {
      operation.progressed();
      operation.finish(refusal);
    } else if (read.takenDown() && !isStopgap && !own.replacesReceiptOf(read)) {
      decide(reading, repairs, this::acknowledgeReceipt);
    } else if (ballot == null) {
      if (++deniedTakedowns >= DENIALS_BEFORE_STOPGAP && !read.takenDown()) {
        release();
        Change stopgap = ownTakedown(new Stamp(0, 1, writeId), reading);
        quorums.store(new StoreRound.Item(operation, stopgap, true, null, this::tryAgain));
      } else {
        tryAgain();
      }
    } else if (isStopgap) {
      repairs.accept(
          new ReadRepair.Item(
              operation, reading, Goal.FETCH, held -> proposeReceipt(held, ballot, reading)));
    } else {
      proposeReceipt(ownTakedown(new Stamp(0, 0, writeId), reading), ballot, reading);
    }
  }

  private Change ownTakedown(Stamp stamp, Reading reading) {
    base = reading.head();
    Change change = operation.change(reading.version(), stamp, reading.group());
    operation.noteStamped(change, base);
    return change;
  }

  private void proposeReceipt(Change takedown, Stamp ballot, Reading reading) {
    Version version = takedown.version().underBallot(ballot);
    if (takedown.version().stamp().view() != 0) {
      // A later one has come in the stopgap's place.
      tryAgain();
    } else if (version.isAbove(reading.version())) {
      var change = new Change(takedown.key(), version, takedown.body());
      store(change, reading, /* own= */ true, this::acknowledgeReceipt);
    } else {
      release();
      quorums.startAgainAbove(operation, reading.version(), reading.group().view());
    }
  }

  private void acknowledgeReceipt(Change decided) {
    operation.acknowledge(decided, decided.version().writeId() == writeId ? base : decided.head());
  }

  /**
   * Goes on with a write that was sent and not confirmed. It may have taken effect all the same.
   */
  private void resume(Change own, Reading reading, Consumer<ReadRepair.Item> repairs) {
    if (claim != null && claim.renewal() != null) {
      if (reading.promised()) {
        store(own, reading, /* own= */ true, this::acknowledge);
      } else {
        renewsNext = false;
        tryAgain();
      }
    } else if (reading.version().writeId() == writeId) {
      decide(reading, repairs, this::acknowledge);
    } else if (mayLackLaterVersion(reading)) {
      refuseForLackOfCopies();
    } else if (isBlind() && own.version().epoch() < operation.epochIn(reading.group())) {
      operation.giveUpForNewEpoch();
    } else if (isReplacedIn(reading.head())) {
      decide(reading, repairs, this::acknowledge);
    } else if (hasHadNoEffect(reading.head())) {
      propose(reading, repairs);
    } else if (++doubts < MAX_DOUBTS) {
      tryAgain();
    } else {
      operation.giveUpAsHeldUp();
    }
  }

  /** Has a plain write that no replica has ever shown take effect after all that is there. */
  void beginAfresh() {
    afresh = true;
    tryAgain();
  }

  /**
   * Has a plain write that is settled find out whether the replicas are right to presume a rival.
   */
  void lookAsReader() {
    asReader = true;
    tryAgain();
  }

  boolean looksAsReader() {
    return asReader;
  }

  /**
   * A rival that a majority has stored would show. Any other is overtaken by a reader who stores
   * this write again, and so claims no change.
   */
  private void regainCredit(Reading reading, Consumer<ReadRepair.Item> repairs) {
    Claimant claimant = requireNonNull(operation.claimant());
    if (reading.version().writeId() == writeId) {
      storeAgain(
          reading,
          repairs,
          decided -> {
            claimant.regainCredit();
            operation.acknowledge(decided, base);
          });
    } else {
      asReader = false;
      claimant.noteAnotherWrite();
      tryAgain();
    }
  }

  /** Goes on with a plain write that was not confirmed, or that begins afresh. */
  private void resumePlain(Change own, Reading reading, Consumer<ReadRepair.Item> repairs) {
    Version first = own.version();
    if (first.epoch() < operation.epochIn(reading.group())) {
      operation.giveUpForNewEpoch();
    } else if (reading.version().accountsFor(first) && !(afresh && reading.isOfContest(first))) {
      decide(reading, repairs, this::acknowledge);
    } else if (operation.refusal(reading.head()) != null) {
      operation.giveUpAsHeldUp();
    } else {
      Stamp ballot = ballotFor(first.external(), reading);
      Version again =
          ballot == null
              ? null
              : (afresh ? operation.change(first, ballot, reading.group()).version() : first)
                  .underBallot(ballot);
      if (isCleared(reading) && again != null && again.isAbove(reading.version())) {
        var change = new Change(own.key(), again, own.body());
        plain = afresh ? change : own;
        afresh = false;
        send(change, reading);
      } else {
        tryAgain();
      }
    }
  }

  private boolean isCleared(Reading reading) {
    Claimant claimant = operation.claimant();
    return claimant == null || asReader || claimant.mayFollow(reading.head());
  }

  private boolean hasHadNoEffect(Head read) {
    if (operation.refusal(read) != null) {
      return false;
    }
    return isBlind()
        ? !attempts.mayLeadTo(read.version())
        : !requireNonNull(write).isConditional()
            || read.version().writeId() == base.version().writeId();
  }

  /** Whether it has a ballot only since its collection is routed, and so could be made twice. */
  private boolean isBlind() {
    return operation.isByBallot() && !requireNonNull(write).isExclusive();
  }

  /** Whether the write, which was sent, may be acknowledged as one that has been replaced. */
  private boolean isReplacedIn(Head later) {
    return isBlind() && attempts.countAsReplacedIn(later, requireNonNull(write));
  }

  /**
   * Whether a copy that an override has left out may have a version which forbids this write, and
   * which it would outrank. Nothing there can replace a takedown.
   */
  private boolean mayLackLaterVersion(Reading reading) {
    Write own = requireNonNull(write);
    return (own.isConditional() || (operation.isByBallot() && !own.isPlain()))
        && reading.group().versionedEpoch() < reading.group().epoch()
        && !reading.version().takenDown();
  }

  private void refuseForLackOfCopies() {
    operation.finish(
        new Outcome.Refused(
            Reason.NO_MAJORITY,
            "an override has left out a copy of shard %d, so no condition or version can be checked until that is merged in or wiped"
                .formatted(operation.key().shard())));
  }

  private void report(Change decided) {
    Outcome refusal = operation.refusal(decided.head());
    operation.progressed();
    operation.finish(refusal == null ? new Outcome.Found(decided) : refusal);
  }

  private void propose(Reading reading, Consumer<ReadRepair.Item> repairs) {
    Write own = requireNonNull(write);
    Version read = reading.version();
    Group group = reading.group();
    Stamp ballot =
        ballotFor(own.isConditional() ? read.external() : own.externalVersion(), reading);
    if (!isCleared(reading) || ballot == null) {
      tryAgain();
      return;
    }
    Stamp origin = originOf(own, read, ballot);
    Change unranked =
        operation.change(
            read,
            new Stamp(origin.view(), origin.clock(), own.isKeeping() ? read.writeId() : writeId),
            group);
    Version version = unranked.version().underBallot(ballot);
    if (operation.isByBallot()) {
      boolean creates = unranked.head().live() && !reading.head().live();
      version = version.bornAt(creates ? ballot : read.birth());
    }
    var change = new Change(unranked.key(), version, unranked.body());
    if (!version.isAbove(read) || (version.external() == 0 && ballot.clock() <= read.number())) {
      release();
      quorums.startAgainAbove(operation, read, group.view());
    } else if (operation.restsOn(reading.head(), group)
        && (read.external() != settled.external() || read.epoch() != settled.epoch())) {
      long promisedNanos = quorums.loop.nanos();
      repairs.accept(
          new ReadRepair.Item(
              operation,
              reading,
              Goal.SETTLE,
              _ -> sendIfStillLeased(change, reading, promisedNanos)));
    } else {
      send(change, reading);
    }
  }

  /**
   * Has the view and the clock of the last write that this one is or builds on, of those that
   * demand no version.
   */
  private Stamp originOf(Write own, Version read, Stamp ballot) {
    if (operation.isByBallot()) {
      boolean demandsNone =
          own.condition() == null || own.condition() instanceof Condition.NotNewer;
      return demandsNone ? ballot : read.plainStamp();
    }
    // A new number builds on no plain write: one that has this number must still follow it.
    return (own.isConditional() ? read : Version.NONE).plainStamp();
  }

  private void sendIfStillLeased(Change change, Reading reading, long promisedNanos) {
    settled = reading.version();
    if (quorums.loop.nanos() - promisedNanos < Claim.LEASE_NANOS / 2) {
      send(change, reading);
    } else {
      tryAgain();
    }
  }

  private void send(Change change, Reading reading) {
    base = reading.head();
    attempts.add(change.version(), base);
    operation.noteFollows(base, reading.group());
    if (requireNonNull(write).isKeeping()) {
      // It changes no document, so it can still be refused once it has been sent.
      store(change, reading, /* own= */ false, kept -> operation.acknowledge(kept, base));
    } else {
      store(change, reading, /* own= */ true, this::acknowledge);
    }
  }

  /** Gives the version that was read, or a later one, once it is decided. */
  private void decide(Reading reading, Consumer<ReadRepair.Item> repairs, Consumer<Change> then) {
    Version read = reading.version();
    contest = contestOf(read.rank());
    if (reading.isUnrivalled() || (reading.mayBeConfirmed() && !read.equals(writtenBack))) {
      writtenBack = read;
      needsClaim = write != null;
      release();
      repairs.accept(new ReadRepair.Item(operation, reading, Goal.DECIDE, then));
    } else {
      storeAgain(reading, repairs, then);
    }
  }

  private void storeAgain(
      Reading reading, Consumer<ReadRepair.Item> repairs, Consumer<Change> then) {
    Stamp ballot = ballotFor(reading.version().rank(), reading);
    if (ballot == null) {
      needsClaim = true;
      tryAgain();
    } else {
      repairs.accept(
          new ReadRepair.Item(
              operation, reading, Goal.FETCH, held -> rewrite(held, ballot, reading, then)));
    }
  }

  /** Stores a version again, unchanged, above every rival that it may have. */
  private void rewrite(Change held, Stamp ballot, Reading reading, Consumer<Change> then) {
    Version again = reading.version().rewrittenUnder(ballot);
    Version raised =
        operation.isByBallot() && !again.takenDown() ? again.bornAt(again.birth()) : again;
    if (isCleared(reading)
        && held.version().equals(reading.version())
        && raised.isAbove(held.version())) {
      store(new Change(held.key(), raised, held.body()), reading, /* own= */ false, then);
    } else {
      tryAgain();
    }
  }

  /** The ballot that a majority has promised in that contest, if any. The next claim is for it. */
  private @Nullable Stamp ballotFor(long rank, Reading reading) {
    contest = contestOf(rank);
    return claim != null && reading.promised() && claim.external() == contest
        ? claim.ballot()
        : null;
  }

  private long contestOf(long rank) {
    return operation.isByBallot() ? 0 : rank;
  }

  private void store(Change change, Reading reading, boolean own, Consumer<Change> then) {
    var terms = new StoreRound.BallotTerms(reading.group().view(), /* needsConfirming= */ true);
    quorums.store(new StoreRound.Item(operation, change, own, terms, () -> then.accept(change)));
  }

  private void acknowledge(Change decided) {
    if (decided.version().writeId() == writeId) {
      acknowledgeOwn(decided);
    } else if (sent != null && isReplacedIn(decided.head())) {
      operation.acknowledgeAsReplaced(
          sent, decided.head(), base, attempts.createdThatOf(decided.version()));
    } else if (plain != null && decided.version().accountsFor(plain.version())) {
      operation.acknowledgeAsReplaced(plain, decided.head(), base, /* created= */ false);
    } else {
      tryAgain();
    }
  }

  private void acknowledgeOwn(Change decided) {
    Write own = requireNonNull(write);
    Attempts.Attempt made = attempts.thatBecame(decided.version());
    Head followed = operation.isByBallot() && operation.claimant() == null ? made.base() : base;
    if (formerClaimant != null && !made.version().isByBallot() && own.externalVersion() != 0) {
      // Before the collection was routed, its number may have put it after writes that it never
      // read.
      operation.resumeClaiming(formerClaimant);
    }
    Claimant claimant = operation.claimant();
    if (claimant != null && claimant.beginsToInquire()) {
      operation.noteAwaited(); // It has taken effect, whether or not its client has gone.
      var first = new Change(decided.key(), made.version(), own.body());
      quorums.store(
          new StoreRound.Item(
              operation,
              first,
              /* own= */ true,
              null,
              () -> operation.acknowledge(decided, followed)));
    } else {
      operation.acknowledge(decided, followed);
    }
  }

  private void refuse(Change cause) {
    Outcome.Refused refusal = operation.refusal(cause.head());
    if (refusal == null) {
      tryAgain();
    } else {
      operation.progressed();
      operation.finish(refusal);
    }
  }

  /**
   * At once the first time, when mostly the clock was too low, and then after growing random
   * pauses.
   */
  void tryAgain() {
    release();
    operation.blockedBy(Reason.OVERLOADED);
    if (pauseNanos == 0) {
      quorums.readVersions(operation);
    } else {
      quorums.loop.schedule(
          quorums.loop.random().nextLong(pauseNanos), () -> quorums.readVersions(operation));
    }
    pauseNanos = Math.clamp(2 * pauseNanos, FIRST_PAUSE_NANOS, LONGEST_PAUSE_NANOS);
  }
}
