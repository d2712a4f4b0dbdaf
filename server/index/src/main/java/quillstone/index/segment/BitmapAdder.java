package quillstone.index.segment;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.SUADD;
import static jdk.incubator.vector.VectorOperators.SUSUB;
import static jdk.incubator.vector.VectorOperators.UMIN;
import static quillstone.index.segment.Vectors.BYTES;

import java.lang.foreign.MemorySegment;
import java.util.function.IntUnaryOperator;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import quillstone.index.io.Section;

/**
 * Adds a bitmap's postings to {@link ScoreSums} with vectors, at a cost for each word and not for
 * each posting. It turns their impacts into <em>bounds</em> of one byte, and then spreads those
 * over the places of the set bits. Owned by one thread.
 */
final class BitmapAdder {
  /**
   * One vector is the table of bounds for 128 impacts from here on. That spans frequencies from a
   * sixteenth to sixteen in a text of the average length.
   */
  private static final int FIRST_IMPACT = 64;

  private static final int IMPACTS = 128;
  private static final int IMPACTS_PER_ENTRY = IMPACTS / BYTES.length();
  private static final int ENTRY_SHIFT = Integer.numberOfTrailingZeros(IMPACTS_PER_ENTRY);

  // Only some processors can spread bytes by a mask, but all can shuffle 16 bytes.
  private static final VectorSpecies<Byte> SHUFFLED = ByteVector.SPECIES_128;

  // By the low and by the high byte of 16 bits, two shuffles whose sum gives each set bit the
  // number of those below it, and each other bit a negative number.
  private static final byte[] LOW_SHUFFLES = shuffles(0);
  private static final byte[] HIGH_SHUFFLES = shuffles(Byte.SIZE);

  private final byte[] table = new byte[BYTES.length()];
  private final byte[] bounds = new byte[DocWindow.MAX_DOCS + 2 * Long.SIZE];

  /** Takes what each impact adds. */
  void tabulate(IntUnaryOperator unitsOf) {
    for (int i = 0; i < table.length; i++) {
      int impact =
          i == table.length - 1 ? ImpactScale.MAX : FIRST_IMPACT + (i + 1) * IMPACTS_PER_ENTRY - 1;
      table[i] = (byte) Math.min(ScoreSums.MAX, unitsOf.applyAsInt(impact));
    }
  }

  /** Takes so many impacts. */
  void lookUp(MemorySegment memory, long impacts, int count) {
    var entries = ByteVector.fromArray(BYTES, table, 0);
    for (int i = 0; i < count; i += BYTES.length()) {
      // Bits that a shift of shorts moves between bytes are above those that choose an entry.
      ByteVector.fromMemorySegment(BYTES, memory, impacts + i, LITTLE_ENDIAN)
          .lanewise(SUSUB, (byte) FIRST_IMPACT)
          .lanewise(UMIN, (byte) (IMPACTS - 1))
          .reinterpretAsShorts()
          .lanewise(LSHR, ENTRY_SHIFT)
          .reinterpretAsBytes()
          .selectFrom(entries)
          .intoArray(bounds, i);
    }
  }

  /** Adds the bounds for some words of a bitmap, the first at this offset, to those of the sums. */
  void add(MemorySegment memory, long bitmap, int firstWord, int endWord, byte[] sums) {
    long origin = bitmap - (long) firstWord * Long.BYTES;
    if (Vectors.EXPAND_BYTES) {
      addByExpanding(memory, origin, firstWord, endWord, sums);
    } else {
      addByShuffling(memory, origin, firstWord, endWord, sums);
    }
  }

  private void addByExpanding(MemorySegment memory, long bitmap, int from, int to, byte[] sums) {
    for (int word = from, next = 0; word < to; word++) {
      long holders = memory.get(Section.LONG, bitmap + (long) word * Long.BYTES);
      ByteVector.fromArray(BYTES, bounds, next)
          .expand(VectorMask.fromLong(BYTES, holders))
          .lanewise(SUADD, ByteVector.fromArray(BYTES, sums, word * Long.SIZE))
          .intoArray(sums, word * Long.SIZE);
      next += Long.bitCount(holders);
    }
  }

  private void addByShuffling(MemorySegment memory, long bitmap, int from, int to, byte[] sums) {
    int parts = to * Long.BYTES / Character.BYTES;
    for (int part = from * Long.BYTES / Character.BYTES, next = 0; part < parts; part++) {
      int holders = memory.get(Section.CHAR, bitmap + (long) part * Character.BYTES);
      ByteVector shuffle =
          ByteVector.fromArray(SHUFFLED, LOW_SHUFFLES, (holders << 4) & 0xFF0)
              .add(ByteVector.fromArray(SHUFFLED, HIGH_SHUFFLES, (holders >> 4) & 0xFF0));
      ByteVector spread =
          shuffle
              .selectFrom(ByteVector.fromArray(SHUFFLED, bounds, next & 0xFFFF))
              .blend((byte) 0, shuffle.lt((byte) 0));
      next += Integer.bitCount(holders);
      int place = part * SHUFFLED.length();
      spread.lanewise(SUADD, ByteVector.fromArray(SHUFFLED, sums, place)).intoArray(sums, place);
    }
  }

  private static byte[] shuffles(int firstBit) {
    byte[] shuffles = new byte[SHUFFLED.length() << Byte.SIZE];
    for (int i = 0; i < shuffles.length; i++) {
      int holders = (i / SHUFFLED.length()) << firstBit;
      int bit = i % SHUFFLED.length();
      boolean isClear = bit / Byte.SIZE == firstBit / Byte.SIZE && (holders >> bit & 1) == 0;
      shuffles[i] = (byte) (isClear ? Byte.MIN_VALUE : Integer.bitCount(holders & ~(-1 << bit)));
    }
    return shuffles;
  }
}
