package quillstone.transport.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.RedactedFailure;
import quillstone.model.wire.WireReader;

/** Reads one connection's frames, and closes it at the first that is wrong. */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger log = LoggerFactory.getLogger(Connection.class);
  private static final int HANDSHAKE_TIMEOUT_SECONDS = 10;

  /** Reads the first frame, and gives the process at the far end, or null to hang up. */
  interface FirstFrame {
    @Nullable PeerProcess read(WireReader frame, Channel channel);
  }

  /** Where the other frames go. It throws to refuse one. */
  interface Sink {
    void deliver(NodeId from, WireReader frame, Channel channel);
  }

  private final FirstFrame firstFrame;
  private final Sink sink;
  private final Consumer<String> onRefusal;
  private final CompletableFuture<Channel> admitted = new CompletableFuture<>();
  private @Nullable PeerProcess peer;

  Connection(FirstFrame firstFrame, Sink sink, Consumer<String> onRefusal) {
    this.onRefusal = onRefusal;
    this.firstFrame = firstFrame;
    this.sink = sink;
  }

  /** Completes once the channel may carry messages, and fails if it closes before. */
  CompletableFuture<Channel> admitted() {
    return admitted;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Runnable closeIfNameless =
        () -> {
          if (peer == null) {
            var _ = context.close();
          }
        };
    var _ =
        context.executor().schedule(closeIfNameless, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    admitted.completeExceptionally(new ClosedChannelException());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    var in = new WireReader(frame.nioBuffer());
    if (peer != null) {
      sink.deliver(peer.name(), in, context.channel());
    } else if (context.channel().isActive()) {
      peer = firstFrame.read(in, context.channel());
      if (peer == null) {
        var _ = context.close();
      } else {
        admitted.complete(context.channel());
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (peer != null) {
      peer.noteHeard();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (peer == null
        && (cause instanceof SSLException || cause.getCause() instanceof SSLException)) {
      // The handshake's failure has closed the channel by now.
      onRefusal.accept(
          "the TLS handshake with %s failed: %s"
              .formatted(context.channel().remoteAddress(), rootOf(cause)));
    } else if (!(cause instanceof IOException) && context.channel().isActive()) {
      log.warn(
          "Closing the connection with {}: {}",
          context.channel().remoteAddress(),
          RedactedFailure.describe(cause));
    }
    var _ = context.close();
  }

  private static Throwable rootOf(Throwable failure) {
    return failure.getCause() == null ? failure : rootOf(failure.getCause());
  }
}
