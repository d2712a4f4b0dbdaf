package quillstone.index.unpacked;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import quillstone.index.io.Prefetcher;
import quillstone.index.io.Section;

/** Memory outside the heap, addressed in ints. A vector may be loaded from any of them. */
record IntMemory(MemorySegment bytes) {
  static final int LINE_INTS = Prefetcher.LINE_BYTES / Integer.BYTES;

  static long bytesOf(int ints) {
    return (long) ints * Integer.BYTES;
  }

  int get(int offset) {
    return bytes.get(Section.INT, bytesOf(offset));
  }

  void set(int offset, int value) {
    bytes.set(Section.INT, bytesOf(offset), value);
  }

  long getLong(int offset) {
    return bytes.get(Section.LONG, bytesOf(offset));
  }

  void setLong(int offset, long value) {
    bytes.set(Section.LONG, bytesOf(offset), value);
  }

  /** One of the bytes from an offset on, from 0 to 255. */
  int getByte(int offset, int index) {
    return bytes.get(JAVA_BYTE, bytesOf(offset) + index) & 0xFF;
  }

  void setByte(int offset, int index, int value) {
    bytes.set(JAVA_BYTE, bytesOf(offset) + index, (byte) value);
  }

  void copyTo(int offset, int[] into, int count) {
    MemorySegment.copy(bytes, Section.INT, bytesOf(offset), into, 0, count);
  }

  void copyFrom(int[] from, int first, int count, int offset) {
    MemorySegment.copy(from, first, bytes, Section.INT, bytesOf(offset), count);
  }

  void prefetch(Prefetcher prefetcher, int from, int to) {
    prefetcher.add(bytes, bytesOf(from), bytesOf(to));
  }
}
