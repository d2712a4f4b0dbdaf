package quillstone.search.table;

import static quillstone.search.table.KeyLists.MAX_IMPACT;

import quillstone.model.schema.Mapping;
import quillstone.search.program.Bm25Formula;

/**
 * A text or keyword field. An impact is the share of its weight that a posting scores under the
 * table's average length, in 255ths and rounded up, so a bound takes one multiplication. With the
 * norm it also gives the frequency, up to about 16.
 */
public final class WordField extends TableField {
  /** More than rounding can move a frequency. */
  private static final float MARGIN = 1.001f;

  private static final float[] MAX_DENSITIES = new float[MAX_IMPACT];

  static {
    for (int impact = 0; impact < MAX_IMPACT; impact++) {
      MAX_DENSITIES[impact] = MARGIN * impact / (MAX_IMPACT - impact);
    }
  }

  /** A keyword occurs once in a document, and has no prefixes. */
  public final boolean isText;

  public final float averageLength;
  private final float[] saturations = new float[256];

  WordField(IntMemory memory, int capacity, Mapping mapping, int number, float averageLength) {
    super(memory, capacity);
    this.averageLength = averageLength;
    isText = isText(mapping, number);
    for (int norm = 0; norm < saturations.length; norm++) {
      saturations[norm] =
          Bm25Formula.saturation(mapping.k1(number), mapping.b(number), averageLength, norm);
    }
  }

  static boolean isText(Mapping mapping, int number) {
    return mapping.fields().get(number).type() == Mapping.Type.TEXT;
  }

  public int norm(int doc) {
    return memory.getByte(bytes, doc);
  }

  /** No posting with this impact has a higher frequency in a document with this norm. */
  public int maxFrequency(int impact, int norm) {
    if (!isText) {
      return 1;
    }
    return impact == MAX_IMPACT
        ? Integer.MAX_VALUE
        : (int) (MAX_DENSITIES[impact] * saturations[norm]);
  }

  /** Whether no such posting has a lower frequency than this. */
  public boolean isMinFrequency(int frequency, int impact, int norm) {
    return frequency == 1 || impact(frequency - 1, norm) < impact;
  }

  int impact(int frequency, int norm) {
    float share = 1 - saturations[norm] / (frequency + saturations[norm]);
    return Math.min(MAX_IMPACT, (int) ((MAX_IMPACT + 0.001f) * share) + 1);
  }
}
