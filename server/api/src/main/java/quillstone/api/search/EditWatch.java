package quillstone.api.search;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import quillstone.model.search.Answer;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Finding;
import quillstone.model.search.Gate;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;

/**
 * Notices if a search counts a saved search whose query has been edited into one that is not known
 * to match. No later round can tell, since the edit may be undone by then. So the search counts
 * those too, in the same snapshot, by a facet that no answer shows. Any thread may call it.
 */
final class EditWatch {
  private final Query matches;
  private final Facet edited;
  private volatile boolean needed;
  private volatile boolean sawEdit;

  /**
   * @param edited finds those of the matches that now have no query which matched
   */
  EditWatch(Query matches, Query edited) {
    this.matches = matches;
    this.edited = new Facet.Filtered(edited, new Facet.Total());
  }

  boolean sawEdit() {
    return sawEdit;
  }

  Searches around(Searches inner) {
    return new Searches() {
      @Override
      public Gate gate() {
        return inner.gate();
      }

      @Override
      public CompletableFuture<Answer> search(
          Search search, boolean freshStatistics, long deadlineNanos) {
        // The number of all the matches rests on none of their fields, and hits have their own
        // check.
        // A search that follows one with facets may be for their top hits.
        if (!search.query().equals(matches)
            || search.refinement() != null
            || !search.facets().isEmpty()) {
          needed = true;
        }
        return needed
            ? watch(inner, search, freshStatistics, deadlineNanos)
            : inner.search(search, freshStatistics, deadlineNanos);
      }
    };
  }

  private CompletableFuture<Answer> watch(
      Searches inner, Search search, boolean freshStatistics, long deadlineNanos) {
    List<Facet> facets = Stream.concat(search.facets().stream(), Stream.of(edited)).toList();
    return inner
        .search(search.withFacets(facets), freshStatistics, deadlineNanos)
        .thenApply(answer -> answer instanceof Answer.Found found ? takeCount(found) : answer);
  }

  private Answer takeCount(Answer.Found found) {
    Finding.Ranked ranked = found.ranked();
    if (ranked.facets().getLast().size() > 0) {
      sawEdit = true;
    }
    List<FacetCounts> own = ranked.facets().subList(0, ranked.facets().size() - 1);
    return new Answer.Found(
        new Finding.Ranked(ranked.hits(), ranked.total(), ranked.totalExact(), own),
        found.coverage(),
        found.statistics(),
        found.cutTerms());
  }
}
