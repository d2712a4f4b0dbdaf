package quillstone.scatter.dispatch;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.ShardReply;
import quillstone.scatter.message.ShardReply.Activity;
import quillstone.scatter.message.ShardReply.Outlook;

/**
 * A leaf or relay as one asker sees it: what it owes, and whether it is alive. Times are on the
 * {@link Ticker#awakeNanos} clock.
 */
final class Peer {
  /** A peer whose queue is older than this gets no work that another can take, and is probed. */
  static final long LATE_NANOS = MILLISECONDS.toNanos(15);

  /** Repeating its work any sooner would spend the budget on noise. */
  static final long PATIENCE_NANOS = MILLISECONDS.toNanos(38);

  /** A peer that leaves a probe unanswered for this long is silent. */
  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(20);

  /** Longer than the pauses that a query can hope to outwait. */
  private static final long GONE_NANOS = MILLISECONDS.toNanos(1_500);

  private static final long OUT_OF_REACH_NANOS = MILLISECONDS.toNanos(4_500);

  /** A peer that has declined work or sat on it comes last for this long. */
  private static final long AVOID_NANOS = MILLISECONDS.toNanos(500);

  private static final long MAX_AVOID_NANOS = MILLISECONDS.toNanos(4_000);

  /**
   * A job that needs this long on average is too long for one thread: the dearest need 20 times.
   */
  static final long LONG_JOB_NANOS = MILLISECONDS.toNanos(3);

  private static final long RECENT_NANOS = MILLISECONDS.toNanos(250);

  /** Longer than a usual query lasts. A peer that is only overloaded delivers something by then. */
  private static final long STUCK_NANOS = MILLISECONDS.toNanos(300);

  private final NodeId node;
  private final Level level;
  private final boolean local;
  private final Outbox outbox = new Outbox();
  private final List<Call> calls = new ArrayList<>();
  private final ProbeLag lag = new ProbeLag();
  private final Trials trials = new Trials();
  private long heardNanos;
  private long sentNanos;
  private long probedNanos;
  private boolean everHeard;
  private boolean owesCancel;

  // Whether a probe has had no sign of life since, and when the first such was sent.
  private boolean unanswered;
  private long unansweredNanos;

  // Whether it has been given work since it last delivered any, and when it first was.
  private boolean owing;
  private long owingNanos;

  // What it has in its queue, as of the last review.
  private long queueNanos;
  private int queuedShards;

  // How long its latest call waited for a first ranking, and when that came.
  private long timedCall;
  private long timedNanos;
  private long waitedNanos;

  // From a leaf: how long work takes to reach it and be searched, and when it said so.
  private long explainedNanos = -1;
  private long explainedAtNanos;

  private Outlook outlook = Outlook.CLEAR;
  private long shardNanos;
  private int parallelism;
  private boolean sitting;
  private boolean unfitForHedges;
  private long satNanos;
  private long declinedNanos;
  private long declinedForNanos;

  Peer(NodeId node, Level level, boolean local) {
    this.local = local;
    this.node = node;
    this.level = level;
  }

  NodeId node() {
    return node;
  }

  Level level() {
    return level;
  }

  /** Whether it is a coordinator's own leaf, whose messages need no encoding and no socket. */
  boolean isLocal() {
    return local;
  }

  Outbox outbox() {
    return outbox;
  }

  Trials trials() {
    return trials;
  }

  /** The calls that are still awaited, oldest first. */
  List<Call> calls() {
    return calls;
  }

  @Nullable Call call(long id) {
    for (Call call : calls) {
      if (call.id() == id) {
        return call;
      }
    }
    return null;
  }

  /** How long work waits there, or -1 if it has had none of late. */
  long delayNanos(long nowNanos) {
    boolean recent = timedCall != 0 && nowNanos - timedNanos < RECENT_NANOS;
    return recent ? Math.max(queueNanos, waitedNanos) : queuedShards > 0 ? queueNanos : -1;
  }

  /** Whether its {@link #delayNanos} is long, and mostly neither a queue nor the way there. */
  boolean isLateWithoutQueue(long nowNanos) {
    return isUnexplained(delayNanos(nowNanos), nowNanos);
  }

  /** Whether some of its work, if only a few shards, is overdue for such a reason. */
  boolean isHeldUp(long nowNanos) {
    long ageNanos = calls.isEmpty() ? 0 : nowNanos - calls.getFirst().sentNanos();
    long waitNanos = Math.max(ageNanos, delayNanos(nowNanos));
    return waitNanos >= PATIENCE_NANOS && isUnexplained(waitNanos, nowNanos);
  }

  private boolean isUnexplained(long waitNanos, long nowNanos) {
    return waitNanos > LATE_NANOS
        && explainedNanos >= 0
        && nowNanos - explainedAtNanos < RECENT_NANOS
        && 2 * Math.max(explainedNanos, lag.nanos(nowNanos)) < waitNanos;
  }

  /** What a relay has lately said of its copysets. */
  Outlook outlook(long nowNanos) {
    return nowNanos - heardNanos < RECENT_NANOS ? outlook : Outlook.CLEAR;
  }

  /** The processor time that it would need to rank so many shards. */
  long costNanos(int shards) {
    return shards * shardNanos;
  }

  /** How long it would be at the jobs of so many shards, if half of its threads were free. */
  long durationNanos(int shards) {
    return costNanos(shards) / Math.max(1, parallelism / 2);
  }

  /** Puts the shards in its outbox. */
  void assign(Gather gather, ShardSet shards, Reason reason) {
    outbox.add(gather, this, shards, reason, (int) (LONG_JOB_NANOS / Math.max(1, shardNanos)));
    queuedShards += shards.size();
  }

  int queuedShards() {
    return queuedShards;
  }

  boolean isLate() {
    return queueNanos > LATE_NANOS;
  }

  boolean isSuspect() {
    return unanswered;
  }

  boolean isSilent(long nowNanos) {
    return unanswered && nowNanos - unansweredNanos >= SILENCE_NANOS;
  }

  /** Whether it is a leaf that has been silent for so long that the operator should know. */
  boolean isOutOfReach(long nowNanos) {
    return level == Level.LEAF && unanswered && nowNanos - unansweredNanos >= OUT_OF_REACH_NANOS;
  }

  boolean isGone(long nowNanos) {
    return unanswered && nowNanos - unansweredNanos >= GONE_NANOS;
  }

  /**
   * Whether it takes as long over a probe as a silent peer, though older replies may still come.
   */
  boolean lags(long nowNanos) {
    return lag.nanos(nowNanos) >= SILENCE_NANOS;
  }

  /** Whether it would start a hedge at once. A relay has no queue of its own but its messages. */
  boolean hasRoom(long nowNanos) {
    return !isSilent(nowNanos) && (level == Level.RELAY ? !lags(nowNanos) : !isLate());
  }

  boolean isStuck(long nowNanos) {
    return owing && nowNanos - owingNanos >= STUCK_NANOS;
  }

  /** Whether it has finished no ranking since it was last overdue, however long ago that was. */
  boolean isUnfitForHedges() {
    return unfitForHedges;
  }

  boolean isAvoided(long nowNanos) {
    return (sitting && nowNanos - satNanos < AVOID_NANOS) || hasDeclined(nowNanos);
  }

  private boolean hasDeclined(long nowNanos) {
    return declinedForNanos > 0 && nowNanos - declinedNanos < declinedForNanos;
  }

  void heard(ShardReply reply, long nowNanos) {
    shardNanos = reply.shardNanos();
    parallelism = reply.parallelism();
    heardNanos = nowNanos;
    everHeard = true;
    unanswered = false;
    lag.heard(reply.call(), nowNanos);
    outlook = requireNonNullElse(reply.outlook(), Outlook.CLEAR);
    Activity activity = reply.activity();
    if (activity != null) {
      explainedNanos = lag.tripNanos() + MICROSECONDS.toNanos(activity.waitMicros());
      explainedAtNanos = nowNanos;
      calls.forEach(call -> call.noteComputing(activity.computing()));
    }
  }

  /** After a ranking, whatever it seemed to sit on was only slow to come. */
  void delivered(Finding finding) {
    owing = false;
    if (finding instanceof Finding.Ranked) {
      sitting = false;
      unfitForHedges = false;
    }
  }

  /** It has finished this item of the call, and so has begun the earlier ones of the same queue. */
  void overtake(Call call, int item, Predicate<Attempt> sameQueue) {
    for (Call earlier : calls) {
      if (earlier.id() > call.id()) {
        return;
      }
      int end = earlier.id() < call.id() ? Integer.MAX_VALUE : item;
      for (Attempt attempt : earlier.open()) {
        attempt.overtaken |=
            attempt.item < end && !attempt.pending.isEmpty() && sameQueue.test(attempt);
      }
    }
  }

  /** Notes that the call has had its turn in the queue. */
  void timed(Call call, long nowNanos) {
    if (call.id() > timedCall) {
      timedCall = call.id();
      timedNanos = nowNanos;
      waitedNanos = nowNanos - call.sentNanos();
    }
  }

  /** A peer that declines again as soon as it is asked again is left alone for twice as long. */
  void declined(long nowNanos) {
    if (!hasDeclined(nowNanos)) {
      boolean again = declinedForNanos > 0 && nowNanos - declinedNanos < 2 * declinedForNanos;
      declinedForNanos = again ? Math.min(MAX_AVOID_NANOS, 2 * declinedForNanos) : AVOID_NANOS;
      declinedNanos = nowNanos;
    }
  }

  /** It answers probes, but has finished no ranking for so long that one is overdue. */
  void satOnWork(long nowNanos) {
    sitting = true;
    satNanos = nowNanos;
    unfitForHedges = true;
  }

  /** It has done no better than the peer that it took over from. The task may just be costly. */
  void missedHedge() {
    unfitForHedges = true;
  }

  /** Forgets the calls that nobody waits for, and measures the queue that the others make. */
  void review(long nowNanos) {
    queueNanos = 0;
    queuedShards = 0;
    for (var each = calls.iterator(); each.hasNext(); ) {
      Call call = each.next();
      call.prune();
      for (Attempt attempt : call.open()) {
        if (attempt.isQueued()) {
          queueNanos = Math.max(queueNanos, nowNanos - call.sentNanos());
          queuedShards += attempt.asked.size();
        }
      }
      if (call.open().isEmpty()) {
        each.remove();
        owesCancel |= !call.isFinished();
      }
    }
  }

  /** Whether to ask it for a sign of life, and for the calls that never reached it. */
  boolean needsProbe(long nowNanos) {
    if (trials.isWanted()) {
      return true;
    }
    if (unanswered) {
      return nowNanos - probedNanos >= PATIENCE_NANOS;
    }
    if (calls.isEmpty()) {
      return !everHeard || (owesCancel && nowNanos - sentNanos >= PATIENCE_NANOS);
    }
    long ageNanos = nowNanos - calls.getFirst().sentNanos();
    return Math.min(ageNanos, nowNanos - heardNanos) >= LATE_NANOS
        || Math.min(ageNanos, nowNanos - probedNanos) >= PATIENCE_NANOS;
  }

  /** Notes a request, which cancels every earlier call that is no longer here. */
  void sent(Call call, boolean probe, long nowNanos) {
    if (!call.attempts().isEmpty()) {
      calls.add(call);
      owingNanos = owing ? owingNanos : nowNanos;
      owing = true;
    }
    sentNanos = nowNanos;
    owesCancel = false;
    if (probe) {
      lag.probed(call.id(), nowNanos);
      probedNanos = nowNanos;
      unansweredNanos = unanswered ? unansweredNanos : nowNanos;
      unanswered = true;
    }
  }
}
