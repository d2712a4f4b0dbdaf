package quillstone.search;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.Segment;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.Rescoring;
import quillstone.model.search.ScoreCurve;
import quillstone.search.account.SearchAccount;
import quillstone.search.match.SegmentSearch;
import quillstone.search.match.TieBar;
import quillstone.search.match.WindowFilter;

/**
 * The scores of a {@link Rescoring}. The highest boost in a segment says what the query must score
 * for a match to be a hit, and the query skips the rest as it does without functions. A function is
 * worked out only where its bound leaves the match a chance.
 */
final class FunctionScores implements WindowScores {
  private final Rescoring rescoring;
  private final Mapping mapping;
  private final SearchAccount account;

  // For each function. The windows hold the documents that its filter matches.
  private final @Nullable WindowFilter[] filters;
  private final @Nullable DocWindow[] windows;
  private final @Nullable SegmentCurve[] curves;
  private final double[] values;

  private @Nullable Segment segment;
  private double highestBoost;

  // The latest bar, and the least score of the query that can reach it.
  private float knownBar;
  private float knownNeed;

  FunctionScores(Rescoring rescoring, WindowFilter.Factory factory) {
    this.rescoring = rescoring;
    mapping = factory.collection().mapping();
    account = factory.account();
    values = new double[rescoring.functions().size()];
    account.charge((long) SegmentCurve.HEAP_BYTES * values.length);
    filters = new WindowFilter[values.length];
    windows = new DocWindow[values.length];
    curves = new SegmentCurve[values.length];
    for (int i = 0; i < values.length; i++) {
      Query filter = rescoring.functions().get(i).filter();
      if (filter != null) {
        account.charge(4 * DocWindow.bytesOf(DocWindow.MAX_DOCS));
        filters[i] = factory.of(filter);
        windows[i] = new DocWindow(0, DocWindow.MAX_DOCS);
      }
    }
  }

  @Override
  public void startSegment(Segment next) {
    segment = next;
    for (int i = 0; i < values.length; i++) {
      ScoreCurve curve = rescoring.functions().get(i).curve();
      SegmentCurve bound = curve == null ? null : new SegmentCurve(curve, mapping, next);
      curves[i] = bound;
      values[i] = bound == null ? 1 : bound.highest;
    }
    highestBoost = rescoring.highestBoost(values);
    knownBar = Float.NaN;
  }

  @Override
  public void narrow(SegmentSearch search, float bar) {
    float need = needOf(bar);
    if (Float.isInfinite(need)) {
      search.window().clear();
    } else {
      search.narrowToScore(need);
    }
  }

  @Override
  public void startWindow(SegmentSearch search) {
    DocWindow matches = search.window();
    for (int i = 0; i < values.length; i++) {
      DocWindow own = windows[i];
      if (own != null) {
        own.cover(matches.from(), matches.to());
        own.clear();
        own.addAll(matches);
        requireNonNull(filters[i]).retainMatches(requireNonNull(segment), own);
      }
    }
  }

  @Override
  public float score(int doc, float queryScore) {
    return rescoring.score(queryScore, boost(doc, true));
  }

  @Override
  public void scoreAbove(SegmentSearch search, TieBar bar, SegmentSearch.ScoreSink sink) {
    var ofQuery =
        new TieBar() {
          @Override
          public float score() {
            return Math.min(needOf(bar.score()), Float.MAX_VALUE);
          }

          @Override
          public void retainWinners(DocWindow window) {}
        };
    search.scoreWindow(
        ofQuery,
        (doc, queryScore) -> {
          if (rescoring.score(queryScore, boost(doc, false)) >= bar.score()) {
            sink.accept(doc, queryScore);
          }
        });
  }

  /** It is infinite if no score of the query will do. */
  private float needOf(float bar) {
    if (bar != knownBar) {
      knownBar = bar;
      knownNeed =
          Float.intBitsToFloat(
              Bisection.first(
                  0,
                  Float.floatToIntBits(Float.POSITIVE_INFINITY),
                  bits -> !(rescoring.score(Float.intBitsToFloat(bits), highestBoost) < bar)));
    }
    return knownNeed;
  }

  /** The document's boost, or else no less than that. */
  private double boost(int doc, boolean exactly) {
    account.poll(values.length);
    for (int i = 0; i < values.length; i++) {
      DocWindow applies = windows[i];
      SegmentCurve curve = curves[i];
      if (applies != null && !applies.contains(doc)) {
        values[i] = Double.NaN;
      } else if (curve == null) {
        values[i] = 1;
      } else {
        double bound = exactly ? Double.POSITIVE_INFINITY : curve.bound(doc);
        values[i] = Double.isFinite(bound) ? bound : curve.value(doc, account);
      }
    }
    return rescoring.boost(values);
  }
}
