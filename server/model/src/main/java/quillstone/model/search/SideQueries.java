package quillstone.model.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** The queries that a search has beside its main one. None of them is scored. */
final class SideQueries {
  private SideQueries() {}

  static List<Query> of(Search search) {
    if (search.refinement() == null) {
      return List.of();
    }
    var queries = new ArrayList<Query>();
    var _ =
        changed(
            search,
            query -> {
              queries.add(query);
              return query;
            });
    return queries;
  }

  static Search changed(Search search, UnaryOperator<Query> change) {
    Refinement refinement = search.refinement();
    return refinement == null ? search : search.refinedBy(refinement.withQueries(change));
  }
}
