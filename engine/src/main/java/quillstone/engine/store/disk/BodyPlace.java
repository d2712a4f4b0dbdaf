package quillstone.engine.store.disk;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;
import quillstone.engine.io.Section;

/**
 * Where a body is in its section. A source is a stretch of a compressed <em>block</em>, which short
 * ones share. A receipt is too short to gain from that, and is stored as it is.
 *
 * @param packedBytes the length of the block in the file, or 0 for a body that is not compressed
 * @param start where the body starts in the block, once that is unpacked
 */
record BodyPlace(long offset, int packedBytes, int start, int length) {
  static final BodyPlace NONE = new BodyPlace(0, 0, 0, 0);

  static BodyPlace read(ByteArrayDataInput row) {
    int length = row.readVInt();
    return length == 0
        ? NONE
        : new BodyPlace(row.readVLong(), row.readVInt(), row.readVInt(), length);
  }

  void write(DataOutput row) throws IOException {
    row.writeVInt(length);
    if (length > 0) {
      row.writeVLong(offset);
      row.writeVInt(packedBytes);
      row.writeVInt(start);
    }
  }

  byte[] readBody(Section section) {
    if (packedBytes == 0) {
      return length == 0 ? new byte[0] : CheckedBytes.read(section, offset, length, offset);
    }
    byte[] block = Bodies.unpack(readBlock(section));
    return length == block.length ? block : Arrays.copyOfRange(block, start, start + length);
  }

  /** The block, still compressed. */
  byte[] readBlock(Section section) {
    return CheckedBytes.read(section, offset, packedBytes, offset);
  }
}
