package quillstone.search.facet;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.Segment;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.search.match.WindowFilter;

/** Counts a search's matches for its facets, and then leaves those that its post filter wants. */
public final class MatchCounter {
  private final FilteredFacets facets;
  private final @Nullable WindowFilter postFilter;

  public MatchCounter(Search search, WindowFilter.Factory filters, BucketTables tables) {
    facets = new FilteredFacets(search.facets(), filters, new CountContext(filters, tables));
    Query filter = search.postFilter();
    postFilter = filter == null ? null : filters.of(filter);
  }

  /** The windows of a segment come one after another. */
  public void countAndFilter(Segment segment, DocWindow matches) {
    if (matches.isEmpty()) {
      return;
    }
    facets.count(segment, matches);
    if (postFilter != null) {
      postFilter.retainMatches(segment, matches);
    }
  }

  public List<FacetCounts> finish() {
    List<FacetCounts> all = facets.finish();
    long bytes = 0;
    for (FacetCounts counts : all) {
      bytes += counts.heapBytes();
    }
    FacetCounter.checkResult(bytes);
    return all;
  }
}
