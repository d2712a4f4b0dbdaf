package quillstone.search.program;

import quillstone.index.segment.ImpactScale;

/** Lucene's BM25. */
public final class Bm25Formula {
  private Bm25Formula() {}

  /** The frequency at which a document with this norm scores half of the weight. */
  public static float saturation(float k1, float b, float averageLength, int norm) {
    return k1 * ((1 - b) + b * ImpactScale.length(norm) / averageLength);
  }

  /** The order of operations matters to the last bit. */
  public static float score(float weight, float frequency, float saturation) {
    return weight - weight / (1 + frequency * (1 / saturation));
  }
}
