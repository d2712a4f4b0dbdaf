package quillstone.search.match;

import quillstone.index.segment.T;
import java.util.List;
import java.util.ArrayList;
/**
 * Estimates what all the passes that are left will cost, by choosing them without reading any. Each
 * of several middling words is cheap enough for a pass, where all together are not.
 */
final class PassForecast {
  /** The bar mostly ends this much higher than the first few passes leave it. */
  private static final double LIKELY_RISE = T.d("rise", 1.05);

  /** A candidate is looked up in about this share of the clauses that are not spent. */
  private static final double LOOKUPS_PER_LEAF = T.d("lpl", 0.25);

  private PassForecast() {}

  /**
   * Whether they take more look-ups than this. It leaves the bounds as they were.
   *
   * @param ranges see {@link PassChooser#reset}
   */
  static boolean exceeds(double most, Matcher root, double need, int ranges) {
    var clauses = new ArrayList<>(List.of(root));
    int leaves = 0;
    for (int i = 0; i < clauses.size(); i++) {
      Matcher clause = clauses.get(i);
      leaves += clause.isSpent() || clauses.addAll(clause.addends()) ? 0 : 1;
    }
    float[] bounds = new float[clauses.size()];
    for (int i = 0; i < bounds.length; i++) {
      bounds[i] = clauses.get(i).bound;
    }
    double cost = spend(root, LIKELY_RISE * need, ranges, leaves, most);
    for (int i = 0; i < bounds.length; i++) {
      clauses.get(i).bound = bounds[i];
    }
    return cost > most;
  }

  private static double spend(Matcher root, double need, int ranges, int leaves, double most) {
    var chooser = new PassChooser();
    double cost = 0;
    for (int unspent = leaves; cost <= most && root.findBound(false) >= need; ) {
      chooser.reset(ranges);
      root.propose(chooser, need, 1);
      GroupMatcher driver = chooser.driver;
      if (driver == null) {
        return Double.POSITIVE_INFINITY;
      }
      cost += chooser.ownWork * Math.max(1, LOOKUPS_PER_LEAF * (unspent + 1));
      driver.bound = chooser.tier == null ? Matcher.NO_MATCH : driver.boundBelow(chooser.tier);
      unspent -= chooser.tier == null ? 1 : 0;
    }
    return cost;
  }
}
