package quillstone.api.search;

import java.time.Duration;
import java.util.List;
import quillstone.model.search.Search;

/**
 * A parsed search: what the shards are asked, and how the answer is shown.
 *
 * @param aggregations those that have a facet have it in the same order in the search
 */
record SearchRequest(
    Search search,
    int from,
    boolean showTotal,
    Sorting sorting,
    List<Aggregation> aggregations,
    boolean typedKeys,
    Policy policy) {

  /** How the search is run. */
  record Policy(Duration timeout, boolean freshStatistics, boolean allowPartial) {
    Policy withTimeout(Duration other) {
      return new Policy(other, freshStatistics, allowPartial);
    }
  }
}
