package quillstone.replication.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Outcome.Refused;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.document.WriteIds;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
import quillstone.model.schema.FieldRules;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceFilter;
import quillstone.replication.message.Request.Intent;

/** A read or a write of one id, and the rules that decide its outcome. */
final class Operation {
  /** About what an operation takes in memory, apart from its body. */
  static final int OVERHEAD_BYTES = 400;

  private static final double LATE_START = 0.75;

  /** A healthy majority may take this long, so a shorter wait shows nothing about it. */
  private static final long LEAST_SILENCE_NANOS = MILLISECONDS.toNanos(100);

  /** An item of the client's call, and the one before it that it overwrites. */
  private record Item(int index, @Nullable Write write, @Nullable Item earlier) {}

  private final DocumentCall documentCall;
  private final Key key;
  private Item last;
  private @Nullable Operation next;

  /** Set once this operation, or an earlier one of its id, has failed for the moment. */
  private @Nullable Refused refusalOfLater;

  private BulkWindows.@Nullable Window window;
  private ReadRepair.@Nullable AwaitedBody awaitedBody;
  private @Nullable Proposer proposer;
  private Proposer.@Nullable Stamped stamped;
  private @Nullable Claimant claimant;

  /** Gives the answer that a settled write has, should it fail to find a better one. */
  private @Nullable Runnable lastResort;

  private Reason obstacle = Reason.OVERLOADED;
  private long silentSinceNanos;

  /** The round whose majority it awaits, or null if that is the controllers'. */
  private @Nullable VersionRound awaitedRound;

  private int versionRounds;
  private int versionRoundsWhenAwaited;
  private long copiedInView;

  /** Its epoch if writes with a version have an earlier one, as after an override, and else 0. */
  private long leadingEpoch;

  /**
   * The first delete of a run of puts and deletes with no routing. Only a put before it can be
   * refused for a document's routing.
   */
  private @Nullable Item firstDelete;

  private boolean routed;
  private boolean hasPut;
  private boolean exposed;
  private boolean done;

  Operation(DocumentCall documentCall, Key key, int index, @Nullable Write write) {
    this.documentCall = documentCall;
    this.key = key;
    this.last = new Item(index, write, null);
    this.routed = documentCall.collection().routed();
  }

  /**
   * Takes the next write of the same id, if it simply overwrites this one. Only the last of such a
   * run is stored, so a bulk that repeats an id does not pay a round of messages each time. Deletes
   * that come first are not tied to a put, which a full disk would refuse.
   */
  boolean absorb(int index, Write write) {
    hasPut |= isPut(last);
    boolean both =
        requireNonNull(last.write).isPlain()
            && write.isPlain()
            && Objects.equals(write.routing(), last.write.routing())
            && (hasPut || write.action() != Action.PUT);
    if (both) {
      last = new Item(index, write, last);
      if (firstDelete == null && hasPut && !isPut(last) && write.routing() == null) {
        firstDelete = last;
      }
    }
    return both;
  }

  void setNext(Operation operation) {
    next = operation;
  }

  Key key() {
    return key;
  }

  DocumentCall documentCall() {
    return documentCall;
  }

  Deadline deadline() {
    return documentCall.deadline();
  }

  boolean isDone() {
    return done;
  }

  /**
   * Busy or full replicas turn puts away at the version round, while a refusal is still certain.
   * One that has been sent is past that, and so asks as a removal does.
   */
  Intent intent() {
    if (last.write == null) {
      return Intent.READ;
    }
    return last.write.action() == Action.PUT && !exposed ? Intent.PUT : Intent.REMOVE;
  }

  int bodyBytes() {
    return last.write == null ? 0 : last.write.body().length;
  }

  int heldBytes() {
    return OVERHEAD_BYTES + bodyBytes();
  }

  void enter(BulkWindows.Window window) {
    this.window = window;
  }

  /** Whether it is part of a large call. */
  boolean isBulk() {
    return window != null;
  }

  /** A majority has finished it, or says that it is working on it. */
  void progressed() {
    deadline().extend();
    if (window != null) {
      window.progressed();
    }
  }

  /** If its turn has not come, it takes the reason from the operations ahead of it. */
  void noteWhyItWaits() {
    if (!done && window != null && versionRounds == 0) {
      obstacle = window.obstacle();
      silentSinceNanos = deadline().nowNanos() - LEAST_SILENCE_NANOS;
    }
  }

  Reason obstacle() {
    boolean unproven =
        obstacle == Reason.NO_MAJORITY
            && (deadline().nowNanos() - silentSinceNanos < LEAST_SILENCE_NANOS
                || (awaitedRound != null && awaitedRound.isOnlySlow()));
    return unproven ? Reason.OVERLOADED : obstacle;
  }

  ReadRepair.AwaitedBody awaitedBody() {
    if (awaitedBody == null) {
      awaitedBody = new ReadRepair.AwaitedBody();
    }
    return awaitedBody;
  }

  /**
   * Whether it is a write that needs a ballot, or any other operation that may have met a rival.
   */
  boolean hasProposer() {
    return proposer != null
        || (last.write != null && (last.write.isExclusive() || isByBallot() || opensReceipt()));
  }

  /** Whether it is a takedown whose receipt is to stand unless an earlier one does. */
  boolean opensReceipt() {
    Write write = last.write;
    return write != null && write.action() == Action.TAKEDOWN && write.externalVersion() == 0;
  }

  /** Whether what it stores is {@linkplain Version#isByBallot by ballot}. */
  boolean isByBallot() {
    Write write = last.write;
    return routed && (write == null || (write.action() != Action.TAKEDOWN && !write.restored()));
  }

  /**
   * Notes that its collection has become routed. What it has sent may still be confirmed, and any
   * further version is by ballot.
   */
  void goByBallot() {
    stamped = exposed ? stamped : null;
    routed = true;
  }

  /** Gives up its claim on existence. One that was only after a better answer ends here. */
  void endClaiming() {
    if (lastResort != null) {
      lastResort.run();
    } else if (claimant != null) {
      claimant.release();
      claimant = null;
    }
  }

  /** Has a claimant that had ended judge its answer after all. */
  void resumeClaiming(Claimant ended) {
    claimant = ended;
  }

  boolean needsProposerFor(Reading reading) {
    return hasProposer() || (last.write == null && !reading.isUnrivalled());
  }

  Proposer proposer(Quorums quorums) {
    if (proposer == null) {
      proposer = new Proposer(quorums, this, last.write, stamped);
    }
    return proposer;
  }

  /**
   * Has it claim existence from now on, unless it is a read, a takedown, a check, restored or by
   * ballot.
   */
  void beginClaiming(Quorums quorums, Group group) {
    Write write = last.write;
    leadingEpoch = write != null && epochIn(group) > group.versionedEpoch() ? epochIn(group) : 0;
    if (claimant == null
        && !routed
        && write != null
        && write.action() != Action.TAKEDOWN
        && !write.restored()
        && !write.isChecking()) {
      claimant = new Claimant(quorums, this, write);
    }
  }

  /** Whether, as what follows that head, it may rank above a write that begins later. */
  boolean outranksLater(Head read) {
    return requireNonNull(last.write).externalVersion() != 0
        || leadingEpoch > read.version().epoch();
  }

  @Nullable Claimant claimant() {
    return claimant;
  }

  /** Notes that the write is about to be stored, as what follows that head. */
  void noteFollows(Head read, Group group) {
    lastResort = null;
    if (claimant != null) {
      claimant.follow(read, group);
    }
  }

  void setLastResort(@Nullable Runnable answer) {
    lastResort = answer;
  }

  /** Notes the change that a write without a ballot has become, and what that replaces. */
  void noteStamped(Change change, Head read) {
    stamped = new Proposer.Stamped(change, read);
  }

  void noteSent(Change change) {
    if (proposer != null && change.version().hasBallot()) {
      proposer.noteSent(change);
    }
  }

  /**
   * Accounts for a body that was read, and refuses the operation if there is no room for it. A
   * write that has been sent cannot be refused, and only passes the body on.
   */
  boolean mayKeep(Change read) {
    if (!done && !exposed && !documentCall.holdBody(read.body().length)) {
      finish(new Refused(Reason.OVERLOADED, "too many large documents are being read at once"));
    }
    return !done;
  }

  void beginVersionRound(VersionRound round) {
    versionRounds++;
    // One that begins this late, behind others of its id, may simply run out of time.
    if (versionRounds > 1 || !deadline().hasSpent(LATE_START)) {
      awaitMajority(round);
    }
  }

  /** It now waits for a majority of this round's replicas, or with none of the controllers. */
  void awaitMajority(@Nullable VersionRound round) {
    awaitedRound = round;
    if (obstacle != Reason.NO_MAJORITY) {
      obstacle = Reason.NO_MAJORITY;
      silentSinceNanos = deadline().nowNanos();
    }
  }

  int versionRounds() {
    return versionRounds;
  }

  /** Notes that the client was still waiting after this write's stamp was fixed. */
  void noteAwaited() {
    versionRoundsWhenAwaited = versionRounds;
  }

  /** A new version round gives a new stamp, of which the client's earlier presence says nothing. */
  boolean wasAwaitedSinceItsStamp() {
    return versionRoundsWhenAwaited == versionRounds;
  }

  /** Names the reason to give if time runs out now. */
  void blockedBy(Reason reason) {
    obstacle = reason;
    awaitedRound = null;
  }

  /**
   * Whether the outcome rests on the version that was read. That version may have reached only one
   * replica, and could yet be lost, so it must be settled first.
   */
  boolean restsOn(Head head, Group group) {
    Version read = head.version();
    Write write = last.write;
    if (write == null || refusal(head) != null || repeats(read)) {
      return true;
    }
    // A plain write takes on the external version that it read, and any other may take on its
    // epoch. Were that version then to vanish, this write, though given up on, could override a
    // later one that never saw it.
    return write.isUnversioned()
        ? read.external() != 0 && !routed
        : write.action() != Action.TAKEDOWN && read.epoch() > epochIn(group);
  }

  /**
   * Whether this is a takedown that adds nothing to the one that was read, whose receipt stands.
   */
  boolean repeats(Version read) {
    Write write = last.write;
    return write != null
        && write.action() == Action.TAKEDOWN
        && read.takenDown()
        && read.external() >= write.externalVersion();
  }

  /** Why this write cannot follow the version that was read, or null if it can. */
  @Nullable Refused refusal(Head head) {
    Version read = head.version();
    Write write = requireNonNull(last.write);
    if (write.action() == Action.TAKEDOWN) {
      return write.condition() == null || read.takenDown() ? null : write.conflictWith(head);
    }
    if (read.takenDown()) {
      return Refused.takenDown(key.id());
    }
    // Only external versions can show that a backup's copy is the later one.
    if (write.restored()
        && !read.equals(Version.NONE)
        && (read.rank() == 0 || write.externalVersion() == 0)) {
      return new Refused(Reason.VERSION_CONFLICT, "[" + key.id() + "] has been written already");
    }
    return (firstDelete == null ? write : requireNonNull(firstDelete.write)).conflictWith(head);
  }

  long clientsWriteId(long random) {
    Write write = last.write;
    boolean marked = write != null && (write.isUnversioned() || write.carriesReceipt());
    return WriteIds.ofClient(documentCall.collection().revision(), marked, random);
  }

  /** This write as a change that follows the version that was read. */
  Change change(Version read, Stamp stamp, Group group) {
    Write write = requireNonNull(last.write);
    boolean takedown = write.action() == Action.TAKEDOWN;
    var version =
        new Version(
            takedown,
            takedown ? 0 : Math.max(read.epoch(), epochIn(group)),
            write.isUnversioned() ? read.external() : write.externalVersion(),
            // A client's write may be under way that the round did not see, with an earlier stamp.
            write.restored() ? stamp.beforeAllViews() : stamp,
            /* origin= */ null,
            write.fields(),
            takedown ? null : write.routing(),
            /* born= */ null,
            write.isUnrouted());
    return new Change(key, version, write.body());
  }

  /**
   * The least epoch in which this write may be acknowledged. A takedown needs none to stay, and a
   * backup's copy without a number is to yield to everything.
   */
  long epochIn(Group group) {
    Write write = requireNonNull(last.write);
    if (write.isUnversioned()) {
      return group.epoch();
    }
    boolean numbered = write.action() != Action.TAKEDOWN && write.externalVersion() != 0;
    return numbered ? group.versionedEpoch() : 0;
  }

  void giveUpForNewEpoch() {
    String why = "shard " + key.shard() + " began a new epoch during the write: send it again";
    finish(exposed ? new Outcome.Unknown(why) : new Refused(Reason.NO_MAJORITY, why));
  }

  /** Notes that this write has been sent to a replica. From now on it cannot be refused. */
  void expose() {
    exposed = true;
    if (claimant != null) {
      claimant.noteSent();
    }
  }

  boolean isExposed() {
    return exposed;
  }

  /** Acknowledges the write, as what has followed that head. */
  void acknowledge(Change settled, Head base) {
    acknowledge(settled, base, base.live(), /* replaced= */ false, /* inDoubt= */ false);
  }

  private void acknowledge(
      Change settled, Head base, boolean readLive, boolean replaced, boolean inDoubt) {
    boolean wasLive = claimant == null ? readLive : claimant.wasLive(readLive);
    lastResort = null;
    if (claimant != null && !claimant.hasAnswer()) {
      giveUpAsHeldUp();
    } else if (!done) {
      Version version = settled.version();
      byte[] receipt = version.takenDown() ? settled.body() : new byte[0];
      boolean doubted = claimant == null ? inDoubt : claimant.isInDoubt();
      for (Item item = last; item != null; item = item.earlier) {
        boolean liveBefore =
            doubted ? isPut(item) : item.earlier == null ? wasLive : isPut(item.earlier);
        Refused refusal =
            firstDelete != null && item.index < firstDelete.index
                ? requireNonNull(item.write).conflictWith(base)
                : null;
        documentCall.record(
            item.index,
            refusal != null
                ? refusal
                : new Outcome.Written(
                    new Head(key, version, isPut(item)),
                    liveBefore,
                    receipt,
                    replaced || item.index != last.index,
                    /* offsite= */ null,
                    doubted));
      }
      progressed();
      end();
    }
  }

  void giveUpAsHeldUp() {
    finish(new Outcome.Unknown("the write was held up, and others have followed or replaced it"));
  }

  /**
   * Acknowledges a plain write that counts as made just before the one that now stands.
   *
   * @param created whether it is known to have created that document. One by ballot claims no other
   *     change, since a rival may have made the same
   */
  void acknowledgeAsReplaced(Change own, Head later, Head base, boolean created) {
    if (claimant != null) {
      claimant.replacedBy(later);
    }
    boolean wasLive = routed ? isPut(last) && !created : base.live();
    acknowledge(
        own,
        base,
        wasLive,
        /* replaced= */ true,
        /* inDoubt= */ !created && wasLive != base.live());
  }

  void finish(Outcome outcome) {
    if (lastResort != null) {
      lastResort.run();
    } else if (exposed && proposer != null && outcome instanceof Refused refused) {
      // Only such a write goes back to the earlier steps after it was sent.
      finish(new Outcome.Unknown(refused.detail()));
    } else if (!done) {
      recordForEachItem(
          outcome instanceof Outcome.Unknown unknown && stamped != null
              ? new Outcome.Unknown(unknown.detail(), stamped.read().live())
              : outcome);
      if (refusalOfLater == null) {
        refusalOfLater = outcome.refusalOfLaterWrites();
      }
      end();
    }
  }

  private void recordForEachItem(Outcome outcome) {
    for (Item item = last; item != null; item = item.earlier) {
      documentCall.record(item.index, outcome);
    }
  }

  /**
   * Ends it if its collection is gone, or has changed before anything was sent. The catalog must be
   * as late as the view in which it would go on.
   */
  void endIfOutdated(CollectionCatalog catalog) {
    if (!exposed && !catalog.isCurrent(documentCall.collection())) {
      finish(new Refused(Reason.INDEX_CHANGED, "the index has just changed: send it again"));
    } else if (exposed && catalog.ownerOf(key.shard()) == null) {
      finish(new Outcome.Unknown("the index was deleted meanwhile"));
    } else if (exposed && storesNewlyMappedValue(catalog)) {
      finish(new Outcome.Unknown("the mapping of one of its fields has changed meanwhile"));
    } else if (exposed && isOvertakenCopy(catalog)) {
      finish(new Outcome.Unknown("an alias change has overtaken the copy"));
    } else if (exposed && isBehindRollover(catalog)) {
      finish(new Outcome.Unknown("an alias of the index has rolled over meanwhile"));
    } else if (exposed) {
      for (Copy edge : catalog.copies().from(documentCall.collection().id())) {
        copiedInView = Math.max(copiedInView, edge.revision());
      }
      if (requireNonNull(catalog.ownerOf(key.shard())).routed()) {
        goByBallot();
      }
    }
  }

  /** If it were sent again, it could arrive after a delete through the alias has looked for it. */
  private boolean isBehindRollover(CollectionCatalog catalog) {
    CollectionEntry begun = documentCall.collection();
    return last.write != null
        && isPut(last)
        && !catalog.isCurrent(begun)
        && requireNonNull(catalog.ownerOf(key.shard())).hasRolledOverSince(begun.revision());
  }

  /** If it were sent again, it could arrive after a catch-up has heard all the replicas. */
  private boolean isOvertakenCopy(CollectionCatalog catalog) {
    if (last.write == null || !(last.write.condition() instanceof Condition.Copies copies)) {
      return false;
    }
    CollectionEntry target = documentCall.collection();
    Copy edge = catalog.copies().edge(copies.source(), target.id());
    return !catalog.isCurrent(target) && (edge == null || edge.stopped() > target.revision());
  }

  /**
   * If it were sent again, it could arrive after the documents were checked for a field alias's
   * name, or indexed again for a late field.
   */
  private boolean storesNewlyMappedValue(CollectionCatalog catalog) {
    CollectionEntry checked = documentCall.collection();
    Write write = last.write;
    if (write == null || write.action() != Action.PUT || catalog.isCurrent(checked)) {
      return false;
    }
    Mapping before = checked.spec().mapping();
    Mapping now = requireNonNull(catalog.ownerOf(key.shard())).spec().mapping();
    FieldRules rules = now.rules();
    return LateFields.concern(write.body(), before, now)
        || Stream.concat(rules.watched().keySet().stream(), rules.aliases().keySet().stream())
            .filter(name -> !before.rules().aliases().containsKey(name))
            .anyMatch(name -> SourceFilter.hasValueAt(name, write.body()));
  }

  /**
   * Whether a copier may have passed its id since it was given this version. No catch-up would find
   * that stamp, so it must not be sent again.
   */
  boolean isBehindCopy(Version own) {
    return own.stamp().view() < copiedInView;
  }

  void giveUp() {
    if (done) {
      return;
    }
    if (exposed) {
      finish(new Outcome.Unknown("shard " + key.shard() + " did not confirm the write in time"));
      return;
    }
    obstacle = obstacle();
    String why =
        switch (obstacle) {
          case NO_MAJORITY -> " has no majority of replicas in reach";
          case DISK_FULL ->
              " is on disks that are nearly full, or nodes short of memory; deletes still work";
          case OVERLOADED, TAKEN_DOWN, VERSION_CONFLICT, RESTORING, INDEX_CHANGED ->
              last.write == null
                  ? " was not read in time"
                  : " has too many writes waiting, or the timeout is too short";
        };
    finish(new Refused(obstacle, "shard " + key.shard() + why));
  }

  private void end() {
    done = true;
    if (proposer != null) {
      proposer.release();
    }
    if (claimant != null) {
      claimant.release();
    }
    if (window != null) {
      window.ended(this);
    }
    int ended = 1;
    Operation later = next;
    // A loop, since a bulk may repeat one id 100,000 times.
    for (; refusalOfLater != null && later != null && !later.isTakedown(); later = later.next) {
      later.recordForEachItem(refusalOfLater);
      later.done = true;
      ended++;
    }
    if (later != null) {
      later.refusalOfLater = refusalOfLater;
    }
    documentCall.finished(ended, later);
  }

  private boolean isTakedown() {
    return requireNonNull(last.write).action() == Action.TAKEDOWN;
  }

  private static boolean isPut(Item item) {
    return requireNonNull(item.write).action() == Action.PUT;
  }
}
