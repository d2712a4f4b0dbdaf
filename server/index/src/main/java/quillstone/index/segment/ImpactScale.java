package quillstone.index.segment;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import org.apache.lucene.util.SmallFloat;
import quillstone.model.schema.Mapping;

/**
 * The impacts of one field in one segment.
 *
 * <p>BM25 rises with a posting's <em>density</em>: its frequency over {@code 1 - b + b * length /
 * averageLength}. An impact is the top bits of that float, in 16 steps for each doubling, under the
 * average that the segment was written with. It bounds the score under any other average. Together
 * with the document's length it also gives the frequency itself, up to 16 at least, so most scores
 * need nothing else.
 */
public final class ImpactScale {
  /** No posting has a lower impact, so 0 can stand for an absent one. */
  public static final int MIN = 1;

  /** The impact of every density from about 250 up. */
  public static final int MAX = 255;

  private static final int DROPPED_BITS = 19;
  private static final int BIAS = Float.floatToRawIntBits(0x1p-8f) >> DROPPED_BITS;

  /** More than a float's rounding can move a density. */
  private static final float MARGIN = 1.000_001f;

  private static final float[] LENGTHS = lengths();
  private static final float[] MAX_DENSITIES = maxDensities();

  private final float averageLength;
  private final float[] divisors = new float[LENGTHS.length];

  public ImpactScale(float b, float averageLength) {
    this.averageLength = averageLength;
    for (int norm = 0; norm < divisors.length; norm++) {
      divisors[norm] = (1 - b) + b * LENGTHS[norm] / averageLength;
    }
  }

  /** Lucene's one byte for the length of a text. A keyword's length counts as 1. */
  public static int norm(Mapping.Type type, int length) {
    return type == Mapping.Type.TEXT
        ? Byte.toUnsignedInt(SmallFloat.intToByte4(Math.max(0, length)))
        : 1;
  }

  public static float length(int norm) {
    return LENGTHS[norm];
  }

  public static int impactOf(float density) {
    return Math.clamp((Float.floatToRawIntBits(density) >> DROPPED_BITS) - BIAS, MIN, MAX);
  }

  /** More than the density of any posting with this impact. */
  public static float maxDensity(int impact) {
    return MAX_DENSITIES[impact];
  }

  /** {@link #maxDensity} of each lane. */
  public static FloatVector maxDensities(IntVector impacts) {
    return impacts
        .add(1 + BIAS)
        .lanewise(VectorOperators.LSHL, DROPPED_BITS)
        .blend(Float.floatToRawIntBits(Float.POSITIVE_INFINITY), impacts.eq(MAX))
        .reinterpretAsFloats();
  }

  /** An impact that bounds the sum of two densities. */
  public static int sum(int first, int second) {
    return impactOf(maxDensity(first) + maxDensity(second));
  }

  public float averageLength() {
    return averageLength;
  }

  public int impact(int frequency, int norm) {
    return impactOf(frequency / divisors[norm]);
  }

  /** No posting with this impact has a higher frequency in a document with this norm. */
  public int maxFrequency(int impact, int norm) {
    return (int) (maxDensity(impact) * divisors[norm] * MARGIN);
  }

  /** Whether no such posting has a lower frequency than this. */
  public boolean isMinFrequency(int frequency, int impact, int norm) {
    return (frequency - 1) * MARGIN < MAX_DENSITIES[impact - 1] * divisors[norm];
  }

  private static float[] maxDensities() {
    float[] densities = new float[MAX + 1];
    densities[0] = 1e-20f;
    for (int impact = MIN; impact < MAX; impact++) {
      densities[impact] = Float.intBitsToFloat((impact + 1 + BIAS) << DROPPED_BITS);
    }
    densities[MAX] = Float.POSITIVE_INFINITY;
    return densities;
  }

  private static float[] lengths() {
    float[] lengths = new float[256];
    for (int norm = 0; norm < lengths.length; norm++) {
      lengths[norm] = SmallFloat.byte4ToInt((byte) norm);
    }
    return lengths;
  }
}
