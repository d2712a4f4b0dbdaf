package quillstone.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.Ticker;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import quillstone.transport.thread.SocketThreads;

class ArrivalClockTest {
  private static final ServerClock CLOCK = new ServerClock(Ticker.systemTicker());

  @BeforeAll
  static void onlyOnEpoll() {
    assumeTrue(Epoll.isAvailable());
  }

  @Test
  void bytesAreDatedByWhenTheyCameAndNotByTheConnectionOrTheQuestion() throws Exception {
    try (var threads = new SocketThreads("test", 1);
        var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel =
          threads
              .client()
              .handler(new ChannelInboundHandlerAdapter())
              .connect(listener.getLocalSocketAddress())
              .sync()
              .channel();
      try (var peer = listener.accept()) {
        Thread.sleep(500);
        long sentNanos = System.nanoTime();
        peer.getOutputStream().write(1);
        Thread.sleep(500);
        long askedNanos = System.nanoTime();

        long tickNanos = MILLISECONDS.toNanos(10);
        assertThat(new ArrivalClock(channel, CLOCK).nanos())
            .isBetween(sentNanos - tickNanos, askedNanos);
      }
    }
  }

  /** A handle that was closed behind Netty's back stands in for a kernel that refuses. */
  @Test
  void bytesCountAsNewIfTheKernelWillNotTell() throws Exception {
    Socket handle = Socket.newSocketStream();
    var channel = new EpollSocketChannel(handle.intValue());
    handle.close();
    long askedNanos = System.nanoTime();

    assertThat(channel.isActive()).isTrue();
    assertThatThrownBy(channel::tcpInfo).isInstanceOf(ChannelException.class);
    assertThat(new ArrivalClock(channel, CLOCK).nanos()).isGreaterThanOrEqualTo(askedNanos);
  }
}
