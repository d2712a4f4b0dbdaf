package quillstone.index.segment;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.SUADD;
import static jdk.incubator.vector.VectorOperators.UGE;
import static quillstone.index.segment.Vectors.BYTES;
import static quillstone.index.segment.Vectors.INTS;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import quillstone.index.io.Section;

/**
 * For each document of a window's stretch, a sum of bounds on its clauses' scores, in whole
 * <em>units</em>. A sum is one byte, and stays at {@link #MAX} once it gets there. Each thread has
 * one, and reuses it.
 */
public final class ScoreSums {
  public static final int MAX = 0xFF;

  /** The most units in a term's weight. */
  public static final int MAX_WEIGHT = 2000;

  private static final int CURVE_BITS = 15;

  /** A term's <em>curve</em> gives for each impact so many parts of its weight, or fewer. */
  public static final int CURVE_PARTS = 1 << CURVE_BITS;

  /** A weight is kept in sixteenths of a unit. */
  private static final int WEIGHT_BITS = 4;

  private static final int PRODUCT_BITS = CURVE_BITS + WEIGHT_BITS;
  private static final int ROUNDING = (1 << PRODUCT_BITS) - 1;

  /** Takes each of four bits to the start of a byte of its own, among other places. */
  private static final int SPREADER = 0x0020_4081;

  private static final int MIN_TABULATED = 48;

  private static final int BYTE_STARTS = 0x0101_0101;
  private static final IntVector NIBBLE_SHIFTS = IntVector.zero(INTS).addIndex(4);

  private static final ThreadLocal<ScoreSums> SUMS = ThreadLocal.withInitial(ScoreSums::new);

  private final byte[] sums = new byte[DocWindow.MAX_DOCS];
  private final BitmapAdder bitmaps = new BitmapAdder();
  private final PostingBatch batch = new PostingBatch(new int[PostingBatch.LENGTH]);

  /** What each impact adds, once a list is long enough to have that worked out. */
  private final int[] units = new int[ImpactScale.MAX + 1];

  private final Stretches stretches = new Stretches();
  private int from;
  private int to;

  // The term whose postings are being added.
  private int weight;
  private int[] curve = new int[0];
  private boolean isTabulated;

  private ScoreSums() {}

  /** The thread's sums, set to 0 for the window's documents. Those of others mean nothing. */
  public static ScoreSums over(DocWindow window) {
    ScoreSums own = SUMS.get();
    own.from = window.from();
    own.to = window.to();
    own.stretches.find(window);
    for (int i = 0; i < own.stretches.count(); i++) {
      int start = own.stretches.from(i) - own.from;
      Arrays.fill(own.sums, start, own.stretches.to(i) - own.from, (byte) 0);
    }
    return own;
  }

  public int from() {
    return from;
  }

  public int to() {
    return to;
  }

  /** Only the postings in these need be added. */
  public Stretches stretches() {
    return stretches;
  }

  public int get(int doc) {
    return sums[doc - from] & MAX;
  }

  public void addUnits(int doc, int units) {
    add(sums, doc - from, units);
  }

  /** Adds the same to each document of a window over the same stretch. */
  public void addUnits(DocWindow holders, int units) {
    long[] bits = holders.bits();
    int each = Math.min(MAX, units);
    for (int i = 0; i < stretches.count(); i++) {
      for (int word = stretches.firstWord(i), end = stretches.endWord(i); word < end; word++) {
        addWord(sums, word, bits[word], each);
      }
    }
  }

  /** Sets the term whose postings are added next. Its weight is in units. */
  public void weigh(double termWeight, int[] termCurve) {
    weight = (int) Math.ceil(termWeight * (1 << WEIGHT_BITS));
    curve = termCurve;
    isTabulated = false;
  }

  /** What a posting of that term adds. */
  private int unitsOf(int impact) {
    return (curve[impact] * weight + ROUNDING) >> PRODUCT_BITS;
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
    if (count < MIN_TABULATED && !isTabulated) {
      for (int i = 0; i < count; i++) {
        add(
            base + memory.get(Section.CHAR, lows + 2L * i),
            memory.get(ValueLayout.JAVA_BYTE, impacts + i) & ImpactScale.MAX);
      }
      return;
    }
    byte[] own = sums;
    int[] table = tabulate();
    int offset = base - from;
    for (int i = 0; i < count; i++) {
      int impact = memory.get(ValueLayout.JAVA_BYTE, impacts + i) & (table.length - 1);
      add(own, memory.get(Section.CHAR, lows + 2L * i) + offset, table[impact]);
    }
  }

  /** The same from the entries of {@link ListPostings}. */
  public void addEntries(MemorySegment memory, long entries, int count) {
    byte[] own = sums;
    int[] table = tabulate();
    int first = from;
    for (int i = 0; i < count; i++) {
      int entry = memory.get(Section.INT, entries + 4L * i);
      add(own, ListPostings.docOf(entry) - first, table[entry & (table.length - 1)]);
    }
  }

  /**
   * Adds that term's bitmap in one of the stretches, which must be taken in order.
   *
   * @param bitmap the offset of the word for its first documents
   * @param impacts the offset of the first of so many impacts in it
   */
  public void addBitmap(int stretch, MemorySegment memory, long bitmap, long impacts, int count) {
    if (stretch == 0) {
      bitmaps.tabulate(this::unitsOf);
    }
    bitmaps.lookUp(memory, impacts, count);
    bitmaps.add(memory, bitmap, stretches.firstWord(stretch), stretches.endWord(stretch), sums);
  }

  /**
   * Removes from a window the documents whose sum is surely less than this, and counts the others.
   */
  public int retainFrom(int least, DocWindow window) {
    byte wanted = (byte) Math.clamp(least, 0, MAX);
    int count = 0;
    for (int i = 0; i < stretches.count(); i++) {
      count += retainFrom(wanted, window.bits(), stretches.firstWord(i), stretches.endWord(i));
    }
    return count;
  }

  private int retainFrom(byte wanted, long[] bits, int firstWord, int endWord) {
    int count = 0;
    for (int word = firstWord; word < endWord; word++) {
      long passing = 0;
      for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
        var some = ByteVector.fromArray(BYTES, sums, word * Long.SIZE + lane);
        passing |= some.compare(UGE, wanted).toLong() << lane;
      }
      passing &= bits[word];
      bits[word] = passing;
      count += Long.bitCount(passing);
    }
    return count;
  }

  private int[] tabulate() {
    if (isTabulated) {
      return units;
    }
    for (int impact = 0; impact < units.length; impact += INTS.length()) {
      IntVector.fromArray(INTS, curve, impact)
          .mul(weight)
          .add(ROUNDING)
          .lanewise(ASHR, PRODUCT_BITS)
          .intoArray(units, impact);
    }
    isTabulated = true;
    return units;
  }

  /** The mask spares it a check of its bounds, and a branch that is seldom taken costs least. */
  private static void add(byte[] sums, int place, int units) {
    int sum = (sums[place & (sums.length - 1)] & MAX) + units;
    sums[place & (sums.length - 1)] = (byte) sum;
    if (sum > MAX) {
      sums[place & (sums.length - 1)] = (byte) MAX;
    }
  }

  /** Only the widest vectors have masks of bits. */
  private static void addWord(byte[] sums, int word, long bits, int units) {
    if (BYTES.length() == Long.SIZE) {
      ByteVector.zero(BYTES)
          .blend((byte) units, VectorMask.fromLong(BYTES, bits))
          .lanewise(SUADD, ByteVector.fromArray(BYTES, sums, word * Long.SIZE))
          .intoArray(sums, word * Long.SIZE);
      return;
    }
    for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
      int place = word * Long.SIZE + lane;
      IntVector.broadcast(INTS, (int) (bits >>> lane))
          .lanewise(LSHR, NIBBLE_SHIFTS)
          .and(0xF)
          .mul(SPREADER)
          .and(BYTE_STARTS)
          .mul(units)
          .reinterpretAsBytes()
          .lanewise(SUADD, ByteVector.fromArray(BYTES, sums, place))
          .intoArray(sums, place);
    }
  }
}
