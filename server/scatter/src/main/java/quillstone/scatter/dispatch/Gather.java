package quillstone.scatter.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.cluster.ShardTally;
import quillstone.model.freshness.Evidence;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Finding;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Task;
import quillstone.scatter.message.EncodedTask;
import quillstone.scatter.message.Holdup;
import quillstone.scatter.message.Part;
import quillstone.scatter.message.ShardRequest.Item;

/** One task on its way to a set of shards: which are still missing, and who has failed them. */
public final class Gather {
  /** Hears of a gather's progress, on the dispatcher's loop. */
  public interface Listener {
    /** No two parts share a shard. */
    void found(Part part);

    /** The place after which no further hit can matter. */
    ScoreFloor floor();

    /**
     * What is missing has no replica that can be asked, or only stuck ones, so no queue is to
     * blame. Called once.
     */
    void stalled();

    /** Called once, unless the gather is cancelled. */
    void ended();

    /** Whether it may ask for the {@link #holdup} after the end. */
    default boolean wantsHoldup() {
      return true;
    }
  }

  /** A replica that declined may have caught up after this long, and is asked once more. */
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(30);

  /** Only a query with more than the usual time asks a third time. */
  private static final int RETRY_GROWTH = 8;

  private static final long MAX_RETRY_NANOS = MILLISECONDS.toNanos(1_000);

  private static final int MAX_NAMED_LAGGARDS = 8;

  /** An attempt that was declined or given up on. */
  private record Failure(Peer peer, ShardSet shards, boolean declined, long atNanos) {}

  private final EncodedTask task;
  private final ScoreFloor ownFloor;
  private final QueryEvidence evidence;
  private final long cutoffNanos;
  private final boolean urgent;
  private final List<Failure> failures = new ArrayList<>(0);
  private final Hedges hedges = new Hedges();
  private final ShardTally missing;
  private int missingCount;
  private long number;
  private long firstTick;
  private @Nullable Item lastItem;
  private boolean pilot;
  private Loop.Timer cutoff = () -> {};
  private long paceNanos = -1;
  private boolean paceSettled;
  private ShardSet stranded = ShardSet.EMPTY;
  private long strandedTick;
  private boolean worthWaiting;
  private boolean stalled;
  private long startNanos;
  private @Nullable HoldupFinder finder;
  private long earlierStallsNanos;
  private @Nullable Holdup lastHoldup;

  /** Null once it is over. A call outlives most of its gathers, and must not keep their results. */
  private @Nullable Listener listener;

  /**
   * Makes one that has not started.
   *
   * @param shards of one collection
   * @param urgent whether another round waits for this one, so that it passes the leaves' queues
   */
  public Gather(
      EncodedTask task,
      ShardSet shards,
      QueryEvidence evidence,
      long cutoffNanos,
      boolean urgent,
      Listener listener) {
    this.task = task;
    this.ownFloor = task.task() instanceof Task.Rank rank ? rank.floor() : ScoreFloor.NONE;
    this.missing = new ShardTally(shards);
    this.missingCount = shards.size();
    this.evidence = evidence;
    this.cutoffNanos = cutoffNanos;
    this.listener = listener;
    this.urgent = urgent;
  }

  public ShardSet missing() {
    return missing.left();
  }

  /** What holds it up, or did when it ended. Null if it lacks nothing, or was never sent. */
  public @Nullable Holdup holdup() {
    return lastHoldup != null || finder == null || missing.leftCount() == 0
        ? lastHoldup
        : finder.find(this, earlierStallsNanos);
  }

  /** Whether its leaves must ask a peer, as the controllers have not answered. */
  public boolean lacksMarks() {
    return evidence() instanceof Evidence.ByPeer;
  }

  public long startNanos() {
    return startNanos;
  }

  public boolean isOver() {
    return listener == null;
  }

  /** Stops waiting for what is missing, and tells the listener. */
  public void end() {
    Listener last = listener;
    if (last != null) {
      lastHoldup = pilot || !last.wantsHoldup() ? null : holdup();
      cancel();
      last.ended();
    }
  }

  /** Stops, and tells nobody. */
  public void cancel() {
    listener = null;
    cutoff.cancel();
  }

  /** For the log: the last shards that had to be asked for again, and where they had been. */
  public String laggards() {
    var text = new StringJoiner("; ");
    failures.reversed().stream()
        .limit(MAX_NAMED_LAGGARDS)
        .forEach(failure -> text.add(failure.shards + " on " + failure.peer.node));
    return text.toString();
  }

  /** Gathers are numbered in the order in which they start. */
  void start(Loop loop, long number, long firstTick) {
    this.firstTick = firstTick;
    this.number = number;
    startNanos = loop.nanos();
    long remainingNanos = remainingNanos(startNanos);
    if (remainingNanos <= 0 || missing.leftCount() == 0) {
      end();
    } else {
      cutoff = loop.schedule(remainingNanos, this::end);
    }
  }

  void watchedBy(HoldupFinder holdups) {
    if (finder == null) {
      finder = holdups;
      earlierStallsNanos = holdups.stalledNanos();
    }
  }

  long number() {
    return number;
  }

  /** The number of the first tick after its start. */
  long firstTick() {
    return firstTick;
  }

  void markAsPilot() {
    pilot = true;
  }

  boolean isPilot() {
    return pilot;
  }

  boolean isUrgent() {
    return urgent;
  }

  EncodedTask task() {
    return task;
  }

  Evidence evidence() {
    return evidence.current();
  }

  long remainingNanos(long nowNanos) {
    return cutoffNanos - nowNanos;
  }

  /** It is kept here, so that asking reads no other object. */
  int missingCount() {
    return missingCount;
  }

  boolean wants(ShardSet shards) {
    return !isOver() && missing.countLeftOf(shards) > 0;
  }

  ShardSet missingOf(ShardSet shards) {
    return missing.leftOf(shards);
  }

  /** The floor that the task carries. */
  ScoreFloor ownFloor() {
    return ownFloor;
  }

  /** A floor above the task's own, if the parts so far give one. */
  private @Nullable ScoreFloor raisedFloor() {
    ScoreFloor floor = listener == null ? ScoreFloor.NONE : listener.floor();
    return floor.isAbove(ownFloor) ? floor : null;
  }

  /**
   * What a request says of it. All those of one tick share one for their usual shards.
   *
   * @param shards null for the request's usual ones
   */
  Item item(@Nullable ShardSet shards, boolean isUrgent, long nowNanos) {
    long remainingMicros = NANOSECONDS.toMicros(remainingNanos(nowNanos));
    if (lastItem == null
        || lastItem.remainingMicros() != remainingMicros
        || lastItem.urgent() != isUrgent
        || !Objects.equals(lastItem.shards(), shards)) {
      lastItem = new Item(task, shards, raisedFloor(), remainingMicros, isUrgent);
    }
    return lastItem;
  }

  Hedges hedges() {
    return hedges;
  }

  /** Until then nothing shows whether its peers are slow or its task is costly. */
  boolean hasAnswer() {
    return paceNanos >= 0;
  }

  /**
   * How long an attempt should take, judging by the others: as long as the one that brought the
   * task to a quarter of its shards. It is known once the gather {@link #hasAnswer}.
   */
  long paceNanos() {
    return paceNanos;
  }

  /**
   * Counts the part, unless one of its shards is counted already. Its hits and counts are merged
   * across its shards, so none of it can be used then.
   */
  boolean accept(Part part, long tookNanos) {
    if (part.finding() instanceof Finding.Rejected) {
      // One rejection rejects the whole task, so no other answer is waited for.
      part = new Part(missing(), part.finding());
    }
    if (!missing.tryTickOff(part.shards())) {
      return false;
    }
    missingCount = missing.leftCount();
    if (!paceSettled) {
      paceNanos = tookNanos;
      paceSettled = 3 * missing.doneCount() >= missing.leftCount();
    }
    requireNonNull(listener).found(part);
    if (missing.leftCount() == 0) {
      end();
    }
    return true;
  }

  void noteFailure(Peer peer, ShardSet shards, boolean declined, long nowNanos) {
    failures.add(new Failure(peer, shards, declined, nowNanos));
    if (declined) {
      evidence.declined();
    }
  }

  /** How often the peer has failed any of these shards. */
  int failures(Peer peer, ShardSet shards) {
    int count = 0;
    for (Failure failure : failures) {
      count += failure.peer.equals(peer) && failure.shards.intersects(shards) ? 1 : 0;
    }
    return count;
  }

  /** Whether some peer has declined any of these shards. */
  boolean wasDeclined(ShardSet shards) {
    return failures.stream().anyMatch(it -> it.declined && it.shards.intersects(shards));
  }

  boolean wasDeclinedBy(Peer peer, ShardSet shards) {
    return failures.stream()
        .anyMatch(it -> it.declined && it.peer.equals(peer) && it.shards.intersects(shards));
  }

  /** How long until the peer may be asked for these shards again, after declining any. */
  long refusalNanos(Peer peer, ShardSet shards, long nowNanos) {
    long gapNanos = RETRY_NANOS;
    long leftNanos = 0;
    for (Failure failure : failures) {
      if (failure.declined && failure.peer.equals(peer) && failure.shards.intersects(shards)) {
        leftNanos = Math.max(0, failure.atNanos + gapNanos - nowNanos);
        gapNanos = Math.min(MAX_RETRY_NANOS, RETRY_GROWTH * gapNanos);
      }
    }
    return leftNanos;
  }

  /**
   * Notes that no replica is likely to answer for these shards at this tick. Once that holds for
   * all that is missing, the gather has stalled, and it ends if none of it is worth waiting for.
   */
  void strand(ShardSet shards, boolean mayRecover, long tick) {
    if (tick != strandedTick) {
      strandedTick = tick;
      stranded = ShardSet.EMPTY;
      worthWaiting = false;
    }
    stranded = stranded.union(shards);
    worthWaiting |= mayRecover;
    if (missing.countLeftOf(stranded) < missing.leftCount()) {
      return;
    }
    if (!worthWaiting) {
      end();
    } else if (!stalled && listener != null) {
      stalled = true;
      listener.stalled();
    }
  }
}
