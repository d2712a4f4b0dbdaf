package quillstone.search.match;

import static jdk.incubator.vector.VectorOperators.F2D;
import static quillstone.index.segment.Vectors.DOUBLES;
import static quillstone.index.segment.Vectors.INTS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.ScoreSums;
import quillstone.search.program.Bm25Formula;

/** Lucene's BM25 for one term or phrase, and its bounds from the impacts of one segment's field. */
final class Bm25 {
  /** The part that is the same in every segment. */
  record Weight(float weight, float k1, float b, float averageLength) {}

  /** Its fields are final, so threads may share it with no lock. */
  private static final class Curve {
    final float densityFactor;
    final int[] parts = new int[ImpactScale.MAX + 1];

    Curve(float densityFactor) {
      this.densityFactor = densityFactor;
      for (int impact = ImpactScale.MIN; impact <= ImpactScale.MAX; impact++) {
        double share = 1 - 1 / (1 + (double) ImpactScale.maxDensity(impact) * densityFactor);
        // However small a score is, its rounding error is a share of the weight.
        parts[impact] =
            Math.min(ScoreSums.CURVE_PARTS, (int) (share * ScoreSums.CURVE_PARTS + 1.1));
      }
    }
  }

  private static final int CURVE_BITS = 8;
  private static final @Nullable Curve[] CURVES = new Curve[1 << CURVE_BITS];

  /** More than rounding can move a density. */
  private static final float MARGIN = 1.000_01f;

  final FieldIndex field;
  final float weight;
  private final float k1;
  private final float b;
  private final float averageLength;

  /** The score is at most {@code weight * x / (1 + x)}, where x is the density times this. */
  final float densityFactor;

  Bm25(Weight given, FieldIndex field) {
    this(given, field, 1);
  }

  /** For a clause that may occur so many times as often as a posting's term. */
  Bm25(Weight given, FieldIndex field, int times) {
    this.field = field;
    weight = given.weight;
    k1 = given.k1;
    b = given.b;
    averageLength = given.averageLength;
    densityFactor =
        times * MARGIN * Math.max(1, averageLength / field.impactScale().averageLength()) / k1;
  }

  float scoreDoc(int doc, float frequency) {
    return score(frequency, field.norm(doc));
  }

  /** No posting with this impact scores more. */
  float boundOfImpact(int impact) {
    return weight - weight / (1 + ImpactScale.maxDensity(impact) * densityFactor);
  }

  /** For each impact, its bound in parts of the weight. The caller must not change it. */
  int[] curve() {
    // The terms of a field share one curve, and so do most searches of a segment.
    int slot = (Float.floatToRawIntBits(densityFactor) * 0x9E3779B9) >>> -CURVE_BITS;
    Curve curve = CURVES[slot];
    if (curve == null || curve.densityFactor != densityFactor) {
      curve = new Curve(densityFactor);
      CURVES[slot] = curve;
    }
    return curve.parts;
  }

  /** Sets each of the batch's scores to {@link #boundOfImpact} of its impact. */
  void boundAll(DocBatch batch) {
    for (int i = 0; i < batch.size; i += INTS.length()) {
      FloatVector densities = ImpactScale.maxDensities(IntVector.fromArray(INTS, batch.impacts, i));
      FloatVector weights = densities.broadcast(weight);
      FloatVector bounds = weights.sub(weights.div(densities.mul(densityFactor).add(1)));
      ((DoubleVector) bounds.convertShape(F2D, DOUBLES, 0)).intoArray(batch.scores, i);
      ((DoubleVector) bounds.convertShape(F2D, DOUBLES, 1))
          .intoArray(batch.scores, i + DOUBLES.length());
    }
  }

  /** Bounds so many documents, whose indexes and impacts the batch lists. */
  void boundImpacts(DocBatch batch, int present) {
    for (int p = 0; p < present; p++) {
      batch.scores[batch.indexes[p]] = boundOfImpact(batch.impacts[p]);
    }
  }

  /**
   * Scores the same documents by the highest frequencies that their impacts and lengths allow.
   * Returns for how many a lower one is possible, and moves their indexes to the front.
   */
  int scoreImpacts(DocBatch batch, int present) {
    int[] norms = batch.counts;
    for (int p = 0; p < present; p++) {
      norms[p] = field.norm(batch.docs[batch.indexes[p]]);
    }
    ImpactScale scale = field.impactScale();
    int doubts = 0;
    for (int p = 0; p < present; p++) {
      int i = batch.indexes[p];
      int impact = batch.impacts[p];
      int frequency = scale.maxFrequency(impact, norms[p]);
      batch.scores[i] = score(frequency, norms[p]);
      batch.indexes[p] = batch.indexes[doubts];
      batch.indexes[doubts] = i;
      doubts += scale.isMinFrequency(frequency, impact, norms[p]) ? 0 : 1;
    }
    return doubts;
  }

  /** No posting with a lower impact scores more than this in a document with this norm. */
  int firstImpactAbove(float score, int norm) {
    ImpactScale scale = field.impactScale();
    return Bisection.first(
        ImpactScale.MIN,
        ImpactScale.MAX + 1,
        impact -> score(scale.maxFrequency(impact, norm), norm) > score);
  }

  /** No posting with a lower impact meets the need. */
  int minImpact(double need) {
    // However small a score is, its rounding error is a share of the weight.
    double least = need - 4 * Math.ulp(weight);
    return least > 0
        ? ImpactScale.impactOf((float) (least / Math.max(0, weight - least) / densityFactor))
        : ImpactScale.MIN;
  }

  /** The lowest impact whose bound is above this score. It may be more than the highest. */
  int firstImpactAbove(float score) {
    int impact = minImpact(score);
    while (impact <= ImpactScale.MAX && boundOfImpact(impact) <= score) {
      impact++;
    }
    return impact;
  }

  float score(float frequency, int norm) {
    return Bm25Formula.score(weight, frequency, Bm25Formula.saturation(k1, b, averageLength, norm));
  }
}
