package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Segment;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;
import quillstone.search.match.ScoredDoc;
import quillstone.search.match.SegmentSearch;
import quillstone.search.match.TopScores;

/**
 * The best hits by score, and then by id. A sort by id alone is that order if all scores are made
 * equal, and a page of it then costs what its hits do, however large the segments are.
 *
 * @param sort the order as the search names it, whose values hits carry
 * @param allTie whether the query gives one score to all its matches
 */
record ScoreCollector(TopScores top, List<SortKey> sort, boolean allTie) implements HitCollector {
  private static final List<SortKey> SCORE_THEN_ID =
      List.of(new SortKey(SortKey.SCORE, true), new SortKey(SortKey.ID, false));

  private static final List<SortKey> BY_ID = SCORE_THEN_ID.subList(1, 2);

  /** The query whose scores are to be collected. */
  static Query scoredQuery(Mapping mapping, Search search) {
    return goesById(mapping, search) ? new Query.ConstantScore(matched(search)) : matched(search);
  }

  /** With no facet to count, a post filter is one more clause. */
  private static Query matched(Search search) {
    Query filter = search.postFilter();
    return filter == null || filtersWindows(search)
        ? search.query()
        : new Query.Bool(List.of(search.query()), List.of(), List.of(filter), List.of(), 0);
  }

  /** Whether only the windows show which matches may be hits. */
  private static boolean filtersWindows(Search search) {
    return search.postFilter() != null && !search.facets().isEmpty();
  }

  private static boolean goesById(Mapping mapping, Search search) {
    return search.sort().equals(BY_ID)
        && (search.after() == null || search.after().getFirst() instanceof Value.Text)
        && !filtersWindows(search)
        && ConstantScores.holdFor(new Query.ConstantScore(matched(search)), mapping);
  }

  /** Null if the search wants its hits in another order. */
  static @Nullable ScoreCollector of(Mapping mapping, Search search, ScoreFloor floor) {
    boolean rescores = search.rescoring() != null && ScoredTerms.hasScores(search);
    if (rescores || (search.limit() > 0 && search.collapse() != null)) {
      return null;
    }
    boolean allTie = !filtersWindows(search) && ConstantScores.holdFor(matched(search), mapping);
    if (search.sort().isEmpty() || search.limit() == 0) {
      return new ScoreCollector(new TopScores(search.limit(), floor), List.of(), allTie);
    }
    List<Value> after = search.after();
    if (goesById(mapping, search)) {
      ScoreFloor shown =
          after != null && after.getFirst() instanceof Value.Text(String id)
              ? new ScoreFloor(1, id)
              : null;
      return new ScoreCollector(new TopScores(search.limit(), ScoreFloor.NONE, shown), BY_ID, true);
    }
    ScoreFloor earlierPages =
        after != null
                && after.getFirst() instanceof Value.Score(float score)
                && score >= 0
                && after.getLast() instanceof Value.Text(String id)
            ? new ScoreFloor(score, id)
            : null;
    return search.sort().equals(SCORE_THEN_ID) && (after == null || earlierPages != null)
        ? new ScoreCollector(
            new TopScores(search.limit(), ScoreFloor.NONE, earlierPages), SCORE_THEN_ID, allTie)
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
      hits.add(candidate(hit));
    }
    return hits;
  }

  private Candidate candidate(ScoredDoc hit) {
    if (sort.isEmpty()) {
      return new Candidate(hit.segment(), hit.doc(), hit.score(), List.of());
    }
    var id = new Value.Text(new String(hit.id(), UTF_8));
    return sort.equals(BY_ID)
        ? new Candidate(hit.segment(), hit.doc(), Float.NaN, List.of(id))
        : new Candidate(
            hit.segment(), hit.doc(), hit.score(), List.of(new Value.Score(hit.score()), id));
  }
}
