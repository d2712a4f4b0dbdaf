package quillstone.search;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;

/**
 * The searches that have had no turn yet, in order of arrival. Surveys and hedges go first: their
 * queries would otherwise stand in a long queue twice. Guarded by the scheduler's lock.
 *
 * <p>One that has waited away most of its time is <i>stale</i>, and runs only when no other waits.
 * A node that is offered more than it can do would otherwise finish every search just too late.
 */
final class ArrivalQueue {
  /** The last of so many parts of a search's time is for its answer's way back. */
  private static final int PARTS = 4;

  private record Waiting(ScheduledWork work, long staleFromNanos) {}

  private final Queue<Waiting> urgent = new ArrayDeque<>();
  private final Queue<Waiting> others = new ArrayDeque<>();
  private final Deque<ScheduledWork> stale = new ArrayDeque<>();

  void add(ScheduledWork work) {
    (work.kind().measures() || work.urgent() ? urgent : others)
        .add(new Waiting(work, work.remainingNanos() / PARTS));
  }

  /** One whose time is over comes first, since it ends at once and lets go of its snapshot. */
  ScheduledWork remove() {
    while (stale.isEmpty() || stale.getFirst().remainingNanos() >= 0) {
      Waiting next = (urgent.isEmpty() ? others : urgent).poll();
      if (next == null) {
        return stale.removeLast();
      } else if (next.work.remainingNanos() >= next.staleFromNanos) {
        return next.work;
      }
      stale.add(next.work);
    }
    return stale.removeFirst();
  }

  int size() {
    return urgent.size() + others.size() + stale.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }
}
