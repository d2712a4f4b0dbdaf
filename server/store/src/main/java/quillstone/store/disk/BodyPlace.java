package quillstone.store.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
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

  /** Whether there is a body, and it passes its checksum. */
  boolean isSoundIn(Section section) {
    int stored = storedBytes();
    try {
      return stored > 0 && read(section, stored).length > 0;
    } catch (CorruptSectionException | UncheckedIOException _) {
      return false;
    }
  }

  int storedBytes() {
    return packedBytes == 0 ? length : packedBytes;
  }

  public byte[] readBody(Section section, SourceDictionary dictionary) {
    return length == 0 ? new byte[0] : unpack(read(section, storedBytes()), dictionary);
  }

  byte[] unpack(byte[] stored, SourceDictionary dictionary) {
    if (packedBytes == 0) {
      return stored;
    }
    return isLong(length) ? Bodies.unpack(stored) : dictionary.unpack(stored, length);
  }

  private byte[] read(Section section, int stored) {
    return CheckedBytes.readFromFile(section, offset, stored, offset);
  }
}
