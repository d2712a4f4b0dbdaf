package quillstone.postings.rank;

import org.apache.lucene.util.SmallFloat;

/** Lucene's BM25 for one term or phrase. The order of operations matters to the last bit. */
record Bm25(float weight, float k1, float b, float averageLength, boolean hasNorms) {
  float score(int frequency, int exactLength) {
    float length = hasNorms ? SmallFloat.byte4ToInt(SmallFloat.intToByte4(exactLength)) : 1;
    float inverseNorm = 1 / (k1 * ((1 - b) + b * length / averageLength));
    return weight - weight / (1 + frequency * inverseNorm);
  }
}
