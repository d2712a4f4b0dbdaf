package quillstone.client;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The progress of a client's calls that time only silence. A proxy says nothing to a body that
 * waits for room, and a request that waits for a connection does not move either. Both queues serve
 * the oldest first, so the progress of one attempt is that of all behind it. That of much later
 * ones is not, or they would keep an attempt on a dead connection for ever. Owned by the client's
 * thread.
 */
final class PatientCalls {
  /** Twice the requests that can be out at one coordinator. */
  private static final int MOST_KEPT = 1 << 15;

  /** For each coordinator, when attempts last moved, by when they began. Both times ascend. */
  private final Map<Integer, NavigableMap<Long, Long>> moves = new HashMap<>();

  void moved(int coordinator, long begunNanos, long nowNanos) {
    NavigableMap<Long, Long> byStart = movesAt(coordinator);
    byStart.tailMap(begunNanos).clear();
    byStart.put(begunNanos, nowNanos);
    if (byStart.size() > MOST_KEPT) {
      byStart.pollFirstEntry();
    }
  }

  /** How long ago an attempt that had begun by that time last moved, or {@link Long#MAX_VALUE}. */
  long quietNanos(int coordinator, long begunByNanos, long nowNanos) {
    Map.Entry<Long, Long> last = movesAt(coordinator).floorEntry(begunByNanos);
    return last == null ? Long.MAX_VALUE : nowNanos - last.getValue();
  }

  private NavigableMap<Long, Long> movesAt(int coordinator) {
    return moves.computeIfAbsent(coordinator, _ -> new TreeMap<>());
  }
}
