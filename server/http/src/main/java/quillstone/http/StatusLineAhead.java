package quillstone.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import org.jspecify.annotations.Nullable;

/**
 * Sends the bytes with which every answer begins before the answer is known, and leaves them out
 * when it comes. It lies below the encoder. Owned by the channel's event loop.
 */
final class StatusLineAhead extends ChannelOutboundHandlerAdapter {
  private static final byte[] START = "HTTP/1.1 ".getBytes(US_ASCII);

  private int sentAhead;

  /** Sends one more byte of the next answer, or returns null if no more of it is known. */
  static @Nullable ChannelFuture sendByte(Channel channel) {
    ChannelHandlerContext context = channel.pipeline().context(StatusLineAhead.class);
    if (context == null) {
      return null; // The channel has closed.
    }
    var line = (StatusLineAhead) context.handler();
    return line.sentAhead == START.length
        ? null
        : context.writeAndFlush(Unpooled.wrappedBuffer(START, line.sentAhead++, 1));
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (sentAhead > 0 && message instanceof ByteBuf head) {
      head.skipBytes(sentAhead);
      sentAhead = 0;
    }
    var _ = context.write(message, promise);
  }
}
