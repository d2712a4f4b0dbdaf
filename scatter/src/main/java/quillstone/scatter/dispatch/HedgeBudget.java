package quillstone.scatter.dispatch;

/**
 * The shard searches that one asker may repeat in one copyset. With one budget for all copysets, a
 * busy one would spend the others' share on making itself busier.
 */
final class HedgeBudget {
  /** Slow shards need a hundredth. The rest is for nodes that stall briefly. */
  private static final double SHARE = 0.1;

  /** At 2,500 queries a second for each asker, this is all the work of 16 ms. */
  private static final int SAVED_QUERIES = 40;

  private final double most;
  private double saved;

  HedgeBudget(int copysetShards) {
    most = (double) SAVED_QUERIES * copysetShards;
    saved = most;
  }

  /** Notes shard searches that were needed anyway. */
  void earn(int shards) {
    saved = Math.min(most, saved + SHARE * shards);
  }

  boolean trySpend(int shards) {
    boolean enough = saved >= shards;
    saved -= enough ? shards : 0;
    return enough;
  }
}
