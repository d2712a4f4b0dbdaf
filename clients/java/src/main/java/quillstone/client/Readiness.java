package quillstone.client;

import java.util.BitSet;

/**
 * Which coordinators answer but cannot serve: one that is cut off from its cluster, or dead behind
 * a proxy. Such a one answers quickly, and would otherwise seem the least busy. It is avoided until
 * a probe finds it ready. Owned by the client's thread.
 */
final class Readiness {
  /** The least time between two probes of one coordinator. */
  static final long RECHECK_NANOS = 1_000_000_000;

  private final BitSet unready = new BitSet();
  private final BitSet failedLastWrite = new BitSet();
  private final BitSet toCheck = new BitSet();
  private final BitSet everChecked = new BitSet();
  private final long[] checkedAtNanos;

  Readiness(int coordinatorCount) {
    checkedAtNanos = new long[coordinatorCount];
  }

  /** If none is ready, there is no reason to prefer any. */
  boolean avoids(int index) {
    return unready.get(index) && unready.cardinality() < checkedAtNanos.length;
  }

  /** Two failures in a row bring a probe, as they may as well be the fault of their shards. */
  void wrote(int index, boolean failed) {
    if (failed && failedLastWrite.get(index)) {
      toCheck.set(index);
    }
    failedLastWrite.set(index, failed);
  }

  void found(int index, boolean ready) {
    unready.set(index, !ready);
    toCheck.set(index, !ready);
  }

  /** A coordinator that the caller must probe now, or {@link Router#NONE}. */
  int startCheck(long nowNanos) {
    if (checkedAtNanos.length == 1) {
      return Router.NONE;
    }
    for (int i = toCheck.nextSetBit(0); i >= 0; i = toCheck.nextSetBit(i + 1)) {
      if (!everChecked.get(i) || nowNanos - checkedAtNanos[i] >= RECHECK_NANOS) {
        everChecked.set(i);
        checkedAtNanos[i] = nowNanos;
        toCheck.set(i, unready.get(i));
        return i;
      }
    }
    return Router.NONE;
  }
}
