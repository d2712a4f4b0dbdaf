package quillstone.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Segment;
import quillstone.model.search.Value;
import quillstone.search.match.SegmentSearch;
import quillstone.search.match.TopScores;

/** Keeps the best hits of the windows that it is shown. */
interface HitCollector {
  /** A document among the best, before its text has been fetched. */
  record Candidate(Segment segment, int doc, float score, List<Value> sortValues) {}

  /** No match with a lower score is wanted. */
  default float barScore() {
    return 0;
  }

  /** The hits, if passes can find them. */
  default @Nullable TopScores topForPasses() {
    return null;
  }

  /** Whether {@link #startSegment} may take a segment's hits. */
  default boolean startsEachSegment() {
    return true;
  }

  /** Begins a segment. True if it has already taken the hits, and so needs none of its windows. */
  boolean startSegment(Segment segment, SegmentSearch search);

  /** Takes the hits of a window that holds exactly its matches, and leaves the window undefined. */
  void collectMatches(SegmentSearch search);

  /** The same for a window that holds all its live documents. It passes over all but the hits. */
  void collectAmong(SegmentSearch search);

  /** The best first. */
  List<Candidate> hits();
}
