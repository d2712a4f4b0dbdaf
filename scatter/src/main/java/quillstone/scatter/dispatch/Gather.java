package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.StringJoiner;
import java.util.function.Function;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.search.Finding;
import quillstone.scatter.message.Parcel;
import quillstone.scatter.message.Part;

/** One task on its way to a set of shards: which are still missing, and who has been asked. */
public final class Gather {
  /** Hears of a gather's progress, on the dispatcher's loop. */
  public interface Listener {
    /** No two parts share a shard. */
    void found(Part part);

    /** The score below which no further hit can matter, or 0. */
    float floor();

    /** Every replica of what is missing is down or has passed it over, so no queue is to blame. */
    void stalled();

    /** Whether the missing shards are still worth waiting for, once it has stalled. */
    default boolean waitsOn() {
      return true;
    }

    /**
     * Called once, unless the gather is cancelled.
     *
     * @param laggards for the log: the shards that were slow and their nodes, or empty
     */
    void ended(ShardSet missing, String laggards);
  }

  /** A replica that declined may have caught up after this long, and is asked once more. */
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(30);

  /** What is missing after this long is named in the slow-query log. */
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(50);

  /** More than one rack in ten, or one copyset of a small cluster, may lag behind the bulk. */
  private static final double BULK_SHARE = 0.8;

  private final Parcel parcel;
  private final int size;
  private final Evidence evidence;
  private final long cutoffNanos;
  private final boolean shortLists;
  private final Listener listener;
  private final List<Attempt> attempts = new ArrayList<>();
  private ShardSet missing;
  private long startedNanos;
  private long paceNanos = -1;
  private long bulkNanos = -1;
  private String laggards = "";
  private boolean unplaced;
  private boolean rejected;
  private boolean over;

  /**
   * Describes a gather.
   *
   * @param evidence gathered after the task's query arrived
   * @param shortLists whether a peer with few of the shards may be asked for few of the hits
   */
  public Gather(
      Parcel parcel,
      ShardSet shards,
      Evidence evidence,
      long cutoffNanos,
      boolean shortLists,
      Listener listener) {
    this.parcel = parcel;
    this.missing = shards;
    this.size = shards.size();
    this.evidence = evidence;
    this.cutoffNanos = cutoffNanos;
    this.shortLists = shortLists;
    this.listener = listener;
  }

  Parcel parcel() {
    return parcel;
  }

  int size() {
    return size;
  }

  Evidence evidence() {
    return evidence;
  }

  long remainingNanos(long nowNanos) {
    return cutoffNanos - nowNanos;
  }

  boolean allowsShortLists() {
    return shortLists;
  }

  float floor() {
    return listener.floor();
  }

  ShardSet missing() {
    return missing;
  }

  List<Attempt> attempts() {
    return attempts;
  }

  boolean isOver() {
    return over;
  }

  /** Whether some missing shard may be in nobody's hands. */
  boolean hasUnplaced() {
    return unplaced;
  }

  void setUnplaced(boolean unplaced) {
    this.unplaced = unplaced;
  }

  boolean hasPace() {
    return paceNanos >= 0;
  }

  /** How long the attempt took that brought the task to a quarter of its shards. */
  long paceNanos() {
    return paceNanos;
  }

  /** How long it took to cover the bulk of its shards, or has taken so far, if it was searched. */
  OptionalLong bulkNanos(long nowNanos) {
    return attempts.isEmpty() || rejected
        ? OptionalLong.empty()
        : OptionalLong.of(bulkNanos < 0 ? nowNanos - startedNanos : bulkNanos);
  }

  boolean hasSoleAttempt() {
    return attempts.size() < 2 || !attempts.get(1).isFirst();
  }

  void start(long nowNanos) {
    startedNanos = nowNanos;
  }

  /**
   * Counts the part unless one of its shards is counted already. Its hits and counts are merged
   * across its shards, so none of it can be used then, and the other shards are asked for again.
   */
  void offer(Part part, Attempt from, long nowNanos) {
    if (part.finding() instanceof Finding.Rejected && missing.intersects(part.shards())) {
      // One rejection rejects the whole task, so no other answer is waited for.
      listener.found(new Part(missing, part.finding()));
      missing = ShardSet.EMPTY;
      rejected = true;
      return;
    }
    if (!missing.containsAll(part.shards())) {
      unplaced = true;
      return;
    }
    missing = missing.minus(part.shards());
    if (paceNanos < 0 && 4 * (size - missing.size()) >= size) {
      paceNanos = from.answeredAfterNanos();
    }
    if (bulkNanos < 0 && missing.size() <= (1 - BULK_SHARE) * size) {
      bulkNanos = nowNanos - startedNanos;
    }
    listener.found(part);
  }

  /** The shards that the peer is working on or has just declined, or has declined twice. */
  ShardSet barredFrom(Peer peer, long nowNanos) {
    ShardSet barred = refusedForGoodBy(peer);
    for (Attempt attempt : attempts) {
      if (attempt.peer().equals(peer)) {
        barred = attempt.isLost() ? barred : barred.union(attempt.pending());
        if (attempt.sinceDeclineNanos(nowNanos) < RETRY_NANOS) {
          barred = barred.union(attempt.declined());
        }
      }
    }
    return barred;
  }

  ShardSet refusedForGoodBy(Peer peer) {
    return twice(peer, Attempt::declined);
  }

  /** The shards that the peer has had two chances at. */
  ShardSet wornOutAt(Peer peer) {
    return twice(peer, attempt -> attempt.pending().union(attempt.declined()));
  }

  private ShardSet twice(Peer peer, Function<Attempt, ShardSet> shardsOf) {
    ShardSet once = ShardSet.EMPTY;
    ShardSet twice = ShardSet.EMPTY;
    for (Attempt attempt : attempts) {
      if (attempt.peer().equals(peer)) {
        ShardSet shards = shardsOf.apply(attempt);
        twice = twice.union(once.intersect(shards));
        once = once.union(shards);
      }
    }
    return twice;
  }

  void noteLaggards(long nowNanos) {
    if (laggards.isEmpty() && nowNanos - startedNanos >= SLOW_NANOS) {
      var text = new StringJoiner("; ").setEmptyValue(missing + " on no node");
      for (Attempt attempt : attempts) {
        if (attempt.pending().intersects(missing)) {
          text.add(attempt.pending().intersect(missing) + " on " + attempt.peer().target().node());
        }
      }
      laggards = text.toString();
    }
  }

  /** Returns whether to go on waiting. */
  boolean stall() {
    listener.stalled();
    return listener.waitsOn();
  }

  void end(boolean wanted) {
    over = true;
    if (wanted) {
      listener.ended(missing, laggards);
    }
  }
}
