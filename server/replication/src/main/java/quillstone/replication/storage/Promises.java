package quillstone.replication.storage;

import static quillstone.replication.message.Request.Claim.LEASE_NANOS;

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
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.runtime.Loop;
import quillstone.replication.message.Reply.Standing;
import quillstone.replication.message.Request.Claim;

/**
 * The ballots that this replica has promised, as an acceptor of CASPaxos. A <em>contest</em> is one
 * id's versions of one external number. The replica stores whatever it is sent, but it
 * <em>confirms</em> a ballot only if it promised no higher one before it had that version.
 *
 * <p>Nothing here is durable. So the replica confirms no ballot of a view before the first that it
 * remembers, and a restart or the loss of a shard begins a higher view. A promise that is dropped
 * for room leaves a floor behind, which is only stricter.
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

    Promise(Stamp ballot, long madeAt) {
      this.ballot = ballot;
      this.madeAt = madeAt;
    }

    boolean isLeased(long nowNanos) {
      return storedAt == NEVER && (beingStored || nowNanos - leasedNanos < LEASE_NANOS);
    }
  }

  private static final class Contest {
    final List<Promise> promises = new ArrayList<>(1);

    /** No promise that was dropped is above this. */
    Stamp floor;

    long usedNanos;

    Contest(Stamp floor) {
      this.floor = floor;
    }

    @Nullable Promise find(Stamp ballot) {
      return first(promise -> promise.ballot.compareRounds(ballot) == 0);
    }

    boolean hasRivalOf(Stamp ballot, @Nullable Stamp excepted) {
      Promise own = find(ballot);
      long storedAt = own == null ? NEVER : own.storedAt;
      return has(
          other ->
              other.ballot.compareRounds(ballot) > 0
                  && other.madeAt < storedAt
                  && !(other.releasable && other.ballot.equals(excepted)));
    }

    boolean has(Predicate<Promise> test) {
      return first(test) != null;
    }

    private @Nullable Promise first(Predicate<Promise> test) {
      for (Promise promise : promises) {
        if (test.test(promise)) {
          return promise;
        }
      }
      return null;
    }
  }

  /** How far back the memory of a shard goes, and what is left of its dropped promises. */
  private static final class ShardMemory {
    /** By a hash of the id, the highest dropped ballot whose version never came. */
    final Map<Integer, Stamp> unfulfilled = new HashMap<>();

    long sinceView = NEVER;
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

  /** Judges a claim of the given, current view. The id's version must be read afterwards. */
  public boolean grant(Key key, Claim claim, long view) {
    var subject = new Subject(key, claim.external());
    if (!makeRoom()) {
      return false;
    }
    Contest contest = use(subject, view);
    Stamp ballot = claim.ballot();
    Promise known = contest.find(ballot);
    if (known != null && !claim.renewal()) {
      return known.ballot.equals(ballot);
    }
    boolean granted = claim.renewal() ? confirms(subject, ballot) : isOpenTo(contest, ballot);
    if (granted) {
      Promise promise = promise(subject, contest, ballot);
      promise.releasable = !claim.renewal();
      promise.leasedNanos = loop.nanos();
    }
    return granted;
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
    record Accepted(Subject subject, Stamp ballot, Promise promise) {}
    var accepted = new ArrayList<Accepted>();
    for (Change change : changes) {
      Stamp ballot = change.version().ballot();
      if (ballot != null) {
        var _ = makeRoom(); // The intake bounds these.
        var subject = new Subject(change.key(), change.version().external());
        Promise promise = promise(subject, use(subject, view), ballot);
        promise.releasable = false;
        promise.beingStored = true;
        accepted.add(new Accepted(subject, ballot, promise));
      }
    }
    return () -> {
      var unconfirmed = new ArrayList<Stamp>();
      for (Accepted each : accepted) {
        each.promise.storedAt = Math.min(each.promise.storedAt, ++moment);
        if (!confirms(each.subject, each.ballot)) {
          unconfirmed.add(each.ballot);
        }
      }
      return unconfirmed;
    };
  }

  private boolean confirms(Subject subject, Stamp ballot) {
    Contest contest = contests.get(subject);
    return contest != null
        && memoryOf(subject.key).sinceView <= ballot.view()
        && ballot.compareRounds(contest.floor) >= 0
        && !contest.hasRivalOf(ballot, null);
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
    ShardMemory memory = memoryOf(head.key());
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
    if (mayHaveDroppedRival || (contest != null && contest.hasRivalOf(ballot, claimed))) {
      return Standing.CHALLENGED;
    }
    return memory.sinceView <= ballot.view() ? Standing.CONFIRMED : Standing.UNCHALLENGED;
  }

  /** The copies may have lost versions, or others may have had their seats. */
  void interrupt(ShardSet shards) {
    for (int shard : shards) {
      ShardMemory memory = memories.get(shard);
      if (memory != null) {
        memory.sinceView = NEVER;
      }
    }
  }

  private Contest use(Subject subject, long view) {
    ShardMemory memory = memoryOf(subject.key);
    memory.sinceView = Math.min(memory.sinceView, view);
    Contest known = contests.get(subject);
    Contest contest = known == null ? new Contest(memory.floor) : known;
    contest.usedNanos = loop.nanos();
    contests.putLast(subject, contest);
    return contest;
  }

  private Promise promise(Subject subject, Contest contest, Stamp ballot) {
    Promise known = contest.find(ballot);
    if (known != null) {
      return known;
    }
    if (contest.promises.size() == MAX_PROMISES_PER_CONTEST) {
      Promise lowest = Collections.min(contest.promises, Comparator.comparing(p -> p.ballot));
      contest.promises.remove(lowest);
      contest.floor = higher(contest.floor, lowest.ballot);
      drop(subject.key, lowest);
    }
    contest.promises.add(new Promise(ballot, ++moment));
    promiseCount++;
    return contest.promises.getLast();
  }

  private boolean makeRoom() {
    long nowNanos = loop.nanos();
    while (contests.size() > idleContests || !hasRoom()) {
      var eldest = contests.firstEntry();
      Contest contest = eldest.getValue();
      boolean inUse = hasRoom() && nowNanos - contest.usedNanos < KEEP_NANOS;
      if (inUse || contest.has(promise -> promise.isLeased(nowNanos))) {
        break;
      }
      contests.remove(eldest.getKey());
      contest.promises.forEach(promise -> drop(eldest.getKey().key, promise));
    }
    return hasRoom();
  }

  private boolean hasRoom() {
    return contests.size() + promiseCount < MAX_ENTRIES;
  }

  private void drop(Key key, Promise promise) {
    promiseCount--;
    ShardMemory memory = memoryOf(key);
    memory.floor = higher(memory.floor, promise.ballot);
    if (promise.storedAt == NEVER) {
      memory.unfulfilled.merge(slotOf(key), promise.ballot, Promises::higher);
    } else {
      memory.lastDroppedStoredAt = Math.max(memory.lastDroppedStoredAt, promise.storedAt);
    }
  }

  private ShardMemory memoryOf(Key key) {
    return memories.computeIfAbsent(key.shard(), _ -> new ShardMemory());
  }

  private static int slotOf(Key key) {
    return Math.floorMod(key.id().hashCode(), SLOTS_PER_SHARD);
  }

  private static Stamp higher(Stamp one, Stamp other) {
    return one.compareTo(other) >= 0 ? one : other;
  }
}
