package quillstone.transport.thread;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;

class SocketThreadsTest {
  /** More than Netty's default of 16, and fewer than the least backlog that Linux allows. */
  private static final int WAITING = 100;

  @Test
  void allConnectionsThatWaitAreAcceptedInOneRound() throws Exception {
    var firstRound = new CompletableFuture<Integer>();
    var counter =
        new ChannelInboundHandlerAdapter() {
          private int accepted;

          @Override
          public void channelRead(ChannelHandlerContext context, Object connection) {
            accepted++;
            ((Channel) connection).unsafe().closeForcibly();
          }

          @Override
          public void channelReadComplete(ChannelHandlerContext context) {
            firstRound.complete(accepted);
          }
        };
    var clients = new ArrayList<Socket>();
    try (var threads = new SocketThreads("test", 1)) {
      Channel listener =
          threads
              .server()
              .option(ChannelOption.AUTO_READ, false)
              .handler(counter)
              .childHandler(new ChannelInboundHandlerAdapter())
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      var address = (InetSocketAddress) listener.localAddress();
      while (clients.size() < WAITING) {
        clients.add(new Socket(address.getAddress(), address.getPort()));
      }

      listener.config().setAutoRead(true);

      assertThat(firstRound.get(1, MINUTES)).isEqualTo(WAITING);
    } finally {
      IOUtils.close(clients);
    }
  }
}
