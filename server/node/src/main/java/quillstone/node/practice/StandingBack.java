package quillstone.node.practice;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides whether a node that has started amid searches asks to be spared them while it practises.
 * Its fellows have done without it so far, and a search that reaches a cold node is often lost. If
 * the searches come all the same, the fellows are cold or full, so it gives up and serves. It
 * stands back only once. One thread notes, and any may ask.
 */
final class StandingBack {
  /** It is spared while it gets under this share of the most that it has got. */
  private static final double TRICKLE_SHARE = 0.25;

  /**
   * Searches that were under way reach it by then. Later ones are as new to its fellows, and its
   * operator has seen it green and gone on to the next node.
   */
  private static final long LONGEST_QUIET_NANOS = SECONDS.toNanos(5);

  private static final long LONGEST_UNSPARED_NANOS = SECONDS.toNanos(5);

  /** A node of four cores needs half of it. A rolling restart waits meanwhile. */
  private static final long LONGEST_NANOS = SECONDS.toNanos(180);

  private boolean possible;
  private long quietNanos;
  private long nanos;
  private long unsparedNanos;
  private double highestRate;
  private volatile boolean active;
  private volatile boolean spared;

  StandingBack(boolean possible) {
    this.possible = possible;
  }

  /** Takes a short while, whether searches came throughout it, and how many. */
  void note(long passedNanos, boolean searched, double searches) {
    if (!possible) {
      return;
    }
    if (!active && !searched) {
      quietNanos += passedNanos;
      possible = quietNanos < LONGEST_QUIET_NANOS;
      return;
    }
    double rate = searches / passedNanos;
    highestRate = Math.max(highestRate, rate);
    active = true;
    spared = !searched || rate < TRICKLE_SHARE * highestRate;
    nanos += passedNanos;
    unsparedNanos = spared ? 0 : unsparedNanos + passedNanos;
    if (unsparedNanos >= LONGEST_UNSPARED_NANOS || nanos >= LONGEST_NANOS) {
      end();
    }
  }

  void end() {
    possible = false;
    active = false;
    spared = false;
  }

  boolean isActive() {
    return active;
  }

  /** Whether the askers heed it, so that it has only what no other replica can take. */
  boolean isSpared() {
    return spared;
  }
}
