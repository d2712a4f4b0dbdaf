package quillstone.replication.log;

import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireReader;
import quillstone.model.wire.WireWriter;

/**
 * A frame on disk: the payload's length, its checksum, a checksum of those two, and the payload,
 * which starts with the format's version. The header's own checksum tells a frame that a crash cut
 * short from one whose length has rotted.
 */
final class LogFormat {
  static final int VERSION = 1;
  static final int HEADER_BYTES = 3 * Integer.BYTES;

  private static final Codec<Frame> FRAME = Codec.of(Frame.class);
  private static final Pattern SEGMENT = Pattern.compile("[0-9]{12}\\.log");

  /** What lies at some offset of a segment. */
  sealed interface Parsed {}

  record Whole(Frame frame) implements Parsed {}

  /** The frame takes at least this many bytes, and fewer were given. */
  record Partial(int neededBytes) implements Parsed {}

  /** The next frame lies at least so many bytes on: just one, if the header is what is damaged. */
  record Damaged(int bytes) implements Parsed {}

  private LogFormat() {}

  static String segmentName(long number) {
    return String.format(Locale.ROOT, "%012d.log", number);
  }

  static boolean isSegment(String name) {
    return SEGMENT.matcher(name).matches();
  }

  static long segmentNumber(String name) {
    return Long.parseLong(name.substring(0, name.indexOf('.')));
  }

  static byte[] encode(Frame frame) {
    var out = new WireWriter();
    out.number(VERSION);
    FRAME.write(out, frame);
    ByteBuffer payload = out.asBuffer();
    var bytes = ByteBuffer.allocate(HEADER_BYTES + payload.remaining());
    bytes.putInt(payload.remaining()).putInt(checksum(payload.duplicate()));
    return bytes.putInt(checksum(bytes.slice(0, 2 * Integer.BYTES))).put(payload).array();
  }

  /** Parses the frame at the buffer's position, and moves past it if it is whole. */
  static Parsed parse(ByteBuffer bytes) {
    int start = bytes.position();
    if (bytes.remaining() < HEADER_BYTES) {
      return new Partial(HEADER_BYTES);
    }
    if (checksum(bytes.slice(start, 2 * Integer.BYTES))
        != bytes.getInt(start + 2 * Integer.BYTES)) {
      return new Damaged(1);
    }
    int length = bytes.getInt(start);
    if (length < 0) {
      return new Damaged(1);
    }
    if (bytes.remaining() - HEADER_BYTES < length) {
      return new Partial(HEADER_BYTES + length);
    }
    ByteBuffer payload = bytes.slice(start + HEADER_BYTES, length);
    if (checksum(payload.duplicate()) != bytes.getInt(start + Integer.BYTES)) {
      return new Damaged(HEADER_BYTES + length);
    }
    var in = new WireReader(payload);
    long version = in.number();
    if (version != VERSION) {
      throw new IllegalStateException(
          "the log is in format version %d, and this program reads only version %d"
              .formatted(version, VERSION));
    }
    bytes.position(start + HEADER_BYTES + length);
    return new Whole(FRAME.read(in));
  }

  private static int checksum(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
