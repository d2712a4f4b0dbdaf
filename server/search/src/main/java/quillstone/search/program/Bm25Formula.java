package quillstone.search.program;

import quillstone.index.segment.ImpactScale;

/** Lucene's BM25. */
public final class Bm25Formula {
  /** More than rounding can move a density. */
  private static final float MARGIN = 1.000_01f;

  private Bm25Formula() {}

  /** The frequency at which a document with this norm scores half of the weight. */
  public static float saturation(float k1, float b, float averageLength, int norm) {
    return k1 * ((1 - b) + b * ImpactScale.length(norm) / averageLength);
  }

  /**
   * A posting scores at most {@code weight * x / (1 + x)}, where x is its density times this.
   *
   * @param times the clause may occur so many times as often as the posting's term
   */
  public static float densityFactor(float k1, float averageLength, ImpactScale scale, int times) {
    return times * MARGIN * Math.max(1, averageLength / scale.averageLength()) / k1;
  }

  /** No posting of a segment with this impact scores more. */
  public static float boundOfImpact(float weight, float densityFactor, int impact) {
    return weight - weight / (1 + ImpactScale.maxDensity(impact) * densityFactor);
  }

  /** No posting of a segment with a lower impact meets the need. */
  public static int minImpact(float weight, float densityFactor, double need) {
    // However small a score is, its rounding error is a share of the weight.
    double least = need - 4 * Math.ulp(weight);
    return least > 0
        ? ImpactScale.impactOf((float) (least / Math.max(0, weight - least) / densityFactor))
        : ImpactScale.MIN;
  }

  /** The order of operations matters to the last bit. */
  public static float score(float weight, float frequency, float saturation) {
    return weight - weight / (1 + frequency * (1 / saturation));
  }
}
