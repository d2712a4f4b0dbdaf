package quillstone.store.disk;

import static quillstone.index.io.ByteSource.MAX_READ_BYTES;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BitUtil;
import quillstone.index.io.CorruptSectionException;
import quillstone.index.io.Section;
import quillstone.index.io.SectionOutput;

/**
 * Bytes followed by a checksum of them and of their place, which is verified at every read. So they
 * can be read without their block, and out of a damaged one.
 */
public final class CheckedBytes {
  static final int SUM_BYTES = Integer.BYTES;

  private CheckedBytes() {}

  static void write(SectionOutput out, byte[] bytes, int length, long place) throws IOException {
    out.writeBytes(bytes, length);
    out.writeInt(sum(bytes, length, place));
  }

  /** Reads bytes that the caller has {@linkplain Section#check checked}. */
  static byte[] read(Section section, long offset, int length, long place) {
    byte[] bytes = new byte[length];
    section.getBytes(offset, bytes, 0, length);
    return verified(bytes, section.getInt(offset + length), offset, place);
  }

  /** Reads them by a system call, and takes none of the pool's memory. */
  static byte[] readFromFile(Section section, long offset, int length, long place) {
    try {
      byte[] summed = section.file().readUnverified(offset, length + SUM_BYTES);
      int sum = (int) BitUtil.VH_LE_INT.get(summed, length);
      return verified(Arrays.copyOf(summed, length), sum, offset, place);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Checks a body in pieces, so that a length which is wrong takes no memory. */
  static boolean isSoundInFile(Section section, long offset, int length) throws IOException {
    var crc = new CRC32C();
    long end = offset + length;
    for (long at = offset; at < end; at += MAX_READ_BYTES) {
      crc.update(section.file().readUnverified(at, (int) Math.min(MAX_READ_BYTES, end - at)));
    }
    byte[] sum = section.file().readUnverified(end, SUM_BYTES);
    return (int) BitUtil.VH_LE_INT.get(sum, 0) == ((int) crc.getValue() ^ hashOf(offset));
  }

  /** Reads them from a copy of their surroundings. Their place is their offset in the section. */
  static byte[] readFromCopy(byte[] copy, int from, int length, long place) {
    int sum = (int) BitUtil.VH_LE_INT.get(copy, from + length);
    return verified(Arrays.copyOfRange(copy, from, from + length), sum, place, place);
  }

  private static byte[] verified(byte[] bytes, int sum, long offset, long place) {
    if (sum != sum(bytes, bytes.length, place)) {
      throw new CorruptSectionException("the bytes at " + offset + " fail their checksum");
    }
    return bytes;
  }

  /** The place at which the bytes would have this sum, or -1 if it is none of these. */
  static int placeAmong(byte[] bytes, int sum, int least, int most) {
    int wanted = sum ^ sum(bytes, bytes.length, 0) ^ hashOf(0);
    for (int place = least; place <= most; place++) {
      if (hashOf(place) == wanted) {
        return place;
      }
    }
    return -1;
  }

  /** The sum of the first bytes. The place must not be negative. */
  public static int sum(byte[] bytes, int length, long place) {
    var crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue() ^ hashOf(place);
  }

  /** Whatever the place, a stretch of zeros must fail. */
  private static int hashOf(long place) {
    return Long.hashCode((place + 1) * 0x9E3779B97F4A7C15L);
  }
}
