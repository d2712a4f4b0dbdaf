package quillstone.control.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;

/**
 * A value as it is kept on disk: a checksum of the rest, a version, and the value.
 *
 * @param name what to call it in a message
 * @param oldestVersion the codec reads the versions from this one on
 */
public record StoredFormat<T>(String name, int oldestVersion, int version, Codec<T> codec) {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  public StoredFormat(String name, int version, Codec<T> codec) {
    this(name, version, version, codec);
  }

  /** Intact bytes that a different release wrote. Unlike damage, this is no reason to discard. */
  public static final class UnknownVersionException extends RuntimeException {
    UnknownVersionException(String message) {
      super(message);
    }
  }

  public byte[] encode(T value) {
    byte[] body = codec.encode(value);
    var out = ByteBuffer.allocate(HEADER_BYTES + body.length).putInt(0).putInt(version).put(body);
    return out.putInt(0, checksum(out.array())).array();
  }

  /** Throws {@link MalformedException} for damaged bytes. */
  public T decode(byte[] bytes) {
    var in = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES || in.getInt() != checksum(bytes)) {
      throw new MalformedException(name + " fails its checksum");
    }
    int found = in.getInt();
    if (found < oldestVersion || found > version) {
      throw new UnknownVersionException(
          name + " has format version " + found + ", and this program reads version " + version);
    }
    return codec.decode(in);
  }

  private static int checksum(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
