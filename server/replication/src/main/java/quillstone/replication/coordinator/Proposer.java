package quillstone.replication.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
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

  private final Quorums quorums;
  private final Operation operation;
  private final @Nullable Write write;
  private final long writeId;
  private @Nullable Change plain;

  /** Whether the plain write is known to have had no effect, whatever has come after it. */
  private boolean afresh;

  /** The external number of the contest in which the next round makes its claim. */
  private long external;

  private boolean needsClaim;

  /** The latest round's claim, until it is used or released. */
  private @Nullable Claim claim;

  /** An exclusive write as it was last sent, and the version that it followed. */
  private @Nullable Change sent;

  private Head base;

  /** A version whose external number and epoch are known to be safe to take on. */
  private Version settled = Version.NONE;

  private boolean renewsNext;
  private @Nullable Version writtenBack;
  private long pauseNanos;
  private int doubts;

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
              ? WriteIds.ofCopy(copies.source(), random)
              : operation.clientsWriteId(random);
      this.external = write == null ? 0 : write.externalVersion();
      this.base = Head.absent(operation.key());
    } else {
      this.plain = stamped.change;
      this.writeId = plain.version().writeId();
      this.external = plain.version().external();
      this.base = stamped.read;
    }
  }

  /**
   * The claim of a round that begins. A write that was sent tries its old ballot, and a new one
   * after each refusal of that.
   */
  @Nullable Claim nextClaim(int place, long view, long clock) {
    release();
    if (sent != null && renewsNext && !operation.isBehindCopy(sent.version())) {
      Version version = sent.version();
      var renewal = new Renewal(version, base.version());
      claim = new Claim(place, version.external(), version.stamp(), renewal, /* urgent= */ false);
    } else if (needsClaim) {
      var ballot = new Stamp(view, clock + pauseNanos / TICK_NANOS, WriteIds.inBallots(writeId));
      claim = new Claim(place, external, ballot, null, /* urgent= */ plain != null);
    }
    renewsNext = true;
    return claim;
  }

  /** Notes that the operation has sent a change with a ballot. */
  void noteSent(Change change) {
    Stamp ballot = change.version().stamp();
    if (claim != null && claim.ballot().compareRounds(ballot) == 0) {
      claim = null;
    }
    if (plain == null && change.version().writeId() == writeId) {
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
    } else if (plain != null) {
      resumePlain(plain, reading, repairs);
    } else if (sent != null) {
      resume(sent, reading, repairs);
    } else if (write.isConditional() && mayLackLaterVersion(reading)) {
      refuseForLackOfCopies();
    } else if (write.isChecking()) {
      decide(reading, repairs, this::report);
    } else if (operation.refusal(reading.head()) == null) {
      propose(reading, repairs);
    } else if (write.isConditional()) {
      decide(reading, repairs, this::refuse);
    } else {
      // The number is taken, whichever of its writers wins.
      release();
      repairs.accept(new ReadRepair.Item(operation, reading, Goal.SETTLE, this::refuse));
    }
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
    } else if (requireNonNull(write).isConditional() && mayLackLaterVersion(reading)) {
      refuseForLackOfCopies();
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
    return claimant == null || claimant.mayFollow(reading.head());
  }

  private boolean hasHadNoEffect(Head read) {
    return operation.refusal(read) == null
        && (!requireNonNull(write).isConditional()
            || read.version().writeId() == base.version().writeId());
  }

  /** Nothing that an override has left out can replace a takedown. */
  private static boolean mayLackLaterVersion(Reading reading) {
    return reading.group().versionedEpoch() < reading.group().epoch()
        && !reading.version().takenDown();
  }

  private void refuseForLackOfCopies() {
    operation.finish(
        new Outcome.Refused(
            Reason.NO_MAJORITY,
            "an override has left out a copy of shard %d, so no condition can be checked until that is merged in or wiped"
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
    // A new number builds on no plain write: one that has this number must still follow it.
    Stamp origin = (own.isConditional() ? read : Version.NONE).plainStamp();
    Change unranked =
        operation.change(
            read,
            new Stamp(origin.view(), origin.clock(), own.isKeeping() ? read.writeId() : writeId),
            group);
    var change =
        new Change(unranked.key(), unranked.version().underBallot(ballot), unranked.body());
    if (!change.version().isAbove(read) || (external == 0 && ballot.clock() <= read.number())) {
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
    operation.noteFollows(base);
    if (requireNonNull(write).isKeeping()) {
      // It changes no document, so it can still be refused once it has been sent.
      store(change, reading, /* own= */ false, kept -> operation.acknowledge(kept, true));
    } else {
      store(change, reading, /* own= */ true, this::acknowledge);
    }
  }

  /** Gives the version that was read, or a later one, once it is decided. */
  private void decide(Reading reading, Consumer<ReadRepair.Item> repairs, Consumer<Change> then) {
    Version read = reading.version();
    Stamp ballot = ballotFor(read.external(), reading);
    if (reading.isUnrivalled() || (reading.mayBeConfirmed() && !read.equals(writtenBack))) {
      writtenBack = read;
      needsClaim = write != null;
      release();
      repairs.accept(new ReadRepair.Item(operation, reading, Goal.DECIDE, then));
    } else if (ballot == null) {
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
    Version raised = reading.version().rewrittenUnder(ballot);
    if (isCleared(reading)
        && held.version().equals(reading.version())
        && raised.isAbove(held.version())) {
      store(new Change(held.key(), raised, held.body()), reading, /* own= */ false, then);
    } else {
      tryAgain();
    }
  }

  /** The ballot that a majority has promised in that contest, if any. The next claim is for it. */
  private @Nullable Stamp ballotFor(long number, Reading reading) {
    external = number;
    return claim != null && reading.promised() && claim.external() == number
        ? claim.ballot()
        : null;
  }

  private void store(Change change, Reading reading, boolean own, Consumer<Change> then) {
    var terms = new StoreRound.BallotTerms(reading.group().view(), /* needsConfirming= */ true);
    quorums.store(new StoreRound.Item(operation, change, own, terms, () -> then.accept(change)));
  }

  private void acknowledge(Change decided) {
    if (decided.version().writeId() == writeId) {
      operation.acknowledge(decided, base.live());
    } else if (plain != null && decided.version().accountsFor(plain.version())) {
      operation.acknowledgeAsReplaced(plain, decided.head(), base.live());
    } else {
      tryAgain();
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
