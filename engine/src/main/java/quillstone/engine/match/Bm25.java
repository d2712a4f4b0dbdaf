package quillstone.engine.match;

import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.ImpactScale;

/** Lucene's BM25 for one term or phrase, and its bounds from the impacts of one segment's field. */
final class Bm25 {
  /** The part that is the same in every segment. */
  record Weight(float weight, float k1, float b, float averageLength) {}

  /** More than rounding can move a density. */
  private static final float MARGIN = 1.000_01f;

  private final float weight;
  private final float k1;
  private final float b;
  private final float averageLength;

  /** The score is at most {@code weight * x / (1 + x)}, where x is the density times this. */
  private final float densityFactor;

  Bm25(Weight given, FieldIndex field) {
    weight = given.weight;
    k1 = given.k1;
    b = given.b;
    averageLength = given.averageLength;
    densityFactor = MARGIN * Math.max(1, averageLength / field.impactScale().averageLength()) / k1;
  }

  /** The order of operations matters to the last bit. */
  float score(float frequency, int norm) {
    float inverseNorm = 1 / (k1 * ((1 - b) + b * ImpactScale.length(norm) / averageLength));
    return weight - weight / (1 + frequency * inverseNorm);
  }

  /** No posting of this density scores more. */
  float bound(float density) {
    return weight - weight / (1 + density * densityFactor);
  }

  /** The bound of a posting with this impact, or of no posting for 0. */
  float boundOfImpact(int impact) {
    return impact == 0 ? Matcher.NO_MATCH : bound(ImpactScale.maxDensity(impact));
  }

  /** Sets the batch's bounds from its impacts. */
  void boundImpacts(DocBatch batch) {
    for (int i = 0; i < batch.size; i++) {
      batch.bounds[i] = boundOfImpact(batch.impacts[i]);
    }
  }

  /** No posting with a lower impact meets the need. */
  int minImpact(double need) {
    if (need >= weight) {
      return need > 0 ? ImpactScale.MAX : ImpactScale.MIN;
    }
    return need > 0
        ? ImpactScale.impactOf((float) (need / (weight - need) / densityFactor))
        : ImpactScale.MIN;
  }
}
