package quillstone.search;

import java.util.List;
import quillstone.model.search.FacetCounts;

/** The part of a search that finds its hits, before their text is fetched. */
interface HitScan {
  /** What has been counted of the matches. */
  record Counts(long total, boolean isExact, List<FacetCounts> facets) {
    static final Counts NONE = new Counts(0, false, List.of());
  }

  /** Does a little. False once there was nothing left. */
  boolean scanSome();

  boolean isWorthSplitting();

  /** The best first. */
  List<HitCollector.Candidate> hits();

  Counts counts();
}
