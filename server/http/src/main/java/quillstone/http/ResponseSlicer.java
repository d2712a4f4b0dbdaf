package quillstone.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Hands a large buffer to the socket in slices. The idle timer is reset by a finished write, so it
 * then sees that a slow client is still reading.
 */
final class ResponseSlicer extends ChannelOutboundHandlerAdapter {
  private static final int SLICE_BYTES = 64 << 10;

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    while (message instanceof ByteBuf bytes && bytes.readableBytes() > SLICE_BYTES) {
      var _ = context.write(bytes.readRetainedSlice(SLICE_BYTES));
    }
    // Writes end in order, and one that fails closes the channel.
    var _ = context.write(message, promise);
  }
}
