package quillstone.transport.net;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import quillstone.model.cluster.NodeId;

/** How a connection between nodes is protected. */
public sealed interface LinkSecurity {
  /** Sets up a new channel, before any other handler is added. */
  void prepare(Channel channel, boolean accepted);

  /** Completes once the channel may carry frames. */
  Future<?> established(Channel channel);

  /** Whether the far end of an established channel may go by this name. */
  boolean vouchesFor(Channel channel, NodeId peer);

  /** The subject of a node's certificate. */
  static String subjectOf(NodeId node) {
    return "CN=" + node.name();
  }

  /** Clear text, and every caller is believed. */
  record None() implements LinkSecurity {
    @Override
    public void prepare(Channel channel, boolean accepted) {}

    @Override
    public Future<?> established(Channel channel) {
      return channel.newSucceededFuture();
    }

    @Override
    public boolean vouchesFor(Channel channel, NodeId peer) {
      return true;
    }
  }

  /** Both ends show a certificate of the cluster's own authority, made out to their names. */
  record MutualTls(Supplier<SslContext> server, Supplier<SslContext> client)
      implements LinkSecurity {
    @Override
    public void prepare(Channel channel, boolean accepted) {
      channel.pipeline().addLast((accepted ? server : client).get().newHandler(channel.alloc()));
    }

    @Override
    public Future<?> established(Channel channel) {
      return handler(channel).handshakeFuture();
    }

    @Override
    public boolean vouchesFor(Channel channel, NodeId peer) {
      try {
        return handler(channel)
            .engine()
            .getSession()
            .getPeerPrincipal()
            .getName()
            .equals(subjectOf(peer));
      } catch (SSLPeerUnverifiedException _) {
        return false;
      }
    }

    private static SslHandler handler(Channel channel) {
      return requireNonNull(channel.pipeline().get(SslHandler.class));
    }
  }
}
