package quillstone.engine.search;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The searches that have had no turn yet, in order of arrival. Surveys go first: their queries have
 * yet to be ranked, and would otherwise stand in a long queue twice. Guarded by the scheduler's
 * lock.
 */
final class ArrivalQueue {
  private final Queue<ScheduledWork> surveys = new ArrayDeque<>();
  private final Queue<ScheduledWork> rankings = new ArrayDeque<>();

  void add(ScheduledWork work) {
    (work.kind().measures() ? surveys : rankings).add(work);
  }

  ScheduledWork remove() {
    return (surveys.isEmpty() ? rankings : surveys).remove();
  }

  int size() {
    return surveys.size() + rankings.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }
}
