package quillstone.transport.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.RedactedFailure;
import quillstone.model.wire.WireReader;

/** Reads one connection's frames, and closes it at the first that is wrong. */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger log = LoggerFactory.getLogger(Connection.class);
  private static final int HELLO_TIMEOUT_SECONDS = 30;

  /** Where the frames go. A method throws to refuse one. */
  interface Sink {
    void greet(Hello hello, Channel channel);

    void deliver(NodeId from, WireReader frame);
  }

  private final Sink sink;
  private @Nullable NodeId peer;

  /** The peer is null on an accepted connection, until it says hello. */
  Connection(Sink sink, @Nullable NodeId peer) {
    this.sink = sink;
    this.peer = peer;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Runnable closeIfNameless =
        () -> {
          if (peer == null) {
            var _ = context.close();
          }
        };
    var _ = context.executor().schedule(closeIfNameless, HELLO_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    var in = new WireReader(frame.nioBuffer());
    if (peer != null) {
      sink.deliver(peer, in);
    } else if (context.channel().isActive()) {
      Hello hello = Hello.read(in);
      sink.greet(hello, context.channel());
      peer = hello.from();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException) && context.channel().isActive()) {
      log.warn(
          "Closing the connection with {}: {}",
          context.channel().remoteAddress(),
          RedactedFailure.describe(cause));
    }
    var _ = context.close();
  }
}
