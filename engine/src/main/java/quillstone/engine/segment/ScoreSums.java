package quillstone.engine.segment;

import static jdk.incubator.vector.VectorOperators.GT;
import static quillstone.engine.segment.Vectors.SHORTS;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;

/**
 * For each document of a window, a sum of bounds on its clauses' scores, in whole <em>units</em>.
 * Each thread has one, and reuses it.
 *
 * <p>A document's place is its low 16 bits, which no two documents of a window share. One that is
 * not in the window starts so low that its sum stays negative.
 */
public final class ScoreSums {
  /** The caller chooses the unit so that no sum can be higher. */
  public static final int MAX = Short.MAX_VALUE;

  /** A term's <em>curve</em> gives for each impact so many parts of its weight, or fewer. */
  public static final int CURVE_PARTS = 1 << 15;

  private static final short ABSENT = Short.MIN_VALUE;
  private static final int IMPACTS = ImpactScale.MAX + 1;

  private static final ThreadLocal<ScoreSums> SUMS = ThreadLocal.withInitial(ScoreSums::new);

  private final short[] sums = new short[DocWindow.MAX_DOCS];
  private final short[] unitsByImpact = new short[IMPACTS];
  private final BitmapAdder bitmaps = new BitmapAdder();
  private final PostingBatch batch = new PostingBatch(new int[PostingBatch.LENGTH]);
  private int from;
  private int to;

  private ScoreSums() {}

  /** The thread's sums, set to 0 for the window's documents. */
  public static ScoreSums over(DocWindow window) {
    ScoreSums own = SUMS.get();
    own.from = window.from();
    own.to = window.to();
    own.start(window.bits(), window.words());
    return own;
  }

  public int from() {
    return from;
  }

  public int to() {
    return to;
  }

  public int get(int doc) {
    return sums[(char) doc];
  }

  /** Takes a document out of the window. */
  public void remove(int doc) {
    sums[(char) doc] = ABSENT;
  }

  public void addUnits(int doc, int units) {
    sums[(char) doc] += (short) units;
  }

  /** Adds the same to each document of a window over the same stretch. */
  public void addUnits(DocWindow holders, int units) {
    long[] bits = holders.bits();
    for (int word = 0; word < holders.words(); word++) {
      for (int lane = 0; lane < Long.SIZE; lane += SHORTS.length()) {
        int place = placeOf(word) + lane;
        ShortVector.fromArray(SHORTS, sums, place)
            .add((short) units, VectorMask.fromLong(SHORTS, bits[word] >>> lane))
            .intoArray(sums, place);
      }
    }
  }

  /** Sets the term whose postings are added next. None of them adds more than its weight. */
  public void weigh(int weight, int[] curve) {
    for (int impact = 0; impact < IMPACTS; impact++) {
      unitsByImpact[impact] = (short) ((curve[impact] * weight + CURVE_PARTS - 1) >> 15);
    }
  }

  /** Adds a posting, of whose document only the low 16 bits count. */
  public void add(int doc, int impact) {
    // The masks are the arrays' lengths, so the compiler checks no index.
    sums[doc & (sums.length - 1)] += unitsByImpact[impact & (unitsByImpact.length - 1)];
  }

  /** Adds postings of any layout. */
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
   * Adds the postings of a bitmap.
   *
   * @param bitmap the offset of the word for the window's first documents
   * @param impacts the offset of the first of so many impacts in the window
   */
  public void addBitmap(MemorySegment memory, long bitmap, long impacts, int count) {
    short step = bitmaps.bound(memory, impacts, count, unitsByImpact);
    bitmaps.add(memory, bitmap, (to - from) / Long.SIZE, step, sums, placeOf(0));
  }

  /** Makes a window hold the documents that have this sum or more, and returns how many do. */
  public int select(int least, DocWindow window) {
    if (least > MAX) {
      window.clear();
      return 0;
    }
    short limit = (short) (Math.max(0, least) - 1);
    long[] bits = window.bits();
    int count = 0;
    for (int word = 0; word < window.words(); word++) {
      long passing = 0;
      for (int lane = 0; lane < Long.SIZE; lane += SHORTS.length()) {
        var some = ShortVector.fromArray(SHORTS, sums, placeOf(word) + lane);
        passing |= some.compare(GT, limit).toLong() << lane;
      }
      bits[word] = passing;
      count += Long.bitCount(passing);
    }
    return count;
  }

  private void start(long[] bits, int words) {
    var absent = ShortVector.broadcast(SHORTS, ABSENT);
    for (int word = 0; word < words; word++) {
      for (int lane = 0; lane < Long.SIZE; lane += SHORTS.length()) {
        absent
            .blend((short) 0, VectorMask.fromLong(SHORTS, bits[word] >>> lane))
            .intoArray(sums, placeOf(word) + lane);
      }
    }
  }

  private int placeOf(int word) {
    return (char) (from + word * Long.SIZE);
  }
}
