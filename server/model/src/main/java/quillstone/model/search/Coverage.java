package quillstone.model.search;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;

/**
 * What an answer rests on.
 *
 * @param covered the shards that a proven replica searched in full
 * @param restoring those that answered, and whose restore has not ended. Once that has begun they
 *     are not covered
 * @param unconfirmedNames whether the search may have been meant for further collections
 * @param shortfall why shards are missing, where that is known
 */
public record Coverage(
    int shardCount,
    ShardSet covered,
    ShardSet restoring,
    boolean unconfirmedNames,
    @Nullable Shortfall shortfall) {
  public Coverage(int shardCount, ShardSet covered) {
    this(shardCount, covered, ShardSet.EMPTY, false, null);
  }

  public Coverage because(Shortfall why) {
    return new Coverage(shardCount, covered, restoring, unconfirmedNames, why);
  }

  public Coverage byUnconfirmedNames() {
    return new Coverage(shardCount, covered, restoring, true, shortfall);
  }

  public Coverage whileRestoring(boolean begun) {
    return new Coverage(
        shardCount, begun ? ShardSet.EMPTY : covered, covered, unconfirmedNames, shortfall);
  }

  /** That of an answer which rests on both. */
  public Coverage sharedWith(Coverage other) {
    return new Coverage(
        shardCount,
        covered.minus(other.missing()),
        restoring.union(other.restoring),
        unconfirmedNames || other.unconfirmedNames,
        shortfall != null ? shortfall : other.shortfall);
  }

  /** With the shards of another collection, numbered after these. */
  public Coverage followedBy(Coverage next) {
    return new Coverage(
        shardCount + next.shardCount,
        covered.union(next.covered.shifted(shardCount)),
        restoring.union(next.restoring.shifted(shardCount)),
        unconfirmedNames || next.unconfirmedNames,
        shortfall != null ? shortfall : next.shortfall);
  }

  /** Those that are missing only because their restore has more to write. */
  public ShardSet unfinished() {
    return restoring.isEmpty() ? restoring : restoring.minus(covered);
  }

  public boolean anyAnswered() {
    return !covered.isEmpty() || !restoring.isEmpty();
  }

  public ShardSet missing() {
    return ShardSet.range(0, shardCount).minus(covered);
  }

  public boolean partial() {
    return covered.size() < shardCount || unconfirmedNames;
  }
}
