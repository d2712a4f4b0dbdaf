package quillstone.http.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a connection's far end has closed it. The channel alone does not know: the close
 * lies behind the request in the socket, and is read only later. Any thread may call it.
 */
final class PeerState {
  private static final int TCP_ESTABLISHED = 1;

  /** A client that has heard nothing for this long is about to give up, and cannot tell us. */
  private static final long UNREACHABLE_MILLIS = 9_000;

  private PeerState() {}

  /**
   * Completes with true if, at some moment after the call, no close had reached this machine and
   * what we send was still getting through.
   */
  static CompletableFuture<Boolean> isOpen(Channel channel) {
    EpollTcpInfo info = askKernel(channel);
    // Second, since the descriptor of a closed channel may by now be another socket's.
    if (!channel.isActive()) {
      return completedFuture(false);
    }
    if (info == null) {
      return afterNextRead(channel);
    }
    boolean unreachable = info.retransmits() > 0 && info.lastAckRecv() > UNREACHABLE_MILLIS;
    return completedFuture(info.state() == TCP_ESTABLISHED && !unreachable);
  }

  /** Only epoll can, and a sandbox may refuse the question or leave the answer blank. */
  private static @Nullable EpollTcpInfo askKernel(Channel channel) {
    try {
      EpollTcpInfo info = channel instanceof EpollSocketChannel socket ? socket.tcpInfo() : null;
      return info == null || info.state() == 0 ? null : info;
    } catch (ChannelException _) {
      return null;
    }
  }

  /** A loop polls its sockets between a task and whatever that task schedules. */
  private static CompletableFuture<Boolean> afterNextRead(Channel channel) {
    var open = new CompletableFuture<Boolean>();
    Runnable look = () -> open.complete(channel.isActive());
    try {
      channel
          .eventLoop()
          .execute(
              () -> {
                var _ = channel.eventLoop().schedule(look, 0, NANOSECONDS);
              });
    } catch (RejectedExecutionException _) {
      open.complete(false); // The node is stopping, and the connection is closed with it.
    }
    return open;
  }
}
