package quillstone.replication.log;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import quillstone.model.runtime.Disk;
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

  /**
   * {@link #VERSION}, as a number written the long way. Neither UTF-8 nor any encoded value has
   * these bytes, so nothing that a client sends can pass for the start of a frame. b975c48 and
   * f9b1651 wrote it in one byte.
   */
  private static final byte[] SEAL = HexFormat.of().parseHex("82808080808080808000");

  private static final Codec<Frame> FRAME = Codec.of(Frame.class);
  private static final Pattern SEGMENT = Pattern.compile("[0-9]{12}\\.log");

  /** What lies at some offset of a segment. */
  sealed interface Parsed {}

  /** One that has no seal was written by an earlier release. */
  record Whole(Frame frame, boolean sealed) implements Parsed {}

  /** The frame takes at least this many bytes, and fewer were given. */
  record Partial(int neededBytes) implements Parsed {}

  /** The header is sound, and the next frame lies so many bytes on. */
  record Damaged(int bytes) implements Parsed {}

  /** No frame starts here, so the next has to be {@linkplain #seek sought}. */
  record NoHeader() implements Parsed {}

  private LogFormat() {}

  static String segmentName(long number) {
    return String.format(Locale.ROOT, "%012d.log", number);
  }

  static boolean isSegment(String name) {
    return SEGMENT.matcher(name).matches();
  }

  /** Whether it is a segment that is kept since it could not all be read. */
  static boolean isKeptSegment(String name) {
    return SEGMENT.matcher(name).lookingAt() && name.endsWith(Disk.UNREADABLE);
  }

  static long segmentNumber(String name) {
    return Long.parseLong(name.substring(0, name.indexOf('.')));
  }

  static byte[] encode(Frame frame) {
    var out = new WireWriter();
    FRAME.write(out, frame);
    ByteBuffer encoded = out.asBuffer();
    int length = SEAL.length + encoded.remaining();
    var bytes = ByteBuffer.allocate(HEADER_BYTES + length);
    bytes.position(HEADER_BYTES).put(SEAL).put(encoded).rewind();
    bytes.putInt(length).putInt(checksum(bytes.slice(HEADER_BYTES, length)));
    return bytes.putInt(checksum(bytes.slice(0, 2 * Integer.BYTES))).array();
  }

  /** Like {@link #parse}, at a position that may lie inside a frame, and so in an id or a body. */
  static Parsed seek(ByteBuffer bytes) {
    if (bytes.remaining() < HEADER_BYTES + SEAL.length) {
      return new Partial(HEADER_BYTES + SEAL.length);
    }
    return isSealed(bytes, bytes.position()) ? parse(bytes) : new NoHeader();
  }

  /** Parses the frame at the buffer's position, and moves past it if it is whole. */
  static Parsed parse(ByteBuffer bytes) {
    int start = bytes.position();
    if (bytes.remaining() < HEADER_BYTES) {
      return new Partial(HEADER_BYTES);
    }
    if (checksum(bytes.slice(start, 2 * Integer.BYTES))
        != bytes.getInt(start + 2 * Integer.BYTES)) {
      return new NoHeader();
    }
    int length = bytes.getInt(start);
    if (length < 0) {
      return new NoHeader();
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
    return new Whole(FRAME.read(in), length >= SEAL.length && isSealed(bytes, start));
  }

  private static boolean isSealed(ByteBuffer bytes, int start) {
    return bytes.slice(start + HEADER_BYTES, SEAL.length).equals(ByteBuffer.wrap(SEAL));
  }

  static int checksum(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
