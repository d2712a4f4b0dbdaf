package quillstone.index.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;

/** Reads a checked range of a section in order. Owned by one thread. */
public final class SectionInput {
  private static final long CONTINUES = 0x8080_8080_8080_8080L;

  private final Section section;
  private long position;

  public SectionInput(Section section, long position) {
    this.section = section;
    this.position = position;
  }

  public long position() {
    return position;
  }

  public void skip(long bytes) {
    position += bytes;
  }

  public int readByte() {
    return section.getByte(position++);
  }

  /** The next eight bytes, which it does not pass. */
  public long peekLong() {
    return section.getLong(position);
  }

  /** A number of seven bits to the byte, the lowest first. */
  public long readVLong() {
    long word = section.getLong(position);
    long ends = ~word & CONTINUES;
    if (ends == 0) {
      return readLongVLong();
    }
    // Lengths vary, so a loop over the bytes would end where the processor does not expect it.
    position += (Long.numberOfTrailingZeros(ends) + 1) >> 3;
    return Long.compress(word & (ends ^ (ends - 1)), ~CONTINUES);
  }

  private long readLongVLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
  }

  public int readVInt() {
    return (int) readVLong();
  }

  /** A length, and so many bytes. */
  public byte[] readBytes() {
    int length = readVInt();
    Objects.checkFromIndexSize(position, length, section.size());
    byte[] bytes = new byte[length];
    section.getBytes(position, bytes, 0, bytes.length);
    position += bytes.length;
    return bytes;
  }

  public String readString() {
    return new String(readBytes(), UTF_8);
  }
}
