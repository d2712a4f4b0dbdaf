package quillstone.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Tells a client's own gap in a request from a cut network, by TCP keepalives, which the peer's
 * kernel answers while its program rests. Only epoll can, and elsewhere every gap may be a cut.
 * Owned by the channel's event loop.
 */
final class LinkWatch implements Holdups.Link {
  private static final long LOOK_EVERY_MILLIS = 250;

  /** One a second. So many may go unanswered that the limit on stalls ends a connection first. */
  private static final Map<ChannelOption<Integer>, Integer> OFTEN =
      Map.of(
          EpollChannelOption.TCP_KEEPCNT, 120,
          EpollChannelOption.TCP_KEEPINTVL, 1,
          EpollChannelOption.TCP_KEEPIDLE, 1);

  private final Channel channel;
  private final LongSupplier clock;

  /** The system's own settings, while they are replaced. */
  private final Map<ChannelOption<Integer>, Integer> usual = new HashMap<>();

  private boolean inRequest;
  private boolean looks;
  private long heardNanos;
  private long longestUnheardNanos;

  LinkWatch(Channel channel, LongSupplier clock) {
    this.channel = channel;
    this.clock = clock;
  }

  @Override
  public void noteRead(long nowNanos, boolean midRequest) {
    heardNanos = nowNanos;
    longestUnheardNanos = 0;
    inRequest = midRequest;
    if (midRequest && !looks && channel instanceof EpollSocketChannel socket) {
      looks = true;
      lookLater(socket);
    }
  }

  @Override
  public long longestUnheardNanos(long nowNanos) {
    return Math.max(longestUnheardNanos, nowNanos - heardNanos);
  }

  private void lookLater(EpollSocketChannel socket) {
    var _ = socket.eventLoop().schedule(() -> look(socket), LOOK_EVERY_MILLIS, MILLISECONDS);
  }

  private void look(EpollSocketChannel socket) {
    if (!socket.isActive()) {
      return;
    }
    try {
      if (!inRequest) {
        usual.forEach(socket.config()::setOption);
        usual.clear();
        looks = false;
        return;
      }
      if (usual.isEmpty()) {
        OFTEN.keySet().forEach(option -> usual.put(option, socket.config().getOption(option)));
        OFTEN.forEach(socket.config()::setOption);
      }
      EpollTcpInfo info = socket.tcpInfo();
      if (info.state() != 0) {
        noteHeard(clock.getAsLong() - MILLISECONDS.toNanos(info.lastAckRecv()));
        lookLater(socket);
      }
    } catch (ChannelException _) {
      // A sandbox may refuse. The peer then stays unheard, as it does without epoll.
    }
  }

  private void noteHeard(long thenNanos) {
    longestUnheardNanos = longestUnheardNanos(thenNanos);
    heardNanos = Math.max(heardNanos, thenNanos);
  }
}
