package quillstone.postings.segment;

import java.util.Arrays;
import quillstone.model.schema.Mapping;

/**
 * Turns a frequency and a length into an impact: the share of a term's weight that BM25 gives the
 * document, in 255ths and rounded up, if the field's average length is the reference.
 */
public final class Impacts {
  public static final int MAX = 255;

  /** Far more than the rounding errors of floats, here and in the real score. */
  private static final float MARGIN = 0.01f;

  private final float referenceLength;
  private final float fixed;
  private final float perTerm;

  Impacts(Mapping mapping, float referenceLength) {
    this.referenceLength = referenceLength;
    fixed = mapping.k1() * (1 - mapping.b());
    perTerm = mapping.k1() * mapping.b() / referenceLength;
  }

  /**
   * Takes the node's average lengths as the references. Shards are random samples, so those are
   * close to the collection's, which one segment's need not be.
   */
  static Impacts[] forFields(Mapping mapping, Totals segment, Totals others) {
    var all = Totals.none(mapping.fields().size());
    all.add(segment);
    all.add(others);
    var impacts = new Impacts[mapping.fields().size()];
    Arrays.setAll(impacts, field -> new Impacts(mapping, all.averageLength(field)));
    return impacts;
  }

  public float referenceLength() {
    return referenceLength;
  }

  /**
   * What to add to an impact so that it bounds the share at another average length.
   *
   * <p>The share is f / (f + K). An average r times the reference divides K by at most r, which
   * moves the share's log-odds by at most ln r, and so the share by at most ln(r) / 4. That is
   * below (r - 1) / 4. A shorter average only lowers shares.
   */
  public float drift(float averageLength) {
    return Math.clamp((averageLength / referenceLength - 1) / 4, 0, 1) * MAX;
  }

  /**
   * @param length as Lucene's one-byte norm rounds it
   */
  int of(int frequency, int length) {
    float share = frequency / (frequency + fixed + perTerm * length);
    return Math.min(MAX, (int) (share * MAX + MARGIN) + 1);
  }
}
