package quillstone.api.search;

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
    SearchPolicy policy) {}
