package quillstone.search;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The searches that have had no turn yet, in order of arrival. Surveys and hedges go first: their
 * queries would otherwise stand in a long queue twice. Guarded by the scheduler's lock.
 */
final class ArrivalQueue {
  private final Queue<ScheduledWork> urgent = new ArrayDeque<>();
  private final Queue<ScheduledWork> others = new ArrayDeque<>();

  void add(ScheduledWork work) {
    (work.kind().measures() || work.urgent() ? urgent : others).add(work);
  }

  ScheduledWork remove() {
    return (urgent.isEmpty() ? others : urgent).remove();
  }

  int size() {
    return urgent.size() + others.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }
}
