package quillstone.index.segment;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static quillstone.index.segment.Vectors.BYTES;
import static quillstone.index.segment.Vectors.INTS;
import static quillstone.index.segment.Vectors.SHORTS;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * For each document of a window's stretch, a sum of bounds on its clauses' scores, in whole
 * <em>units</em>. Each thread has one, and reuses it.
 */
public final class ScoreSums {
  /** The caller chooses the unit so that no sum can be higher. */
  public static final int MAX = Short.MAX_VALUE;

  private static final int CURVE_BITS = 15;

  /** A term's <em>curve</em> gives for each impact so many parts of its weight, or fewer. */
  public static final int CURVE_PARTS = 1 << CURVE_BITS;

  /** With fewer documents in a word, they are sooner found one by one. */
  private static final double FEW_PER_WORD = 0.25;

  /** Adding this rounds a float to a whole number, which is then in its low bits. */
  private static final float WHOLE = 0x1p23f;

  /** A half, and more than the error of a float as high as {@link #MAX}. */
  private static final float ROUNDING_UP = 0.55f;

  private static final ThreadLocal<ScoreSums> SUMS = ThreadLocal.withInitial(ScoreSums::new);

  private final short[] sums = new short[DocWindow.MAX_DOCS];
  private final BitmapAdder bitmaps = new BitmapAdder();
  private final PostingBatch batch = new PostingBatch(new int[PostingBatch.LENGTH]);
  private int from;
  private int to;

  // The term whose postings are being added.
  private int weight;
  private float densityFactor;
  private int[] curve = new int[0];

  private ScoreSums() {}

  /** The thread's sums, set to 0 over the window's stretch. */
  public static ScoreSums over(DocWindow window) {
    ScoreSums own = SUMS.get();
    own.from = window.from();
    own.to = window.to();
    Arrays.fill(own.sums, 0, own.to - own.from, (short) 0);
    return own;
  }

  public int from() {
    return from;
  }

  public int to() {
    return to;
  }

  public int get(int doc) {
    return sums[doc - from];
  }

  public void addUnits(int doc, int units) {
    sums[doc - from] += (short) units;
  }

  /** Adds the same to each document of a window over the same stretch. */
  public void addUnits(DocWindow holders, int units) {
    if (holders.count() < FEW_PER_WORD * holders.words()) {
      holders.forEach(doc -> addUnits(doc, units));
      return;
    }
    long[] bits = holders.bits();
    for (int word = 0; word < holders.words(); word++) {
      for (int lane = 0; lane < Long.SIZE; lane += SHORTS.length()) {
        int place = word * Long.SIZE + lane;
        ShortVector.fromArray(SHORTS, sums, place)
            .add((short) units, VectorMask.fromLong(SHORTS, bits[word] >>> lane))
            .intoArray(sums, place);
      }
    }
  }

  /**
   * Sets the term whose postings are added next. None of them adds over one unit more than its
   * weight.
   *
   * @param factor what a density is multiplied by in the curve
   */
  public void weigh(int termWeight, int[] termCurve, float factor) {
    densityFactor = factor;
    weight = termWeight;
    curve = termCurve;
  }

  /** Adds a posting of that term. */
  public void add(int doc, int impact) {
    addUnits(doc, unitsOf(impact));
  }

  /** Adds that term's postings, of any layout. */
  public void addByReading(Postings postings) {
    for (int next = from; next < to; ) {
      batch.size = 0;
      next = postings.read(next, to, ImpactScale.MIN, batch);
      for (int i = 0; i < batch.size; i++) {
        add(batch.docs[i], batch.impacts[i]);
      }
    }
  }

  /**
   * Adds so many of that term's postings from a flat list.
   *
   * @param base what their documents have beside their lows
   */
  public void addList(MemorySegment memory, int base, long lows, long impacts, int count) {
    for (int done = 0; done < count; done += PostingBatch.CAPACITY) {
      int size = Math.min(count - done, PostingBatch.CAPACITY);
      pack(memory, base - from, lows + (long) done * Character.BYTES, impacts + done, size);
      int[] packed = batch.docs;
      short[] own = sums;
      for (int i = 0; i < size; i++) {
        // The mask spares each step a check of its bounds.
        own[(packed[i] >>> Short.SIZE) & (own.length - 1)] += (short) packed[i];
      }
    }
  }

  /** Gives the batch, for each posting, its place among the sums above its units. */
  private void pack(MemorySegment memory, int offset, long lows, long impacts, int count) {
    for (int i = 0; i < count; i += INTS.length()) {
      var places =
          (IntVector)
              ShortVector.fromMemorySegment(
                      SHORTS, memory, lows + (long) i * Character.BYTES, LITTLE_ENDIAN)
                  .convertShape(VectorOperators.S2I, INTS, 0);
      var own =
          (IntVector)
              ByteVector.fromMemorySegment(BYTES, memory, impacts + i, LITTLE_ENDIAN)
                  .convertShape(VectorOperators.B2I, INTS, 0);
      FloatVector densities = ImpactScale.maxDensities(own.and(ImpactScale.MAX));
      FloatVector weights = densities.broadcast(weight);
      FloatVector units =
          weights.add(ROUNDING_UP).sub(weights.div(densities.mul(densityFactor).add(1)));
      units
          .add(WHOLE)
          .reinterpretAsInts()
          .and(MAX)
          .or(places.add(offset).lanewise(VectorOperators.LSHL, Short.SIZE))
          .intoArray(batch.docs, i);
    }
  }

  /**
   * Adds that term's bitmap.
   *
   * @param bitmap the offset of the word for the window's first documents
   * @param impacts the offset of the first of so many impacts in the window
   */
  public void addBitmap(MemorySegment memory, long bitmap, long impacts, int count) {
    short step = bitmaps.bound(memory, impacts, count, this::unitsOf);
    bitmaps.add(memory, bitmap, (to - from) / Long.SIZE, step, sums);
  }

  /** Removes from a window the documents whose sum is less than this, and counts the others. */
  public int retainFrom(int least, DocWindow window) {
    short below = (short) (Math.clamp(least, 0, MAX + 1) - 1);
    long[] bits = window.bits();
    int count = 0;
    for (int word = 0; word < window.words(); word++) {
      long passing = 0;
      for (int lane = 0; lane < Long.SIZE; lane += SHORTS.length()) {
        var some = ShortVector.fromArray(SHORTS, sums, word * Long.SIZE + lane);
        passing |= some.compare(VectorOperators.GT, below).toLong() << lane;
      }
      bits[word] &= passing;
      count += Long.bitCount(bits[word]);
    }
    return count;
  }

  private int unitsOf(int impact) {
    return (curve[impact] * weight + CURVE_PARTS - 1) >> CURVE_BITS;
  }
}
