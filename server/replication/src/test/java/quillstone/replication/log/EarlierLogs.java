package quillstone.replication.log;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireWriter;

/** Writes logs as b975c48 and f9b1651 did. */
public final class EarlierLogs {
  private EarlierLogs() {}

  /** The whole frames of a segment, without their seals. */
  public static byte[] unsealed(byte[] segment) {
    var out = new ByteArrayOutputStream();
    var bytes = ByteBuffer.wrap(segment);
    while (LogFormat.parse(bytes) instanceof LogFormat.Whole whole) {
      out.writeBytes(unsealed(whole.frame()));
    }
    return out.toByteArray();
  }

  static byte[] unsealed(Frame frame) {
    var out = new WireWriter();
    out.number(LogFormat.VERSION);
    Codec.of(Frame.class).write(out, frame);
    byte[] payload = out.toByteArray();
    var bytes = ByteBuffer.allocate(LogFormat.HEADER_BYTES + payload.length);
    bytes.putInt(payload.length).putInt(checksum(payload, 0, payload.length));
    return bytes.putInt(checksum(bytes.array(), 0, 8)).put(payload).array();
  }

  static int checksum(byte[] bytes, int from, int to) {
    var crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }
}
