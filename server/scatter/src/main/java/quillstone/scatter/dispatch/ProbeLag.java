package quillstone.scatter.dispatch;

import java.util.ArrayDeque;

/**
 * How far a peer's replies trail its probes. On a slow link replies keep coming, so the peer is
 * never silent, but each answers an old request.
 */
final class ProbeLag {
  /** A stopped peer is probed for ever. So many reach back further than any limit. */
  private static final int MOST_KEPT = 8;

  private record Probe(long id, long sentNanos) {}

  private final ArrayDeque<Probe> unanswered = new ArrayDeque<>();
  private long tripNanos;

  void probed(long id, long nowNanos) {
    if (unanswered.size() == MOST_KEPT) {
      unanswered.removeFirst();
    }
    unanswered.addLast(new Probe(id, nowNanos));
  }

  /** Notes a reply to this request. One that names none answers every probe. */
  void heard(long id, long nowNanos) {
    while (!unanswered.isEmpty() && (id == 0 || unanswered.getFirst().id <= id)) {
      tripNanos = nowNanos - unanswered.removeFirst().sentNanos;
    }
  }

  /** How long the last answered probe took. */
  long tripNanos() {
    return tripNanos;
  }

  long nanos(long nowNanos) {
    return unanswered.isEmpty() ? 0 : nowNanos - unanswered.getFirst().sentNanos;
  }
}
