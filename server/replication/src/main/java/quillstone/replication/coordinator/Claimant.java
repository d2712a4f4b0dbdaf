package quillstone.replication.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static quillstone.control.shards.Group.MAJORITY;
import static quillstone.control.shards.Group.REPLICAS;
import static quillstone.replication.message.Request.ExistenceClaim.LONGEST_PAUSE_NANOS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Condition;
import quillstone.model.document.Head;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Stamp;
import quillstone.model.document.Write;
import quillstone.replication.message.Occupant;
import quillstone.replication.message.Reply.Clearance;
import quillstone.replication.message.Reply.Overtaken;
import quillstone.replication.message.Request;
import quillstone.replication.message.Request.ExistenceClaim;

/**
 * Makes sure that a put or a delete is right about the {@link Occupant} that it replaces. The write
 * is sent only once a majority has cleared it, each by a head with the occupant that it read. If it
 * changes that occupant, it may say so only if a majority also stores it before any other write has
 * overtaken it.
 */
final class Claimant {
  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(2);

  /** A rival that has not died sends its write, or gives up its claim, within this second. */
  private static final int MAX_DOUBTS = 6;

  /** Later than this share of its time, a write that is stored does not begin again. */
  private static final double AGAIN_BY = 0.75;

  /** Whether it may say what it read of the occupant. */
  private enum Credit {
    /** It may, as it changes nothing or has changed it for all to see. */
    EARNED,
    /** It may, unless it is found replaced. */
    UNCONFIRMED,
    /** Another write has made the same change without reading it. */
    TAKEN,
    /** Another may have answered in a way that no answer of this one fits. */
    UNKNOWN
  }

  private record Answer(Clearance clearance, Occupant occupant) {}

  private final Quorums quorums;
  private final Operation operation;
  private final Write write;
  private final Occupant leaves;
  private final long writeId;
  private final List<Answer> answers = new ArrayList<>(REPLICAS);
  private @Nullable ExistenceClaim claim;
  private @Nullable Head follows;
  private boolean overtakes;

  /** Whether the latest claim has been neither used nor released. */
  private boolean open;

  /** The view in which a majority has told it their clocks, so that its next stamp is above. */
  private long heardInView;

  private long pauseNanos = FIRST_PAUSE_NANOS;
  private int doubts;
  private long claimedNanos;
  private boolean renewed;
  private boolean changes;
  private boolean mayComeLast;

  /** How many of its versions have been stored, not counting those that were void. */
  private int versions;

  /** The replicas that have stored its latest version, and named no rival. */
  private final List<NodeId> witnesses = new ArrayList<>();

  /** The replicas that were asked to clear its latest version. No other can know of its rivals. */
  private List<NodeId> asked = List.of();

  private Credit credit = Credit.UNCONFIRMED;

  /** Whether its latest version is known to have met another write, and not only presumed to. */
  private boolean metAnother;

  /** Whether it is being sent once more, though it is decided, to hear what the replicas recall. */
  private boolean inquiring;

  Claimant(Quorums quorums, Operation operation, Write write) {
    this.quorums = quorums;
    this.operation = operation;
    this.write = write;
    this.leaves = Occupant.of(write.action() == Action.PUT, write.routing());
    this.writeId = operation.clientsWriteId(quorums.loop.random().nextLong());
  }

  /** The claim of a round that begins, for a write that needs no ballot. */
  ExistenceClaim nextClaim(int place, long view, long clock) {
    open = true;
    return nextClaim(place, Stamp.of(view, clock, writeId));
  }

  /** The same for one with a ballot, which its {@link Proposer} releases. */
  ExistenceClaim nextClaim(int place, Stamp stamp) {
    answers.clear();
    claimedNanos = quorums.loop.nanos();
    claim = new ExistenceClaim(place, stamp, leaves, write.externalVersion(), follows, overtakes);
    return claim;
  }

  Stamp stamp() {
    return requireNonNull(claim).stamp();
  }

  /** Takes a replica's answer to the claim with that stamp, which may be an earlier one. */
  void heard(Stamp claimed, Clearance clearance, Head head) {
    if (claim != null && claim.stamp().equals(claimed)) {
      answers.add(new Answer(clearance, Occupant.of(claim.greatestWith(head))));
    }
  }

  /** Whether the third replica's answer could spare it a pause. */
  boolean awaitsThird(Head read) {
    return clearedBy(read) == MAJORITY - 1 && got(Clearance.LEASED);
  }

  /** Whether it may be sent as what follows that head. If not, it notes what to claim next. */
  boolean mayFollow(Head read) {
    // It may have been overtaken, and claiming again is cheaper than finding that out once sent.
    boolean lapsed =
        heedsRivals(read)
            && !renewed
            && quorums.loop.nanos() - claimedNanos >= ExistenceClaim.LEASE_NANOS;
    renewed |= lapsed;
    if (!lapsed && clearedBy(read) >= MAJORITY) {
      return true;
    }
    follows = read;
    overtakes |= got(Clearance.STALLED);
    heardInView = stamp().view();
    return false;
  }

  /** Only a write that others must learn of needs a stamp that is above all theirs. */
  private int clearedBy(Head read) {
    Occupant found = Occupant.of(read);
    if (claim == null || !claim.finds(found).equals(found)) {
      return 0;
    }
    boolean anyClock =
        leaves.equals(found)
            && !overtakes
            && (operation.hasProposer() || heardInView == stamp().view());
    int count = 0;
    for (Answer answer : answers) {
      boolean clear =
          answer.clearance == Clearance.CLEAR
              || (anyClock && answer.clearance == Clearance.LOW_CLOCK);
      count += clear && answer.occupant.equals(found) ? 1 : 0;
    }
    return count;
  }

  private boolean got(Clearance clearance) {
    return answers.stream().anyMatch(answer -> answer.clearance == clearance);
  }

  /** Unless it has a rival to wait for, it keeps what it was granted for the next round. */
  void tryAgain() {
    operation.blockedBy(Reason.OVERLOADED);
    if (got(Clearance.LEASED)) {
      release();
      quorums.loop.schedule(
          quorums.loop.random().nextLong(pauseNanos), () -> quorums.readVersions(operation));
      pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    } else {
      quorums.readVersions(operation);
    }
  }

  /** Notes that it is about to be stored as what follows that head. */
  void follow(Head read, Group group) {
    asked = group.members();
    versions++;
    witnesses.clear();
    metAnother = false;
    changes = !leaves.equals(Occupant.of(read));
    mayComeLast = operation.outranksLater(read);
    credit = heedsRivals(read) ? Credit.UNCONFIRMED : Credit.EARNED;
  }

  /**
   * Any other write counts as made just before one that overtakes it. A routed put cannot, since it
   * would have kept out a put of another routing. It claims only during an upgrade from 0.6.
   */
  private boolean heedsRivals(Head read) {
    return operation.outranksLater(read)
        || leaves.routing() != null
        || !leaves.equals(Occupant.of(read));
  }

  void noteSent() {
    open = false;
  }

  void release() {
    if (open) {
      open = false;
      quorums.releases.add(operation.key(), new Request.Claim(0, 0, stamp(), null, false));
    }
  }

  /**
   * Takes what a majority, or all three, said on storing the write. Once two that remember every
   * claim since its own have named no rival, every later write has read it.
   *
   * <p>That holds only if they keep it. Until it is settled, one that loses its disk can recover
   * without it, from the third, and those two can clear a rival. So the word of an ended view
   * stands only if, in the round that settles the write, two unbroken replicas deny that: each by
   * having been a witness, or by naming no rival. One of any two would have had to clear it.
   *
   * @param remembering those that have stored it, and have served since its claim
   * @param unbroken those that have stored it, and whose seats can have lost nothing since. A later
   *     ballot or a move may keep one from showing that it remembers
   */
  void stored(
      Set<NodeId> remembering,
      Set<NodeId> unbroken,
      Map<NodeId, Overtaken> overtaken,
      boolean settled) {
    if (credit == Credit.EARNED) {
      return;
    }
    int present = 0;
    for (NodeId node : remembering) {
      if (!namesRival(overtaken.get(node)) && !witnesses.contains(node)) {
        witnesses.add(node);
      }
      present += witnesses.contains(node) ? 1 : 0;
    }
    int denials = 0;
    for (NodeId node : unbroken) {
      boolean wouldKnow = witnesses.size() >= MAJORITY || asked.contains(node);
      denials +=
          witnesses.contains(node) || (wouldKnow && !namesRival(overtaken.get(node))) ? 1 : 0;
    }
    List<Overtaken> reports = List.copyOf(overtaken.values());
    mayComeLast &= reports.stream().noneMatch(Overtaken::covered);
    metAnother |= reports.stream().anyMatch(Overtaken::showsAnotherWrite);
    if (present >= MAJORITY || (awaitsDenials() && denials >= MAJORITY)) {
      credit = settled ? Credit.EARNED : Credit.UNCONFIRMED;
    } else if (reports.stream().noneMatch(Overtaken::hasRival)) {
      credit = inquiring ? Credit.UNKNOWN : Credit.UNCONFIRMED;
    } else {
      boolean taken = isRivalSent(reports) && reports.stream().noneMatch(Overtaken::displaced);
      credit = taken ? Credit.TAKEN : Credit.UNKNOWN;
    }
  }

  private static boolean namesRival(@Nullable Overtaken report) {
    return report != null && report.hasRival();
  }

  /** Whether two unbroken replicas that deny any rival would give it the credit. */
  boolean awaitsDenials() {
    return credit != Credit.EARNED && (inquiring || witnesses.size() >= MAJORITY);
  }

  /**
   * Whether the replicas must yet be asked, now that it has been found decided. Its rank may have
   * put it on top of a rival that it never read, and which no version shows any more.
   */
  boolean beginsToInquire() {
    boolean begins = !inquiring && mayComeLast && credit == Credit.UNCONFIRMED;
    inquiring |= begins;
    return begins;
  }

  /** Notes that a reader's ballot has found it on top. Any rival is then overtaken in its turn. */
  void regainCredit() {
    credit = Credit.EARNED;
  }

  void noteAnotherWrite() {
    metAnother = true;
  }

  /** Notes that it has been replaced, by writes that may not have read it. */
  void replacedBy(Head later) {
    mayComeLast = false;
    metAnother = true;
    if (changes && credit == Credit.UNCONFIRMED && !later.version().takenDown()) {
      credit = leaves.equals(Occupant.of(later)) ? Credit.TAKEN : Credit.UNKNOWN;
    }
  }

  /** Whether it cannot tell what it replaced. */
  boolean isInDoubt() {
    return credit == Credit.UNKNOWN;
  }

  /**
   * Whether the write, which is stored, may be acknowledged. In doubt it says that it changed
   * nothing, as one may that came before its rivals. That is no answer for one which demands an
   * occupant, which its rank may have left on top of them, or which may have had none.
   */
  boolean hasAnswer() {
    boolean demandsOccupant =
        write.condition() instanceof Condition.Absent
            || write.condition() instanceof Condition.Unchanged;
    return switch (credit) {
      case EARNED, UNCONFIRMED -> true;
      case TAKEN -> !demandsOccupant;
      case UNKNOWN -> !demandsOccupant && leaves.routing() == null && !mayComeLast && metAnother;
    };
  }

  /** Whether its answer is to say that it replaced a document. */
  boolean wasLive(boolean readLive) {
    return (credit == Credit.TAKEN || credit == Credit.UNKNOWN) ? leaves.live() : readLive;
  }

  private static boolean isRivalSent(List<Overtaken> reports) {
    return reports.stream().anyMatch(each -> each.rival() == Overtaken.Rival.SENT);
  }

  /**
   * Goes on with a write that is settled, unless it is to be answered now. One that is void can
   * take effect afresh, after the write that overtook it.
   *
   * @param view that in which the reports were made
   */
  boolean goesOn(StoreRound.Item item, List<Overtaken> reports, long view) {
    if (credit == Credit.EARNED
        || credit == Credit.UNCONFIRMED
        || operation.deadline().hasSpent(AGAIN_BY)) {
      return false;
    }
    if (credit == Credit.UNKNOWN && !metAnother && !mayComeLast && !write.isExclusive()) {
      operation.proposer(quorums).lookAsReader();
      return true;
    }
    boolean mayBeginAfresh = !write.isExclusive() && versions == 1 && !inquiring;
    if (mayBeginAfresh && isVoid(item, reports, view)) {
      versions = 0;
      doubts = 0;
      operation.proposer(quorums).beginAfresh();
      return true;
    }
    // A rival that is in a replica's log has not covered it until it is in the index too.
    boolean mayYetBeVoid =
        credit == Credit.UNKNOWN || !reports.stream().allMatch(Overtaken::covered);
    boolean mayLearnMore = !isRivalSent(reports) || (mayBeginAfresh && mayYetBeVoid);
    if (!mayLearnMore || doubts == MAX_DOUBTS) {
      return false;
    }
    quorums.loop.schedule(LONGEST_PAUSE_NANOS << doubts++, () -> quorums.store(item));
    return true;
  }

  /**
   * Whether no answer rests on the write, or ever will. Every answer needs a majority, so the word
   * of one is enough. Only those of two views need not meet.
   */
  private static boolean isVoid(StoreRound.Item item, List<Overtaken> reports, long view) {
    return reports.stream().filter(Overtaken::unseen).count()
        >= (item.change().version().stamp().view() == view ? MAJORITY : REPLICAS);
  }
}
