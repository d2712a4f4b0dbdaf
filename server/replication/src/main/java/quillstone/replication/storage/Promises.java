package quillstone.replication.storage;

import static java.util.Objects.requireNonNull;
import static quillstone.replication.message.Request.Claim.LEASE_NANOS;
import static quillstone.replication.storage.ShardPromises.higher;
import static quillstone.replication.storage.ShardPromises.slotOf;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.Loop;
import quillstone.replication.message.Reply.OpenPromise;
import quillstone.replication.message.Reply.Standing;
import quillstone.replication.message.Request.Claim;
import quillstone.replication.message.Request.Renewal;
import quillstone.replication.message.Scope;
import quillstone.replication.storage.Contest.Subject;
import quillstone.replication.storage.Tenure.Predecessor;

/**
 * The ballots that this replica has promised, as an acceptor of CASPaxos. A <em>contest</em> is one
 * id's versions of one {@linkplain Version#rank rank}. The replica stores whatever it is sent, but
 * it <em>confirms</em> a version, a plain one too, only if it promised no higher ballot before it
 * had it.
 *
 * <p>Nothing here is durable. So the replica confirms no ballot from before its {@link Tenure},
 * unless its predecessor does too. A restart or the loss of a shard begins a higher view. A promise
 * that is dropped for room leaves a floor behind, which is only stricter.
 *
 * <p>A promise is also a short <em>lease</em>, during which no other is given. Safety does not rest
 * on that. It makes rivals lose before they have sent anything, while a refusal is still certain.
 */
public final class Promises {

  /** While there is room a contest is kept for so long, for a writer that must ask again. */
  private static final long KEEP_NANOS = 8 * LEASE_NANOS;

  /** Contests and promises, at about 150 bytes each. If all are leased, no claim is granted. */
  private static final int MAX_ENTRIES = 32_768;

  private static final int MAX_PROMISES_PER_CONTEST = 256;

  /** The claims of one request, as they were judged before their keys' heads were read. */
  public static final class Grants {
    private final List<Claim> claims;
    private final List<@Nullable Promise> made;

    private Grants(List<Claim> claims, List<@Nullable Promise> made) {
      this.claims = claims;
      this.made = made;
    }

    public boolean isPromised(int claim) {
      return made.get(claim) != null;
    }

    /** Takes the keys' heads, and says which claims are granted. */
    public List<Boolean> tell(List<Head> heads) {
      var granted = new ArrayList<Boolean>(claims.size());
      for (Claim claim : claims) {
        Promise promise = made.get(granted.size());
        granted.add(promise != null && tell(promise, claim, heads.get(claim.place()).version()));
      }
      return granted;
    }

    private static boolean tell(Promise promise, Claim claim, Version read) {
      if (promise.told == null && claim.renewal() != null && claim.renewal().passesOver(read)) {
        // Nothing here spoke against that version, so a reader may have been shown it.
        promise.reads--;
        return false;
      }
      // One of a lower number is below the whole contest, and is not worth keeping.
      promise.tell(read.rank() < claim.external() ? Version.NONE : read);
      return true;
    }
  }

  private final Loop loop;
  private final int idleContests;
  private final SequencedMap<Subject, Contest> contests = new LinkedHashMap<>();
  private final Map<Integer, ShardPromises> memories = new HashMap<>();
  private int promiseCount;
  private long moment;

  /** Keeps so many contests beyond their time. */
  public Promises(Loop loop, int idleContests) {
    this.loop = loop;
    this.idleContests = idleContests;
  }

  /** Counts promises and stores, to tell which came first. */
  public long moment() {
    return moment;
  }

  /** Takes up the groups as they now are. */
  public void noteSeats(NodeId self, List<Group> groups, ShardSet serving) {
    for (Group group : groups) {
      if (isBroken(group)) {
        noteBreak(group.shards(), group.view());
      }
      Seat seat = group.seatOf(self);
      if (seat != null && seat.blank()) {
        Group.Handover handover = group.leaving();
        Predecessor predecessor =
            handover != null && handover.successor().equals(self)
                ? new Predecessor(handover.former(), group.view())
                : null;
        boolean neverServed = seat.status() == Seat.Status.NEW;
        group.shards().forEach(shard -> memoryOf(shard).tenure.await(predecessor, neverServed));
      }
      group
          .shards()
          .intersect(serving)
          .forEach(shard -> memoryOf(shard).tenure.serve(group.view()));
    }
  }

  private static boolean isBroken(Group group) {
    NodeId newcomer = group.leaving() == null ? null : group.leaving().successor();
    return group.seats().stream()
        .anyMatch(seat -> !seat.serving() && !seat.node().equals(newcomer));
  }

  /** Notes that the shards may have had a {@linkplain Tenure break} as late as that view. */
  public void noteBreak(ShardSet shards, long view) {
    shards.forEach(shard -> memoryOf(shard).tenure.noteBreak(view));
  }

  public long lastBreak(Scope scope) {
    long last = 0;
    for (int shard : scope.shards()) {
      last = Math.max(last, memoryOf(shard).tenure.lastBreak(scope.view()));
    }
    return last;
  }

  /** The changes' stamps from before that view, since which their seats have been unbroken. */
  public List<Stamp> unbrokenSince(List<Change> changes, long view) {
    var stamps = new ArrayList<Stamp>();
    for (Change change : changes) {
      Stamp stamp = change.version().stamp();
      if (stamp.view() < view
          && memoryOf(change.key().shard()).tenure.isUnbrokenSince(stamp.view())) {
        stamps.add(stamp);
      }
    }
    return stamps;
  }

  /**
   * Judges claims of the given, current view.
   *
   * @param isLate whether a new claim is above every stamp that its id may have been given here
   */
  public Grants grant(List<Key> keys, List<Claim> claims, long view, Predicate<Claim> isLate) {
    long nowNanos = loop.nanos();
    var made = new ArrayList<@Nullable Promise>(claims.size());
    for (Claim claim : claims) {
      made.add(grant(keys.get(claim.place()), claim, view, isLate.test(claim), nowNanos));
    }
    return new Grants(claims, made);
  }

  private @Nullable Promise grant(Key key, Claim claim, long view, boolean late, long nowNanos) {
    if (!makeRoom(nowNanos)) {
      return null;
    }
    Contest contest = use(key, claim.external(), nowNanos);
    contest.memory.tenure.serve(view);
    contest.memory.routed |= claim.routed();
    Stamp ballot = claim.ballot();
    Renewal renewal = claim.renewal();
    Promise promise = contest.find(ballot);
    if (promise == null || renewal != null) {
      boolean granted =
          renewal == null
              ? late && contest.isOpenTo(claim, nowNanos)
              : confirms(contest, renewal.sent());
      if (claim.urgent()) {
        contest.noteUrgentClaim(granted, nowNanos);
      }
      if (!granted) {
        return null;
      }
      promise = promise(contest, ballot);
      promise.releasable = renewal == null;
      promise.leasedNanos = nowNanos;
    } else if (!promise.ballot.equals(ballot)) {
      return null;
    }
    promise.reads++;
    return promise;
  }

  /** The former member without whose word this renewal cannot be granted, if any. */
  public @Nullable Predecessor whoKnowsOf(Key key, Claim renewal) {
    Contest contest = peek(key, renewal.external());
    return contest.reachesBackTo(renewal.ballot()) ? null : contest.memory.tenure.predecessor();
  }

  /** Whether its memory is of a seat that it had before that view. */
  public boolean satBefore(Key key, long view) {
    return memoryOf(key.shard()).tenure.beganBy(view - 1);
  }

  /** Whether it would have granted the renewal when it last had the seat. */
  public boolean recallsNoRival(Key key, Claim renewal) {
    Version sent = requireNonNull(renewal.renewal()).sent();
    Contest contest = peek(key, renewal.external());
    return contest.recallsNoRivalOf(sent) && hasNoRoutedRival(contest, sent);
  }

  /** Notes that the predecessor {@link #recallsNoRival}. */
  public void inherit(Key key, Claim renewal, Predecessor predecessor) {
    long nowNanos = loop.nanos();
    if (makeRoom(nowNanos)) {
      Promise promise = promise(use(key, renewal.external(), nowNanos), renewal.ballot());
      promise.unrivalledBefore = predecessor.leftBy();
      promise.leasedNanos = nowNanos;
    }
  }

  /** The promises from before the scope's view whose changes may be anywhere but here. */
  public List<OpenPromise> openBefore(Scope scope) {
    var open = new ArrayList<OpenPromise>();
    for (int shard : scope.shards()) {
      memoryOf(shard)
          .unfulfilled
          .forEach((slot, ballot) -> open.add(new OpenPromise(shard, slot, ballot)));
    }
    for (Contest contest : contests.values()) {
      Key key = contest.subject.key();
      for (Promise promise : contest.promises) {
        if (scope.shards().contains(key.shard()) && contest.isUnfulfilled(promise)) {
          open.add(new OpenPromise(key.shard(), slotOf(key), promise.ballot));
        }
      }
    }
    open.removeIf(promise -> promise.ballot().view() >= scope.view());
    return open;
  }

  ShardSet withOpenPromises(ShardSet shards) {
    var found = new ArrayList<Integer>();
    for (int shard : shards) {
      ShardPromises memory = memoryOf(shard);
      if (!memory.open.isEmpty() || !memory.unfulfilled.isEmpty()) {
        found.add(shard);
      }
    }
    return ShardSet.of(found, Integer::intValue);
  }

  /** Takes over those of a peer's promises that this seat may have made too, and forgotten. */
  public void adopt(List<OpenPromise> open) {
    for (OpenPromise promise : open) {
      ShardPromises memory = memoryOf(promise.shard());
      if (!memory.tenure.beganBy(promise.ballot().view())) {
        memory.noteUnfulfilled(promise.slot(), promise.ballot());
      }
    }
  }

  /** Notes that the shards have adopted both peers' promises, and then taken all their changes. */
  public void noteBriefed(ShardSet shards) {
    moment++;
    shards.forEach(shard -> memoryOf(shard).tenure.brief(moment));
  }

  /** Whether a write that this seat once cleared could be stranded on a peer, unknown to it. */
  public boolean mayHaveForgotten(Key key, long askedAt) {
    return !memoryOf(key.shard()).tenure.knewAllBy(askedAt);
  }

  public boolean areBriefed(ShardSet shards) {
    for (int shard : shards) {
      if (!memoryOf(shard).tenure.wasBriefedBy(moment)) {
        return false;
      }
    }
    return true;
  }

  public void release(Key key, Claim claim) {
    Contest contest = contests.get(new Subject(key, claim.external()));
    Promise made = contest == null ? null : contest.find(claim.ballot());
    if (contest != null && made != null && made.releasable && made.ballot.equals(claim.ballot())) {
      contest.promises.remove(made);
      contest.memory.open.remove(made);
      promiseCount--;
    }
  }

  /**
   * Notes that a coordinator's changes are entering the log.
   *
   * @return to be called once they are searchable, and gives the stamps that are not confirmed
   */
  public Supplier<List<Stamp>> accept(List<Change> changes, long view) {
    record Accepted(Contest contest, Version version, Promise promise) {}
    long nowNanos = loop.nanos();
    var _ = makeRoom(nowNanos); // The intake bounds these.
    var accepted = new ArrayList<Accepted>();
    for (Change change : changes) {
      if (change.version().hasBallot()) {
        Contest contest = use(change.key(), change.version().rank(), nowNanos);
        contest.memory.tenure.serve(view);
        Promise promise = promise(contest, change.version().stamp());
        promise.releasable = false;
        promise.beingStored = true;
        accepted.add(new Accepted(contest, change.version(), promise));
      }
    }
    return () -> {
      var unconfirmed = new ArrayList<Stamp>();
      for (Accepted each : accepted) {
        each.promise.storedAt = Math.min(each.promise.storedAt, ++moment);
        each.contest.memory.open.remove(each.promise);
        if (!confirms(each.contest, each.version)) {
          unconfirmed.add(each.version.stamp());
        }
      }
      for (Change change : changes) {
        Version version = change.version();
        if (!version.hasBallot()
            && version.mayHaveRivals()
            && !confirms(peek(change.key(), version.rank()), version)) {
          unconfirmed.add(version.stamp());
        }
      }
      return unconfirmed;
    };
  }

  /**
   * Judges a head that the index has just given.
   *
   * @param askedAt the {@link #moment} at which the index was asked
   * @param claimed the reader's own ballot, which is no rival of a version that it is told of
   */
  public Standing standingOf(Head head, long askedAt, @Nullable Stamp claimed) {
    Key key = head.key();
    Version version = head.version();
    if (!version.mayHaveRivals()) {
      return Standing.CONFIRMED;
    }
    Contest contest = peek(key, version.rank());
    ShardPromises memory = contest.memory;
    if (contest.challenges(version, claimed)
        || (Promise.mayOutrank(contest.floor, version)
            && memory.mayHaveDroppedRival(key, version, askedAt))) {
      return Standing.CHALLENGED;
    }
    if (!memory.tenure.hasEnded() && memory.tenure.beganBy(version.stamp().view())) {
      return Standing.CONFIRMED;
    }
    if (memory.hasUnfulfilledAbove(key, version)) {
      return Standing.CHALLENGED;
    }
    return memory.tenure.wasBriefedBy(askedAt) ? Standing.CONFIRMED : Standing.UNCHALLENGED;
  }

  private boolean confirms(Contest contest, Version version) {
    return contest.confirms(version) && hasNoRoutedRival(contest, version);
  }

  /** A write from before its collection was routed has rivals in that contest too. */
  private boolean hasNoRoutedRival(Contest own, Version version) {
    return !own.memory.routed
        || version.rank() == 0
        || peek(own.subject.key(), 0).knowsNoRivalOf(version, own.storedAt(version));
  }

  /** The copies may have lost versions, or others may have had their seats. */
  void interrupt(ShardSet shards) {
    for (int shard : shards) {
      ShardPromises memory = memories.get(shard);
      if (memory != null) {
        memory.tenure.end();
      }
    }
  }

  /** One that is not kept is made anew. */
  private Contest peek(Key key, long external) {
    var subject = new Subject(key, external);
    Contest known = contests.get(subject);
    return known == null ? new Contest(subject, memoryOf(key.shard())) : known;
  }

  private Contest use(Key key, long external, long nowNanos) {
    Contest contest = peek(key, external);
    contest.usedNanos = nowNanos;
    contests.putLast(contest.subject, contest);
    return contest;
  }

  private Promise promise(Contest contest, Stamp ballot) {
    Promise known = contest.find(ballot);
    if (known != null) {
      return known;
    }
    if (contest.promises.size() == MAX_PROMISES_PER_CONTEST) {
      Promise lowest = Collections.min(contest.promises, Comparator.comparing(p -> p.ballot));
      contest.promises.remove(lowest);
      contest.floor = higher(contest.floor, lowest.ballot);
      drop(contest, lowest);
    }
    contest.promises.add(new Promise(ballot, ++moment));
    contest.memory.open.add(contest.promises.getLast());
    promiseCount++;
    return contest.promises.getLast();
  }

  private boolean makeRoom(long nowNanos) {
    while (contests.size() > idleContests || !hasRoom()) {
      Contest contest = contests.firstEntry().getValue();
      boolean inUse = hasRoom() && nowNanos - contest.usedNanos < KEEP_NANOS;
      if (inUse || contest.has(promise -> promise.isLeased(nowNanos))) {
        break;
      }
      contests.remove(contest.subject);
      contest.dropped = true;
      contest.promises.forEach(promise -> drop(contest, promise));
    }
    return hasRoom();
  }

  private boolean hasRoom() {
    return contests.size() + promiseCount < MAX_ENTRIES;
  }

  private void drop(Contest contest, Promise promise) {
    promiseCount--;
    ShardPromises memory = contest.memory;
    memory.open.remove(promise);
    memory.floor = higher(memory.floor, promise.ballot);
    if (contest.isUnfulfilled(promise)) {
      memory.noteUnfulfilled(slotOf(contest.subject.key()), promise.ballot);
    } else if (promise.storedAt != Promise.NEVER) {
      memory.lastDroppedStoredAt = Math.max(memory.lastDroppedStoredAt, promise.storedAt);
    }
  }

  private ShardPromises memoryOf(int shard) {
    return memories.computeIfAbsent(shard, _ -> new ShardPromises());
  }
}
