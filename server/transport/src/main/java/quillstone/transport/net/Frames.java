package quillstone.transport.net;

import io.netty.channel.Channel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.ByteBuffer;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireWriter;

/** The content of a frame: a number that says what follows, and then that. */
final class Frames {
  static final int MAX_BYTES = 256 << 20;

  private Frames() {}

  static <M> ByteBuffer encode(int kind, Codec<M> codec, M message) {
    var out = new WireWriter();
    out.number(kind);
    codec.write(out, message);
    return out.asBuffer();
  }

  /** Writes one frame at once. Only a handshake does, before a {@link Link} has the channel. */
  static void write(Channel channel, ByteBuffer frame) {
    var _ =
        channel.writeAndFlush(
            channel.alloc().ioBuffer().writeInt(frame.remaining()).writeBytes(frame));
  }

  static LengthFieldBasedFrameDecoder splitter() {
    return new LengthFieldBasedFrameDecoder(
        MAX_BYTES + Integer.BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
  }
}
