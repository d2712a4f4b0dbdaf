package quillstone.search.match;

import java.util.Arrays;
import org.apache.lucene.util.VectorUtil;

/** Ascending documents that wait to be scored, each with a bound on its score. */
final class Survivors {
  private static final int BINS = 64;

  private int[] docs = new int[0];
  private double[] bounds = new double[0];
  private int size;

  int size() {
    return size;
  }

  /** They must all come after those that it has. */
  void addAll(DocBatch batch) {
    if (size + batch.size > docs.length) {
      docs = Arrays.copyOf(docs, 2 * (size + batch.size));
      bounds = Arrays.copyOf(bounds, docs.length);
    }
    System.arraycopy(batch.docs, 0, docs, size, batch.size);
    System.arraycopy(batch.scores, 0, bounds, size, batch.size);
    size += batch.size;
  }

  void retainFrom(double least) {
    size = VectorUtil.filterByScore(docs, bounds, least, size);
  }

  /**
   * Moves about so many with the highest bounds to the batch, and at least one.
   *
   * @param low no bound is lower
   * @param high bounds from this on count as equal
   */
  void takeBest(int count, double low, double high, DocBatch batch) {
    double least =
        size <= 1.5 * count ? Matcher.NO_MATCH : boundOfBest(count, low, high, batch.counts);
    int kept = 0;
    int taken = 0;
    for (int i = 0; i < size; i++) {
      int doc = docs[i];
      double bound = bounds[i];
      int isTaken = DocBatch.oneIfAtLeast(bound, least) & (taken - DocBatch.CAPACITY) >>> 31;
      batch.docs[taken] = doc;
      batch.scores[taken] = bound;
      docs[kept] = doc;
      bounds[kept] = bound;
      taken += isTaken;
      kept += 1 - isTaken;
    }
    size = kept;
    batch.size = taken;
  }

  private double boundOfBest(int count, double low, double high, int[] counts) {
    double width = (high - low) / BINS;
    if (width <= 0) {
      return Matcher.NO_MATCH;
    }
    double perPoint = 1 / width;
    Arrays.fill(counts, 0, BINS + 1, 0);
    for (int i = 0; i < size; i++) {
      counts[Math.min(BINS, (int) ((bounds[i] - low) * perPoint))]++;
    }
    int bin = BINS;
    for (int reached = counts[bin]; reached < count; reached += counts[bin]) {
      bin--;
    }
    return low + (bin - 0.01) * width;
  }
}
