package quillstone.client;

/**
 * Allows hedges for a share of the calls. Savings above a small allowance fade in about two
 * seconds, so the burst that it permits grows with the rate. Owned by the client's thread.
 */
final class HedgeBudget {
  static final int ALLOWANCE = 10;

  private static final double FADE_NANOS = 2e9;

  private final double share;
  private double hedges = ALLOWANCE;
  private long lastCallNanos;

  HedgeBudget(double share) {
    this.share = share;
  }

  void earn(long nowNanos) {
    if (hedges > ALLOWANCE) {
      hedges = ALLOWANCE + (hedges - ALLOWANCE) * Math.exp((lastCallNanos - nowNanos) / FADE_NANOS);
    }
    hedges += share;
    lastCallNanos = nowNanos;
  }

  boolean trySpend() {
    if (hedges < 1) {
      return false;
    }
    hedges--;
    return true;
  }
}
