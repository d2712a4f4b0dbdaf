package quillstone.index.io;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Loads from a mapped file, in forms whose failure HotSpot survives. For a page that the disk does
 * not deliver, it skips the instruction and throws an {@link InternalError} a little later. In
 * optimized code that crashes the process in three ways:
 *
 * <ul>
 *   <li>It cannot decode some instructions that combine a load with its use, such as a widening.
 *   <li>A skipped load leaves any bits in its register, though the compiler counts on a byte's
 *       range and has left out the bounds check of a table.
 *   <li>It expects a fault only in compiled code that has a scalar load from a segment.
 * </ul>
 *
 * <p>So each scalar is loaded into a register by itself and masked there, and each vector comes
 * with a scalar load, which the compiler notes before it finds it unused.
 */
public final class MappedLoads {
  private static final ValueLayout.OfShort SHORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(LITTLE_ENDIAN);

  private MappedLoads() {}

  /** The byte, from 0 to 255. */
  public static int getByte(MemorySegment memory, long offset) {
    int value = memory.get(ValueLayout.JAVA_BYTE, offset);
    keepInRegister(value);
    return value & 0xFF;
  }

  public static char getChar(MemorySegment memory, long offset) {
    int value = memory.get(SHORT, offset);
    keepInRegister(value);
    return (char) value;
  }

  public static int getInt(MemorySegment memory, long offset) {
    int value = memory.get(Section.INT, offset);
    keepInRegister(value);
    return value;
  }

  public static long getLong(MemorySegment memory, long offset) {
    long value = memory.get(Section.LONG, offset);
    keepInRegister(value);
    return value;
  }

  public static ByteVector byteVector(
      VectorSpecies<Byte> species, MemorySegment memory, long offset) {
    var _ = memory.get(ValueLayout.JAVA_BYTE, offset);
    return ByteVector.fromMemorySegment(species, memory, offset, LITTLE_ENDIAN);
  }

  public static IntVector intVector(
      VectorSpecies<Integer> species, MemorySegment memory, long offset) {
    var _ = memory.get(ValueLayout.JAVA_BYTE, offset);
    return IntVector.fromMemorySegment(species, memory, offset, LITTLE_ENDIAN);
  }

  // bin/node.options makes these blackholes: uses of a value that cost no instruction.

  private static void keepInRegister(@SuppressWarnings("unused") int value) {}

  private static void keepInRegister(@SuppressWarnings("unused") long value) {}
}
