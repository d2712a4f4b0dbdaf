package quillstone.search.remember;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.ScoreFloor;
import quillstone.search.match.ScoredDoc;

/** What a remembered ranking says of one snapshot, under one search's statistics. */
public final class RecalledRanking {
  /** This share of a query's highest possible score outweighs the rounding of two rankings. */
  private static final double ROUNDING = 1e-4;

  private final RememberedRanking ranking;
  private final int[] factors;

  /** For each of the ranking's segments, its view if the ranking holds for that. */
  private final @Nullable SegmentView[] views;

  private final List<SegmentView> uncovered;

  RecalledRanking(
      RememberedRanking ranking,
      int[] factors,
      @Nullable SegmentView[] views,
      List<SegmentView> uncovered) {
    this.ranking = ranking;
    this.factors = factors;
    this.views = views;
    this.uncovered = uncovered;
  }

  public ShardSet shards() {
    return ranking.shards();
  }

  public List<SegmentView> covered() {
    var covered = new ArrayList<SegmentView>(views.length);
    for (SegmentView view : views) {
      if (view != null) {
        covered.add(view);
      }
    }
    return covered;
  }

  public List<SegmentView> uncovered() {
    return uncovered;
  }

  /** Whether the statistics are the same, and so the scores. */
  public boolean hasPresentScores() {
    return Arrays.equals(ranking.factors(), factors);
  }

  /**
   * It has every live document of its shards in the covered views that this floor admits now.
   *
   * @param ceiling gives the sum of the query's weights
   */
  public ScoreFloor completeTo(DoubleSupplier ceiling) {
    float bar = ranking.bar();
    if (bar == 0 && !ranking.cutsTies()) {
      return ScoreFloor.NONE;
    }
    if (!hasPresentScores()) {
      double growth = ScoreFactors.mostGrowth(ranking.factors(), factors);
      double formerCeiling =
          ceiling.getAsDouble() * ScoreFactors.mostGrowth(factors, ranking.factors());
      float most = (float) (growth * (bar + ROUNDING * formerCeiling));
      return ScoreFloor.of(Float.isNaN(most) ? Float.POSITIVE_INFINITY : Math.nextUp(most));
    }
    return ranking.cutsTies() ? lastKnownTie() : ScoreFloor.of(bar);
  }

  /** How many of its hits scored so much. Most that have gone since will be found elsewhere. */
  public int countFrom(float score) {
    int count = ranking.docs().length;
    while (count > 0 && ranking.score(count - 1) < score) {
      count--;
    }
    return count;
  }

  /** Its hits that are live in the covered views, with the scores that they had, the best first. */
  public List<ScoredDoc> liveHits() {
    var hits = new ArrayList<ScoredDoc>(ranking.docs().length);
    for (int i = 0; i < ranking.docs().length; i++) {
      SegmentView view = viewOf(i);
      if (view != null && !view.deletions().contains(ranking.doc(i))) {
        hits.add(new ScoredDoc(view.segment(), ranking.doc(i), ranking.score(i)));
      }
    }
    return hits;
  }

  /** No id is remembered, so it is read from a segment that is still there. */
  private ScoreFloor lastKnownTie() {
    for (int i = ranking.docs().length - 1; i >= 0 && ranking.score(i) == ranking.bar(); i--) {
      SegmentView view = viewOf(i);
      if (view != null) {
        return new ScoreFloor(ranking.bar(), new String(view.segment().id(ranking.doc(i)), UTF_8));
      }
    }
    return ScoreFloor.of(Math.nextUp(ranking.bar()));
  }

  private @Nullable SegmentView viewOf(int hit) {
    int place = ranking.segment(hit);
    return place < 0 ? null : views[place];
  }
}
