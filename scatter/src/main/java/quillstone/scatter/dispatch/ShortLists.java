package quillstone.scatter.dispatch;

/**
 * Guesses how many of the best hits a peer can hold. Ids are hashed to shards, so the number is
 * binomial: a node with 3 shards of 1,000 is asked for 4 hits of the top 20, not for 20. The
 * coordinator sees when a guess was too low, and asks again.
 */
public final class ShortLists {
  /** At most this share of queries are asked again. */
  private static final double MISS_SHARE = 0.002;

  private int lastLimit;
  private double lastShare;
  private int lastLength;

  /** The hits to ask of a peer that has this share of the shards, or 0 for all. */
  public int length(int limit, double share) {
    if (limit != lastLimit || share != lastShare) {
      lastLimit = limit;
      lastShare = share;
      lastLength = shortestSafe(limit, share);
    }
    return lastLength;
  }

  private static int shortestSafe(int limit, double share) {
    double wanted = -StrictMath.log(MISS_SHARE * share);
    // A list that saves less than a quarter is not worth the risk.
    for (int length = (int) (limit * share) + 1; 4 * length <= 3 * limit; length++) {
      if (limit * divergence((double) length / limit, share) >= wanted) {
        return length;
      }
    }
    return 0;
  }

  /** By Chernoff's bound, a share of n draws reaches {@code seen} with chance exp(-n · this). */
  private static double divergence(double seen, double expected) {
    return seen * StrictMath.log(seen / expected)
        + (1 - seen) * StrictMath.log((1 - seen) / (1 - expected));
  }
}
