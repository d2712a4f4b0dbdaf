package quillstone.engine.search;

import java.util.ArrayList;
import java.util.List;
import quillstone.engine.match.ScoredDoc;
import quillstone.engine.match.SegmentSearch;
import quillstone.engine.match.TopScores;

/** The hits of a search that names no sort. */
record ScoreCollector(TopScores top) implements HitCollector {
  @Override
  public void collectMatches(SegmentSearch search) {
    search.rankWindow(top);
  }

  @Override
  public void collectAmong(SegmentSearch search) {
    search.rankWindow(top);
  }

  @Override
  public List<Candidate> hits() {
    var hits = new ArrayList<Candidate>();
    for (ScoredDoc hit : top.hits()) {
      byte[] id = hit.segment().id(hit.doc());
      hits.add(new Candidate(hit.segment(), hit.doc(), id, hit.score(), List.of()));
    }
    return hits;
  }
}
