package quillstone.model.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** The queries that a search has beside its main one. None of them is scored. */
final class SideQueries {
  private SideQueries() {}

  static List<Query> of(Search search) {
    if (search.refinement() == null
        && search.facets().isEmpty()
        && search.fetch().highlights().isEmpty()) {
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
    var facets = new ArrayList<>(search.facets());
    facets.replaceAll(facet -> changed(facet, change));
    return new Search(
        search.query(),
        search.limit(),
        search.sort(),
        search.after(),
        search.countUpTo(),
        facets,
        search.fetch().withQueries(change),
        search.statistics(),
        search.from(),
        search.slice(),
        refinement == null ? null : refinement.withQueries(change),
        search.sharesCount(),
        search.closesLists(),
        search.outdatedBy());
  }

  private static Facet changed(Facet facet, UnaryOperator<Query> change) {
    return facet instanceof Facet.Filtered(Query filter, Facet inner)
        ? new Facet.Filtered(change.apply(filter), changed(inner, change))
        : facet;
  }
}
