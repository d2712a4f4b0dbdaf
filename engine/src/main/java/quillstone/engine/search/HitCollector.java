package quillstone.engine.search;

import java.util.List;
import quillstone.engine.match.SegmentSearch;
import quillstone.engine.segment.Segment;
import quillstone.model.search.Value;

/** Keeps the best hits of the windows that it is shown. */
interface HitCollector {
  /** A document among the best, before its text has been fetched. */
  record Candidate(Segment segment, int doc, byte[] id, float score, List<Value> sortValues) {}

  /** The windows that follow are this segment's. */
  default void startSegment(Segment segment) {}

  /** Takes the hits of a window that holds exactly its matches, and leaves the window undefined. */
  void collectMatches(SegmentSearch search);

  /** The same for a window that holds all its live documents. It passes over all but the hits. */
  void collectAmong(SegmentSearch search);

  /** The best first. */
  List<Candidate> hits();
}
