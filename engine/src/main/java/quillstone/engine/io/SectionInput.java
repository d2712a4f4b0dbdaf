package quillstone.engine.io;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Reads a checked range of a section in order. Owned by one thread. */
public final class SectionInput {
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

  /** A number of seven bits to the byte, the lowest first. */
  public long readVLong() {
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
    byte[] bytes = new byte[readVInt()];
    section.getBytes(position, bytes, 0, bytes.length);
    position += bytes.length;
    return bytes;
  }

  public String readString() {
    return new String(readBytes(), UTF_8);
  }
}
