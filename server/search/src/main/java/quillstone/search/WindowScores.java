package quillstone.search;

import quillstone.index.segment.Segment;
import quillstone.model.search.Rescoring;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Task;
import quillstone.search.match.SegmentSearch;
import quillstone.search.match.TieBar;
import quillstone.search.match.WindowFilter;

/** Where a sort gets its scores: from the query, unless functions change them. */
interface WindowScores {
  static WindowScores of(Task.Rank task, WindowFilter.Factory filters) {
    Rescoring rescoring = task.search().rescoring();
    if (rescoring == null || !ScoredTerms.hasScores(task.search())) {
      return new WindowScores() {};
    }
    return rescoring.scored() == null
        ? new FunctionScores(rescoring, filters)
        : new PartScores(new Rescoring.Part.Changed(rescoring), filters, task.statistics());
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

  /** Gives the sink the query's scores of the window's documents, which all match. */
  default void scoreAll(SegmentSearch search, SegmentSearch.ScoreSink sink) {
    search.scoreWindow(sink);
  }

  /** Gives the sink the query's scores of those matches that may pass the bar. */
  default void scoreAbove(SegmentSearch search, TieBar bar, SegmentSearch.ScoreSink sink) {
    search.scoreWindow(bar, sink);
  }
}
