package quillstone.index.segment;

import static quillstone.index.segment.Vectors.SHORTS;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import quillstone.index.io.Section;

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

  private static final ThreadLocal<ScoreSums> SUMS = ThreadLocal.withInitial(ScoreSums::new);

  private final short[] sums = new short[DocWindow.MAX_DOCS];
  private final BitmapAdder bitmaps = new BitmapAdder();
  private final PostingBatch batch = new PostingBatch(new int[PostingBatch.LENGTH]);
  private int from;
  private int to;

  // The term whose postings are being added.
  private int weight;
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

  /** Sets the term whose postings are added next. None of them adds more units than its weight. */
  public void weigh(int termWeight, int[] termCurve) {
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
    for (int i = 0; i < count; i++) {
      add(
          base + memory.get(Section.CHAR, lows + (long) i * Character.BYTES),
          memory.get(ValueLayout.JAVA_BYTE, impacts + i) & ImpactScale.MAX);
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
