package quillstone.store.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import quillstone.index.io.SectionFile;

/**
 * Reads the bodies of one file in the order in which they lie, many with each system call. Owned by
 * one thread.
 */
public final class BodyReader {
  private static final int AHEAD_BYTES = 32 << 10;

  private byte[] ahead = new byte[0];
  private long start;

  public byte[] body(StoredVersion.Content content) {
    return content instanceof VersionTable.InFile old && old.place().length() > 0
        ? old.place().unpack(stored(old), old.dictionary())
        : content.bodyBytes() == 0 ? new byte[0] : content.body();
  }

  /** A body as the file has it. */
  byte[] stored(VersionTable.InFile content) {
    long offset = content.place().offset();
    int length = content.place().storedBytes();
    if (length + CheckedBytes.SUM_BYTES > AHEAD_BYTES) {
      return CheckedBytes.readFromFile(content.section(), offset, length, offset);
    }
    if (offset < start || offset + length + CheckedBytes.SUM_BYTES > start + ahead.length) {
      SectionFile file = content.section().file();
      try {
        ahead = file.readUnverified(offset, (int) Math.min(AHEAD_BYTES, file.size() - offset));
        start = offset;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return CheckedBytes.readFromCopy(ahead, (int) (offset - start), length, offset);
  }
}
