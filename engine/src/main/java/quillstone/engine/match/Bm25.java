package quillstone.engine.match;

import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.ImpactScale;

/** Lucene's BM25 for one term or phrase, and its bounds from the impacts of one segment's field. */
final class Bm25 {
  /** The part that is the same in every segment. */
  record Weight(float weight, float k1, float b, float averageLength) {}

  /** More than rounding can move a density. */
  private static final float MARGIN = 1.000_01f;

  /** Added to a bound by impact, in place of a branch that the processor could not predict. */
  private static final float[] ABSENCE = new float[ImpactScale.MAX + 1];

  static {
    ABSENCE[0] = Matcher.NO_MATCH;
  }

  private final FieldIndex field;
  private final float weight;
  private final float k1;
  private final float b;
  private final float averageLength;

  /** The score is at most {@code weight * x / (1 + x)}, where x is the density times this. */
  private final float densityFactor;

  Bm25(Weight given, FieldIndex field) {
    this.field = field;
    weight = given.weight;
    k1 = given.k1;
    b = given.b;
    averageLength = given.averageLength;
    densityFactor = MARGIN * Math.max(1, averageLength / field.impactScale().averageLength()) / k1;
  }

  float scoreDoc(int doc, float frequency) {
    return score(frequency, field.norm(doc));
  }

  /** No posting of this density scores more. */
  float bound(float density) {
    return weight - weight / (1 + density * densityFactor);
  }

  /** The bound of a posting with this impact, or of no posting for 0. */
  float boundOfImpact(int impact) {
    return bound(ImpactScale.maxDensity(impact)) + ABSENCE[impact];
  }

  /** Sets the batch's scores to the bounds of its impacts. */
  void boundImpacts(DocBatch batch) {
    for (int i = 0; i < batch.size; i++) {
      batch.scores[i] = boundOfImpact(batch.impacts[i]);
    }
  }

  /**
   * Sets the batch's scores from its impacts and the documents' lengths.
   *
   * @param counter gives a document's frequency where those leave it in doubt. With none, the score
   *     is that of the highest frequency that they allow.
   */
  void scoreImpacts(DocBatch batch, @Nullable IntUnaryOperator counter) {
    batch.setScores(Matcher.NO_MATCH);
    int present = batch.listPresent();
    int[] norms = batch.counts;
    for (int p = 0; p < present; p++) {
      norms[p] = field.norm(batch.docs[batch.indexes[p]]);
    }
    ImpactScale scale = field.impactScale();
    for (int p = 0; p < present; p++) {
      int i = batch.indexes[p];
      int frequency = scale.maxFrequency(batch.impacts[i], norms[p]);
      if (counter != null && !scale.isMinFrequency(frequency, batch.impacts[i], norms[p])) {
        frequency = counter.applyAsInt(batch.docs[i]);
      }
      batch.scores[i] = score(frequency, norms[p]);
    }
  }

  /** No posting with a lower impact meets the need. */
  int minImpact(double need) {
    return minImpact(need, 1);
  }

  /** The same for a clause that may occur so many times as often as the posting's term. */
  int minImpact(double need, int times) {
    // However small a score is, its rounding error is a share of the weight.
    double least = need - 4 * Math.ulp(weight);
    return least > 0
        ? ImpactScale.impactOf(
            (float) (least / Math.max(0, weight - least) / densityFactor / times))
        : ImpactScale.MIN;
  }

  /** The order of operations matters to the last bit. */
  float score(float frequency, int norm) {
    float inverseNorm = 1 / (k1 * ((1 - b) + b * ImpactScale.length(norm) / averageLength));
    return weight - weight / (1 + frequency * inverseNorm);
  }
}
