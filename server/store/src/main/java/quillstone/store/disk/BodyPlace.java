package quillstone.store.disk;

import java.io.IOException;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;
import quillstone.index.io.CorruptSectionException;
import quillstone.index.io.Section;

/**
 * Where a body is in its section. A long source is compressed alone, and a short one with its
 * segment's dictionary, if that has one. A receipt is stored as it is.
 *
 * @param packedBytes its length in the file, or 0 for a body that is not compressed
 */
public record BodyPlace(long offset, int packedBytes, int length) {
  public static final BodyPlace NONE = new BodyPlace(0, 0, 0);

  /**
   * From here on a dictionary saves a fifth at most, which is not worth packing again in merges.
   */
  private static final int LONG_BYTES = 1280;

  public static boolean isLong(int length) {
    return length >= LONG_BYTES;
  }

  static BodyPlace read(ByteArrayDataInput row) {
    int length = row.readVInt();
    return length == 0 ? NONE : new BodyPlace(row.readVLong(), row.readVInt(), length);
  }

  void write(DataOutput row) throws IOException {
    row.writeVInt(length);
    if (length > 0) {
      row.writeVLong(offset);
      row.writeVInt(packedBytes);
    }
  }

  /** Whether there is a body, and it passes its checksum. Its length need not be believable. */
  boolean isSoundIn(Section section) {
    try {
      return storedBytes() > 0 && CheckedBytes.isSoundInFile(section, offset, storedBytes());
    } catch (CorruptSectionException | IOException _) {
      return false;
    }
  }

  /** Whether it could be the place of a row at this offset. Bodies are written before rows. */
  boolean liesBefore(long rowOffset) {
    return length >= 0 && packedBytes >= 0 && offset <= rowOffset && end() <= rowOffset;
  }

  /** Where its checksum ends, or 0 if there is no body. */
  long end() {
    return length == 0 ? 0 : offset + storedBytes() + CheckedBytes.SUM_BYTES;
  }

  int storedBytes() {
    return packedBytes == 0 ? length : packedBytes;
  }

  public byte[] readBody(Section section, SourceDictionary dictionary) {
    return length == 0 ? new byte[0] : unpack(read(section), dictionary);
  }

  byte[] unpack(byte[] stored, SourceDictionary dictionary) {
    if (packedBytes == 0) {
      return stored;
    }
    return isLong(length) ? Bodies.unpack(stored) : dictionary.unpack(stored, length);
  }

  private byte[] read(Section section) {
    return CheckedBytes.readFromFile(section, offset, storedBytes(), offset);
  }
}
