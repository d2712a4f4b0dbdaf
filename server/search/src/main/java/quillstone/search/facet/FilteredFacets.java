package quillstone.search.facet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.Segment;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Query;
import quillstone.search.match.WindowFilter;

/**
 * Facets as a tree of their filters, so that each filter is matched once for all that it covers. A
 * facet that is asked for twice is counted once.
 */
final class FilteredFacets {
  private record Branch(Query query, WindowFilter filter, FilteredFacets facets) {}

  private final List<Facet> facets;

  /** Those that have no further filter, and look at each match. */
  private final List<Facet> plain = new ArrayList<>();

  private final FacetCounter counter;
  private final List<Branch> branches = new ArrayList<>();
  private final Map<Facet, WindowCounter> byWindow = new LinkedHashMap<>();

  FilteredFacets(List<Facet> facets, WindowFilter.Factory filters, CountContext context) {
    this.facets = facets;
    var byFilter = new LinkedHashMap<Query, List<Facet>>();
    for (Facet facet : facets) {
      if (facet instanceof Facet.Filtered(Query filter, Facet inner)) {
        byFilter.computeIfAbsent(filter, _ -> new ArrayList<>()).add(inner);
      } else if (byWindow.computeIfAbsent(facet, _ -> WindowCounter.of(facet, context)) == null
          && !plain.contains(facet)) {
        plain.add(facet);
      }
    }
    byFilter.forEach(
        (query, inner) ->
            branches.add(
                new Branch(query, filters.of(query), new FilteredFacets(inner, filters, context))));
    counter = new FacetCounter(plain, context);
  }

  /** It leaves the window as it is. */
  void count(Segment segment, DocWindow matches) {
    for (WindowCounter each : byWindow.values()) {
      each.count(segment, matches);
    }
    if (!plain.isEmpty()) {
      counter.count(segment, matches);
    }
    for (Branch branch : branches) {
      DocWindow kept = matches.spareCopyOf(matches);
      branch.filter.retainMatches(segment, kept);
      if (!kept.isEmpty()) {
        branch.facets.count(segment, kept);
      }
    }
  }

  /** In the order of the facets. */
  List<FacetCounts> finish() {
    List<FacetCounts> own = counter.finish();
    var byFilter = new HashMap<Query, Iterator<FacetCounts>>();
    branches.forEach(branch -> byFilter.put(branch.query, branch.facets.finish().iterator()));
    var all = new ArrayList<FacetCounts>(facets.size());
    for (Facet facet : facets) {
      all.add(
          switch (facet) {
            case Facet.Filtered(Query filter, _) -> requireNonNull(byFilter.get(filter)).next();
            case Facet _ when byWindow.containsKey(facet) ->
                requireNonNull(byWindow.get(facet)).finish();
            default -> own.get(plain.indexOf(facet));
          });
    }
    return all;
  }
}
