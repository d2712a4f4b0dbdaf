package quillstone.search;

import quillstone.index.segment.Segment;
import quillstone.model.search.Rescoring;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Search;
import quillstone.search.match.SegmentSearch;
import quillstone.search.match.TieBar;
import quillstone.search.match.WindowFilter;

/** Where a sort gets its scores: from the query, unless functions change them. */
interface WindowScores {
  static WindowScores of(Search search, WindowFilter.Factory filters) {
    Rescoring rescoring = search.rescoring();
    return rescoring == null || !ScoredTerms.hasScores(search)
        ? new WindowScores() {}
        : new FunctionScores(rescoring, filters);
  }

  default void startSegment(Segment segment) {}

  /** Removes from the window documents that surely do not match with this score or more. */
  default void narrow(SegmentSearch search, float bar) {
    search.narrowToScore(bar);
  }

  /** Comes once the window holds only matches, before any of them is scored. */
  default void startWindow(SegmentSearch search) {}

  /** The score of a document of the window, from the query's. */
  default float score(int doc, float queryScore) {
    return queryScore;
  }

  /** Gives the sink the query's scores of those matches that may pass the bar. */
  default void scoreAbove(SegmentSearch search, TieBar bar, SegmentSearch.ScoreSink sink) {
    search.scoreWindow(bar, sink);
  }
}
