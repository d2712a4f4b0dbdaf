package quillstone.http.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;

/**
 * Tells whether a connection's far end has closed it. The channel alone does not know: the close
 * lies behind the request in the socket, and is read only later. Any thread may call it.
 */
final class PeerState {
  private static final int UNKNOWN = 0;
  private static final int TCP_ESTABLISHED = 1;

  private PeerState() {}

  /** Completes with true if no close had reached this machine at some moment after the call. */
  static CompletableFuture<Boolean> isOpen(Channel channel) {
    int state = kernelState(channel);
    // Second, since the descriptor of a closed channel may by now be another socket's.
    boolean active = channel.isActive();
    return state == UNKNOWN && active
        ? afterNextRead(channel)
        : completedFuture(active && state == TCP_ESTABLISHED);
  }

  private static int kernelState(Channel channel) {
    try {
      return channel instanceof EpollSocketChannel socket ? socket.tcpInfo().state() : UNKNOWN;
    } catch (ChannelException _) {
      return UNKNOWN;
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
