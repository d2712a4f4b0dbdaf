package quillstone.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import quillstone.transport.thread.SocketThreads;

class LinkWatchTest {
  @Test
  void aPeerThatSendsNothingIsHeardFromOnlyDuringARequest() throws Exception {
    assumeTrue(Epoll.isAvailable());
    try (var threads = new SocketThreads("test", 1);
        var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var channel =
          (EpollSocketChannel)
              threads
                  .client()
                  .option(ChannelOption.SO_KEEPALIVE, true)
                  .handler(new ChannelInboundHandlerAdapter())
                  .connect(listener.getLocalSocketAddress())
                  .sync()
                  .channel();
      int usualSeconds = channel.config().getTcpKeepIdle();
      var watch = new LinkWatch(channel, System::nanoTime);
      var loop = channel.eventLoop();
      long readNanos = System.nanoTime();

      loop.submit(() -> watch.noteRead(readNanos, /* midRequest= */ true)).sync();

      // The gap is in two parts once a keepalive has been answered.
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                long nowNanos = System.nanoTime();
                long unheard = loop.submit(() -> watch.longestUnheardNanos(nowNanos)).get();
                return Duration.ofNanos(nowNanos - readNanos - unheard).toMillis() > 500;
              });
      assertThat(channel.config().getTcpKeepIdle()).isOne();

      loop.submit(() -> watch.noteRead(System.nanoTime(), /* midRequest= */ false)).sync();
      await().until(() -> channel.config().getTcpKeepIdle() == usualSeconds);
    }
  }
}
