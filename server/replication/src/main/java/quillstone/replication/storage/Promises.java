package quillstone.replication.storage;

import static java.util.Objects.requireNonNull;
import static quillstone.replication.message.Request.Claim.LEASE_NANOS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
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
import quillstone.replication.message.Reply.Standing;
import quillstone.replication.message.Request.Claim;
import quillstone.replication.storage.Tenure.Predecessor;

/**
 * The ballots that this replica has promised, as an acceptor of CASPaxos. A <em>contest</em> is one
 * id's versions of one external number. The replica stores whatever it is sent, but it
 * <em>confirms</em> a ballot only if it promised no higher one before it had that version.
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
  private static final int SLOTS_PER_SHARD = 1024;
  private static final long NEVER = Long.MAX_VALUE;
  private static final Stamp NO_BALLOT = new Stamp(0, 0, 0);

  private record Subject(Key key, long external) {}

  /** One ballot that was promised, or seen in a change. Moments are values of {@link #moment}. */
  private static final class Promise {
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
  }

  private static final class Contest {
    final Subject subject;
    final ShardMemory memory;
    final List<Promise> promises = new ArrayList<>(1);

    /** No promise that was dropped is above this. */
    Stamp floor;

    long usedNanos;
    boolean dropped;

    Contest(Subject subject, ShardMemory memory) {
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

    boolean confirms(Version version) {
      return !dropped && !memory.tenure.hasEnded() && recallsNoRivalOf(version);
    }

    boolean recallsNoRivalOf(Version version) {
      Stamp ballot = requireNonNull(version.ballot());
      return reachesBackTo(ballot)
          && ballot.compareRounds(floor) >= 0
          && !hasHigher(ballot, other -> other.mayIgnore(version));
    }

    boolean reachesBackTo(Stamp ballot) {
      Promise own = find(ballot);
      return memory.tenure.beganBy(Math.max(ballot.view(), own == null ? 0 : own.unrivalledBefore));
    }

    /** A ballot that was never claimed here counts too, as those who promised it may forget. */
    boolean challenges(Version version, @Nullable Stamp excepted) {
      return hasHigher(
          requireNonNull(version.ballot()),
          other ->
              (other.told == null || other.mayIgnore(version))
                  && !(other.releasable && other.ballot.equals(excepted)));
    }

    /** Looks among the higher ballots that came before this one's version was stored. */
    private boolean hasHigher(Stamp ballot, Predicate<Promise> test) {
      Promise own = find(ballot);
      long storedAt = own == null ? NEVER : own.storedAt;
      return has(
          other ->
              other.ballot.compareRounds(ballot) > 0
                  && other.madeAt < storedAt
                  && test.test(other));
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

  /** How far back the memory of a shard goes, and what is left of its dropped promises. */
  private static final class ShardMemory {
    /** By a hash of the id, the highest dropped ballot whose version never came. */
    final Map<Integer, Stamp> unfulfilled = new HashMap<>();

    final Tenure tenure = new Tenure();
    Stamp floor = NO_BALLOT;
    long lastDroppedStoredAt;
  }

  private final Loop loop;
  private final int idleContests;
  private final SequencedMap<Subject, Contest> contests = new LinkedHashMap<>();
  private final Map<Integer, ShardMemory> memories = new HashMap<>();
  private int promiseCount;
  private long moment;

  /** Keeps so many contests beyond their time. */
  Promises(Loop loop, int idleContests) {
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
      Seat seat = group.seatOf(self);
      if (seat != null && seat.blank()) {
        Group.Handover handover = group.leaving();
        Predecessor predecessor =
            handover != null && handover.successor().equals(self)
                ? new Predecessor(handover.former(), group.view())
                : null;
        group.shards().forEach(shard -> memoryOf(shard).tenure.await(predecessor));
      }
      group
          .shards()
          .intersect(serving)
          .forEach(shard -> memoryOf(shard).tenure.serve(group.view()));
    }
  }

  /**
   * Judges claims of the given, current view.
   *
   * @return takes the keys' heads, which must be read afterwards, and says which claims are granted
   */
  public Function<List<Head>, List<Boolean>> grant(List<Key> keys, List<Claim> claims, long view) {
    long nowNanos = loop.nanos();
    var made = new ArrayList<@Nullable Promise>(claims.size());
    for (Claim claim : claims) {
      made.add(grant(keys.get(claim.place()), claim, view, nowNanos));
    }
    return heads -> {
      var granted = new ArrayList<Boolean>(claims.size());
      for (Claim claim : claims) {
        Promise promise = made.get(granted.size());
        granted.add(promise != null);
        if (promise != null) {
          Version read = heads.get(claim.place()).version();
          // One of a lower number is below the whole contest, and is not worth keeping.
          promise.tell(read.external() < claim.external() ? Version.NONE : read);
        }
      }
      return granted;
    };
  }

  private @Nullable Promise grant(Key key, Claim claim, long view, long nowNanos) {
    if (!makeRoom(nowNanos)) {
      return null;
    }
    Contest contest = use(key, claim.external(), nowNanos);
    contest.memory.tenure.serve(view);
    Stamp ballot = claim.ballot();
    Version sent = claim.sent();
    Promise promise = contest.find(ballot);
    if (promise == null || sent != null) {
      if (sent == null ? !isOpenTo(contest, ballot) : !contest.confirms(sent)) {
        return null;
      }
      promise = promise(contest, ballot);
      promise.releasable = sent == null;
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
    return peek(key, renewal.external()).recallsNoRivalOf(requireNonNull(renewal.sent()));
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

  private boolean isOpenTo(Contest contest, Stamp ballot) {
    return ballot.compareRounds(contest.floor) > 0
        && !contest.has(
            other ->
                other.ballot.compareRounds(ballot) > 0
                    || (other.isLeased(loop.nanos()) && other.ballot.unique() != ballot.unique()));
  }

  public void release(Key key, Claim claim) {
    Contest contest = contests.get(new Subject(key, claim.external()));
    if (contest != null
        && contest.promises.removeIf(
            made -> made.releasable && made.ballot.equals(claim.ballot()))) {
      promiseCount--;
    }
  }

  /**
   * Notes that a coordinator's changes are entering the log.
   *
   * @return to be called once they are searchable, and gives the ballots that are not confirmed
   */
  public Supplier<List<Stamp>> accept(List<Change> changes, long view) {
    record Accepted(Contest contest, Version version, Promise promise) {}
    long nowNanos = loop.nanos();
    var _ = makeRoom(nowNanos); // The intake bounds these.
    var accepted = new ArrayList<Accepted>();
    for (Change change : changes) {
      Stamp ballot = change.version().ballot();
      if (ballot != null) {
        Contest contest = use(change.key(), change.version().external(), nowNanos);
        contest.memory.tenure.serve(view);
        Promise promise = promise(contest, ballot);
        promise.releasable = false;
        promise.beingStored = true;
        accepted.add(new Accepted(contest, change.version(), promise));
      }
    }
    return () -> {
      var unconfirmed = new ArrayList<Stamp>();
      for (Accepted each : accepted) {
        each.promise.storedAt = Math.min(each.promise.storedAt, ++moment);
        if (!each.contest.confirms(each.version)) {
          unconfirmed.add(requireNonNull(each.version.ballot()));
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
    Stamp ballot = head.version().ballot();
    if (ballot == null) {
      return Standing.CONFIRMED;
    }
    ShardMemory memory = memoryOf(head.key().shard());
    Contest contest = contests.get(new Subject(head.key(), head.version().external()));
    // A dropped ballot whose version was stored before the read ranks below this head.
    boolean mayHaveDroppedRival =
        (contest == null || ballot.compareRounds(contest.floor) < 0)
            && (memory.lastDroppedStoredAt > askedAt
                || memory
                        .unfulfilled
                        .getOrDefault(slotOf(head.key()), NO_BALLOT)
                        .compareRounds(ballot)
                    > 0);
    if (mayHaveDroppedRival || (contest != null && contest.challenges(head.version(), claimed))) {
      return Standing.CHALLENGED;
    }
    boolean remembers = !memory.tenure.hasEnded() && memory.tenure.beganBy(ballot.view());
    return remembers ? Standing.CONFIRMED : Standing.UNCHALLENGED;
  }

  /** The copies may have lost versions, or others may have had their seats. */
  void interrupt(ShardSet shards) {
    for (int shard : shards) {
      ShardMemory memory = memories.get(shard);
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
    ShardMemory memory = contest.memory;
    memory.floor = higher(memory.floor, promise.ballot);
    if (promise.storedAt == NEVER) {
      memory.unfulfilled.merge(slotOf(contest.subject.key), promise.ballot, Promises::higher);
    } else {
      memory.lastDroppedStoredAt = Math.max(memory.lastDroppedStoredAt, promise.storedAt);
    }
  }

  private ShardMemory memoryOf(int shard) {
    return memories.computeIfAbsent(shard, _ -> new ShardMemory());
  }

  private static int slotOf(Key key) {
    return Math.floorMod(key.id().hashCode(), SLOTS_PER_SHARD);
  }

  private static Stamp higher(Stamp one, Stamp other) {
    return one.compareTo(other) >= 0 ? one : other;
  }
}
