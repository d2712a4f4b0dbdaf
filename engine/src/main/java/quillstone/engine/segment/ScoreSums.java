package quillstone.engine.segment;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.SUSUB;
import static jdk.incubator.vector.VectorOperators.UMIN;
import static jdk.incubator.vector.VectorOperators.ZERO_EXTEND_B2S;
import static quillstone.engine.segment.Vectors.BYTES;
import static quillstone.engine.segment.Vectors.SHORTS;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import quillstone.engine.io.Section;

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

  /**
   * One vector is a table of 64 bounds, each for two impacts from here on. That spans frequencies
   * from a sixteenth to sixteen in a text of the average length.
   */
  private static final int FIRST_TABLED_IMPACT = 64;

  private static final ThreadLocal<ScoreSums> SUMS = ThreadLocal.withInitial(ScoreSums::new);

  private final short[] sums = new short[DocWindow.MAX_DOCS];
  private final short[] unitsByImpact = new short[IMPACTS];
  private final byte[] table = new byte[Long.SIZE];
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
    sums[(char) doc] += unitsByImpact[impact];
  }

  /** Adds postings of any layout. */
  public void addByReading(Postings postings) {
    for (int next = from; next < to; ) {
      batch.size = 0;
      next = postings.read(next, to, ImpactScale.MIN, batch);
      for (int i = 0; i < batch.size; i++) {
        add(batch.docs[i], batch.impacts[i] & ImpactScale.MAX);
      }
    }
  }

  /**
   * Adds the postings of a bitmap, 64 documents at a time. Only if {@link Vectors#EXPANDS_BYTES}.
   *
   * @param bitmap the offset of the word for the window's first documents
   * @param impacts the offset of the first impact in the window
   */
  public void addBitmap(Section section, long bitmap, long impacts) {
    int factor = Math.max(1, Math.ceilDiv(unitsByImpact[ImpactScale.MAX], 0xFF));
    float inverse = 1f / factor;
    for (int i = 0; i < table.length; i++) {
      int impact = i == table.length - 1 ? ImpactScale.MAX : FIRST_TABLED_IMPACT + 2 * i + 1;
      table[i] = (byte) (int) ((unitsByImpact[impact] + factor - 0.5f) * inverse);
    }
    addBitmap(section.memory(), bitmap, impacts, (short) factor);
  }

  private void addBitmap(MemorySegment memory, long bitmap, long impacts, short factor) {
    var bounds = ByteVector.fromArray(BYTES, table, 0);
    int words = (to - from) / Long.SIZE;
    long next = impacts;
    for (int word = 0; word < words; word++) {
      long holders = memory.get(Section.LONG, bitmap + (long) word * Long.BYTES);
      ByteVector spread =
          ByteVector.fromMemorySegment(BYTES, memory, next, ByteOrder.nativeOrder())
              .lanewise(SUSUB, (byte) FIRST_TABLED_IMPACT)
              .lanewise(UMIN, (byte) (2 * Long.SIZE - 2))
              .reinterpretAsShorts()
              .lanewise(LSHR, 1)
              .reinterpretAsBytes()
              .and((byte) (Long.SIZE - 1))
              .selectFrom(bounds)
              .expand(VectorMask.fromLong(BYTES, holders));
      next += Long.bitCount(holders);
      int place = placeOf(word);
      ((ShortVector) spread.convertShape(ZERO_EXTEND_B2S, SHORTS, 0))
          .mul(factor)
          .add(ShortVector.fromArray(SHORTS, sums, place))
          .intoArray(sums, place);
      ((ShortVector) spread.convertShape(ZERO_EXTEND_B2S, SHORTS, 1))
          .mul(factor)
          .add(ShortVector.fromArray(SHORTS, sums, place + Integer.SIZE))
          .intoArray(sums, place + Integer.SIZE);
    }
  }

  /** Makes a window hold the documents that have this sum or more, and returns how many do. */
  public int select(int least, DocWindow window) {
    if (least > MAX) {
      window.clear();
      return 0;
    }
    short limit = (short) Math.max(0, least);
    long[] bits = window.bits();
    int count = 0;
    for (int word = 0; word < window.words(); word++) {
      long passing = 0;
      for (int lane = 0; lane < Long.SIZE; lane += SHORTS.length()) {
        var some = ShortVector.fromArray(SHORTS, sums, placeOf(word) + lane);
        passing |= some.compare(GE, limit).toLong() << lane;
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
