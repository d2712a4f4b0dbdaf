package quillstone.replication.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Outcome;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.replication.coordinator.ReadRepair.Goal;
import quillstone.replication.message.Request.Claim;

/**
 * One operation's part in CASPaxos: an {@linkplain Write#isExclusive exclusive} write, or a read
 * that has met the version of one. It chooses the step that follows each version round.
 *
 * <p>A version with a ballot is <em>decided</em> once a majority has confirmed it and it is
 * settled, both in one view. Every higher ballot then builds on it. No answer rests on any other.
 *
 * <p>An exclusive write takes no new stamp. It keeps that of the version which it follows, or for a
 * new external number takes the least there is. So no plain write can rank between the two, and
 * plain writes need no promises.
 */
final class Proposer {
  /** Above the stamps of a restore, and below those of clients. */
  private static final Stamp LEAST_STAMP = new Stamp(1, 0, 0);

  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(1);
  private static final long LONGEST_PAUSE_NANOS = MILLISECONDS.toNanos(64);

  /** A rival that lost too releases its claim soon, so a write in doubt looks a few times. */
  private static final int MAX_DOUBTS = 4;

  private final Quorums quorums;
  private final Operation operation;
  private final @Nullable Write write;
  private final long writeId;

  /** The external number of the contest in which the next round makes its claim. */
  private long external;

  private boolean needsClaim;

  /** The latest round's claim, until it is used or released. */
  private @Nullable Claim claim;

  /** The write as it was last sent, and the version that it followed. */
  private @Nullable Change sent;

  private Head base;

  /** A version whose external number and epoch are known to be safe to take on. */
  private Version settled = Version.NONE;

  private boolean renewsNext;
  private @Nullable Version writtenBack;
  private long pauseNanos;
  private int doubts;

  Proposer(Quorums quorums, Operation operation, @Nullable Write write) {
    this.quorums = quorums;
    this.operation = operation;
    this.write = write;
    this.writeId = quorums.loop.random().nextLong();
    this.external = write == null ? 0 : write.externalVersion();
    this.needsClaim = write != null;
    this.base = Head.absent(operation.key());
  }

  /**
   * The claim of a round that begins. A write that was sent tries its old ballot and a new one by
   * turns.
   */
  @Nullable Claim nextClaim(int place, long view, long clock) {
    release();
    if (sent != null && renewsNext) {
      Version version = sent.version();
      claim = new Claim(place, version.external(), requireNonNull(version.ballot()), version);
    } else if (needsClaim) {
      claim = new Claim(place, external, new Stamp(view, clock, writeId), null);
    }
    renewsNext = !renewsNext;
    return claim;
  }

  /** Notes that the operation has sent a change with a ballot. */
  void noteSent(Change change, Stamp ballot) {
    if (claim != null && claim.ballot().compareRounds(ballot) == 0) {
      claim = null;
    }
    if (ballot.unique() == writeId) {
      sent = change;
      renewsNext = true;
    }
  }

  void release() {
    if (claim != null && !claim.renewal()) {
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
   */
  long patienceNanos() {
    return sent == null ? pauseNanos : LONGEST_PAUSE_NANOS;
  }

  /** Takes the next step, or gives it to {@code repairs} if it needs the version that was read. */
  void proceed(Reading reading, Consumer<ReadRepair.Item> repairs) {
    if (operation.isDone()) {
      return;
    }
    if (write == null) {
      decide(reading, repairs, decided -> operation.finish(new Outcome.Found(decided)));
    } else if (sent != null) {
      resume(sent, reading, repairs);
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
    if (claim != null && claim.renewal()) {
      if (reading.promised()) {
        store(own, reading, /* own= */ true, this::acknowledge);
      } else {
        tryAgain();
      }
    } else if (reading.version().writeId() == writeId) {
      decide(reading, repairs, this::acknowledge);
    } else if (hasHadNoEffect(reading.head())) {
      propose(reading, repairs);
    } else if (++doubts < MAX_DOUBTS) {
      tryAgain();
    } else {
      operation.finish(
          new Outcome.Unknown("the write was held up, and others have followed or replaced it"));
    }
  }

  private boolean hasHadNoEffect(Head read) {
    return requireNonNull(write).isConditional()
        ? read.version().writeId() == base.version().writeId()
        : operation.refusal(read) == null;
  }

  private void propose(Reading reading, Consumer<ReadRepair.Item> repairs) {
    Write own = requireNonNull(write);
    Version read = reading.version();
    Group group = reading.group();
    boolean awaitsCopies = group.versionedEpoch() < group.epoch();
    if (own.isConditional() && awaitsCopies) {
      operation.finish(
          new Outcome.Refused(
              Reason.NO_MAJORITY,
              "an override has left out a copy of shard %d, so no condition can be checked until that is merged in or wiped"
                  .formatted(operation.key().shard())));
      return;
    }
    Stamp ballot =
        ballotFor(own.isConditional() ? read.external() : own.externalVersion(), reading);
    if (ballot == null) {
      tryAgain();
      return;
    }
    // A copy that is left out may have this very number, under any earlier stamp.
    Stamp first = awaitsCopies ? Stamp.of(ballot.view(), 0, 0) : LEAST_STAMP;
    Change change =
        operation.change(read, own.isConditional() ? read.stamp() : first, ballot, group);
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
    store(change, reading, /* own= */ true, this::acknowledge);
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
    Version raised = reading.version().underBallot(ballot);
    if (held.version().equals(reading.version()) && raised.isAbove(held.version())) {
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
