package quillstone.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.LastHttpContent;

/**
 * Guards a body that ends with its connection. Until all of it has left, any close is a reset, even
 * the kernel's when the process dies. A plain close would make a part of it pass for the whole.
 */
final class UnfinishedBody extends ChannelOutboundHandlerAdapter {
  private static final int RESET = 0;
  private static final int PLAIN_CLOSE = -1;

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    setLinger(context.channel(), RESET);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof LastHttpContent) {
      var _ =
          promise.addListener(
              written -> {
                if (written.isSuccess()) {
                  setLinger(context.channel(), PLAIN_CLOSE);
                  context.pipeline().remove(this);
                }
              });
    }
    var _ = context.write(message, promise);
  }

  private static void setLinger(Channel channel, int seconds) {
    if (channel.isActive()) {
      channel.config().setOption(ChannelOption.SO_LINGER, seconds);
    }
  }
}
