package quillstone.control.server;

import java.util.HashSet;
import java.util.Set;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;

/**
 * Rations the whole states that starting nodes need. With a thousand members each takes 100 KB and
 * a millisecond, and all may ask at once. One that is put off asks again with its next heartbeat.
 */
final class WholeStates {
  /** For each member that a state lists. So a controller serves a thousand nodes in 10 s. */
  private static final long NANOS_PER_MEMBER = 10_000;

  /** How far ahead of that pace it may run. */
  private static final long BURST_NANOS = 40_000_000;

  private static final int TICKS_BETWEEN_REPEATS = 4;

  private final Loop loop;

  /** Heartbeats that were queued meanwhile must not each fetch the state again. */
  private final Set<NodeId> sentLately = new HashSet<>();

  private long paidUntilNanos;
  private long ticks;

  WholeStates(Loop loop) {
    this.loop = loop;
    this.paidUntilNanos = loop.nanos();
  }

  /** Whether the node may be sent one now, which then counts as done. */
  boolean grant(NodeId node, int members) {
    long owedNanos = Math.max(0, paidUntilNanos - loop.nanos());
    if (owedNanos > BURST_NANOS || !sentLately.add(node)) {
      return false;
    }
    paidUntilNanos = loop.nanos() + owedNanos + members * NANOS_PER_MEMBER;
    return true;
  }

  void tick() {
    if (++ticks % TICKS_BETWEEN_REPEATS == 0) {
      sentLately.clear();
    }
  }
}
