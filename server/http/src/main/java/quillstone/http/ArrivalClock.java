package quillstone.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.time.Duration;

/**
 * Tells when a connection's latest bytes reached this machine. They may have lain in the socket's
 * buffer through a collection, a pause or a busy loop, and the client's time ran all the while. It
 * also tells whether bytes are still leaving. Owned by the channel's event loop.
 */
final class ArrivalClock {
  /** The kernel counts in ticks, so it may overstate a wait by one. */
  private static final long TICK_MILLIS = 4;

  private final Channel channel;
  private final ServerClock clock;
  private final EpollTcpInfo info = new EpollTcpInfo();

  ArrivalClock(Channel channel, ServerClock clock) {
    this.clock = clock;
    this.channel = channel;
  }

  /** Only epoll knows, and elsewhere it is now. */
  long nanos() {
    long waitedNanos = MILLISECONDS.toNanos(Math.max(0, waitedMillis() - TICK_MILLIS));
    return clock.nanos() - waitedNanos;
  }

  /** Whether the kernel has sent data this recently. Only epoll knows, and elsewhere it has not. */
  boolean sentWithin(Duration time) {
    return refresh() && info.lastDataSent() + TICK_MILLIS < time.toMillis();
  }

  private long waitedMillis() {
    return refresh() ? info.lastDataRecv() : 0;
  }

  private boolean refresh() {
    try {
      if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
        socket.tcpInfo(info);
        return info.state() != 0;
      }
      return false;
    } catch (ChannelException _) {
      return false; // A sandbox may refuse the question, which is no reason to drop the request.
    }
  }
}
