package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one peer owes its asker. */
final class CallLog {
  /** Only searches with long timeouts get so old, and there may be thousands of them. */
  private static final long OLD_NANOS = MILLISECONDS.toNanos(250);

  private final List<Call> awaited = new ArrayList<>();
  private final List<Call> reviewed = new ArrayList<>();

  /** Attempts are numbered in the order in which they were sent. */
  private long nextPlace;

  // The latest that it has answered, of its ordinary queue and of the one for urgent work.
  private long answeredPlace;
  private long answeredUrgentPlace;

  private int queuedShards;
  private boolean owesCancel;

  /** Oldest first. */
  List<Call> awaited() {
    return awaited;
  }

  long[] awaitedIds() {
    long[] ids = new long[awaited.size()];
    for (int i = 0; i < ids.length; i++) {
      ids[i] = awaited.get(i).id();
    }
    return ids;
  }

  @Nullable Call find(long id) {
    for (Call call : awaited) {
      if (call.id() == id) {
        return call;
      }
    }
    return null;
  }

  long oldestAgeNanos(long nowNanos) {
    return awaited.isEmpty() ? 0 : nowNanos - awaited.getFirst().sentNanos();
  }

  /** The age of the oldest work that it does not seem to have begun. */
  long oldestQueuedNanos(long nowNanos) {
    for (Call call : awaited) {
      for (Attempt attempt : call.open()) {
        if (attempt.isWanted() && isQueued(attempt)) {
          return call.waitedNanos(nowNanos);
        }
      }
    }
    return 0;
  }

  private boolean isQueued(Attempt attempt) {
    return !attempt.partlyAnswered && !attempt.computing && !isOvertaken(attempt);
  }

  /** Those that it had not begun at the last {@link #review}. */
  int queuedShards() {
    return queuedShards;
  }

  /** Whether it may still be working for a call that nobody waits for. */
  boolean owesCancel() {
    return owesCancel;
  }

  /** Notes a request, which cancels every earlier call that is no longer awaited. */
  void sent(Call call) {
    owesCancel = false;
    if (!call.attempts().isEmpty()) {
      awaited.add(call);
      for (Attempt attempt : call.attempts()) {
        attempt.place = nextPlace++;
        call.queuedShards += attempt.asked.size();
      }
    }
  }

  void answered(Attempt attempt) {
    if (attempt.urgent) {
      answeredUrgentPlace = Math.max(answeredUrgentPlace, attempt.place);
    } else {
      answeredPlace = Math.max(answeredPlace, attempt.place);
    }
  }

  /** Whether the peer has finished work that stood behind this. */
  boolean isOvertaken(Attempt attempt) {
    return attempt.place < answeredPlace || (attempt.urgent && attempt.place < answeredUrgentPlace);
  }

  /**
   * Forgets the calls that nobody waits for, and returns the age of the oldest work not begun.
   *
   * @param sweep whether to look at the old calls too that have no news
   */
  long review(boolean sweep, long nowNanos) {
    long oldestNanos = 0;
    queuedShards = 0;
    reviewed.clear();
    for (Call call : awaited) {
      long ageNanos = nowNanos - call.sentNanos();
      if (sweep || call.hasNews || (ageNanos < OLD_NANOS && !isUneventful(call, nowNanos))) {
        review(call);
      }
      queuedShards += call.queuedShards;
      oldestNanos = Math.max(oldestNanos, call.queuedShards > 0 ? call.waitedNanos(nowNanos) : 0);
    }
    awaited.removeIf(call -> call.open().isEmpty());
    return oldestNanos;
  }

  /** Whether a review could find anything to repeat. */
  boolean needsReview(long nowNanos) {
    for (int i = 0; i < awaited.size(); i++) {
      Call call = awaited.get(i);
      if (!call.isBackedUp && !isUneventful(call, nowNanos)) {
        return true;
      }
    }
    return false;
  }

  /** Whether it is young, and nothing is known of it yet. */
  private boolean isUneventful(Call call, long nowNanos) {
    return !call.isAnswered
        && nowNanos - call.sentNanos() < WaitEstimate.LATE_NANOS
        && !isOvertaken(call.attempts().getFirst());
  }

  /** Those that the last review looked at. */
  List<Call> reviewed() {
    return reviewed;
  }

  private void review(Call call) {
    reviewed.add(call);
    call.prune();
    call.hasNews = false;
    call.queuedShards = 0;
    for (Attempt attempt : call.open()) {
      if (isQueued(attempt)) {
        call.queuedShards += attempt.asked.size();
      }
    }
    owesCancel |= call.open().isEmpty() && !call.isFinished();
  }
}
