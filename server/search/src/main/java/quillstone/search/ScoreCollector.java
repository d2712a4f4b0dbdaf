package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Segment;
import quillstone.model.schema.Mapping;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;
import quillstone.search.match.ScoredDoc;
import quillstone.search.match.SegmentSearch;
import quillstone.search.match.TopScores;

/**
 * The best hits by score, and then by id.
 *
 * @param sorted whether the search names that order, so that hits carry its values
 * @param allTie whether the query gives one score to all its matches
 */
record ScoreCollector(TopScores top, boolean sorted, boolean allTie) implements HitCollector {
  private static final List<SortKey> SCORE_THEN_ID =
      List.of(new SortKey(SortKey.SCORE, true), new SortKey(SortKey.ID, false));

  /** Null if the search wants its hits in another order. */
  static @Nullable ScoreCollector of(Mapping mapping, Search search, ScoreFloor floor) {
    boolean allTie = ConstantScores.holdFor(search.query(), mapping);
    if (search.sort().isEmpty() || search.limit() == 0) {
      return new ScoreCollector(new TopScores(search.limit(), floor), false, allTie);
    }
    List<Value> after = search.after();
    ScoreFloor earlierPages =
        after != null
                && after.getFirst() instanceof Value.Score(float score)
                && score >= 0
                && after.getLast() instanceof Value.Text(String id)
            ? new ScoreFloor(score, id)
            : null;
    return search.sort().equals(SCORE_THEN_ID) && (after == null || earlierPages != null)
        ? new ScoreCollector(
            new TopScores(search.limit(), ScoreFloor.NONE, earlierPages), true, allTie)
        : null;
  }

  @Override
  public boolean startSegment(Segment segment, SegmentSearch search) {
    return allTie && search.rankInIdOrder(top);
  }

  @Override
  public float barScore() {
    return top.barScore();
  }

  @Override
  public TopScores topForPasses() {
    return top;
  }

  @Override
  public boolean startsEachSegment() {
    return allTie;
  }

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
      List<Value> values =
          sorted
              ? List.of(new Value.Score(hit.score()), new Value.Text(new String(hit.id(), UTF_8)))
              : List.of();
      hits.add(new Candidate(hit.segment(), hit.doc(), hit.score(), values));
    }
    return hits;
  }
}
