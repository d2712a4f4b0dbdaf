package quillstone.bench.check;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.cursors.IntIntCursor;
import java.util.Arrays;
import java.util.List;

/**
 * The least and the most that one field's statistics can have been during some window of time,
 * given every revision that each document may have had in it. For one thread.
 */
final class FieldBounds {
  private static final double SKEW = 1e-4;

  /**
   * BM25's inputs for one field, with an inverse document frequency for each slot.
   *
   * @param skew by what share, at most, constant scores are to be nudged too
   */
  record Weights(double[] idf, double averageLength, double skew) {
    /** These weights, each nudged by a different amount, so that no two terms weigh the same. */
    Weights skewed() {
      double[] nudged = new double[idf.length];
      Arrays.setAll(nudged, slot -> idf[slot] * (1 + SKEW * Math.sin(slot + averageLength)));
      return new Weights(nudged, averageLength, SKEW);
    }
  }

  /** Statistics of the field. */
  private static final class Sums {
    final long[] holders;
    long documents;
    long terms;

    Sums(int slots) {
      holders = new long[slots];
    }

    void addLength(int length) {
      documents += Math.min(1, length);
      terms += length;
    }

    void add(Sums other) {
      Arrays.setAll(holders, slot -> holders[slot] + other.holders[slot]);
      documents += other.documents;
      terms += other.terms;
    }
  }

  private final TermCounts counts;
  private final Sums least;
  private final Sums most;

  FieldBounds(TermSlots slots) {
    counts = new TermCounts(slots);
    least = new Sums(slots.size());
    most = new Sums(slots.size());
  }

  /** Adds a document whose field held one of these texts. An absent revision's text is empty. */
  void add(List<int[]> texts) {
    var revisionsHolding = new IntIntHashMap();
    int shortest = Integer.MAX_VALUE;
    int longest = 0;
    for (int[] text : texts) {
      shortest = Math.min(shortest, text.length);
      longest = Math.max(longest, text.length);
      for (int slot : counts.read(text).present()) {
        revisionsHolding.addTo(slot, 1);
      }
    }
    least.addLength(shortest);
    most.addLength(longest);
    for (IntIntCursor slot : revisionsHolding) {
      most.holders[slot.key]++;
      least.holders[slot.key] += slot.value == texts.size() ? 1 : 0;
    }
  }

  void add(FieldBounds other) {
    least.add(other.least);
    most.add(other.most);
  }

  /** The weights under which every score is lowest. */
  Weights lowest() {
    return weights(least, most);
  }

  Weights highest() {
    return weights(most, least);
  }

  /** A score rises with documents and average length, and falls with a term's holders. */
  private static Weights weights(Sums raising, Sums lowering) {
    double[] idf =
        Arrays.stream(lowering.holders)
            .mapToDouble(n -> Math.log(1 + (Math.max(0, raising.documents - n) + 0.5) / (n + 0.5)))
            .toArray();
    return new Weights(
        idf, Math.max(1, raising.terms) / (double) Math.max(1, lowering.documents), 0);
  }
}
