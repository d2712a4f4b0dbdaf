package quillstone.bench.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.TextQuery;

/**
 * Searches nothing, and so shows how much load a driver can offer. Each answer has 20 random
 * documents, from a corpus so large that none will have been written, and passes every check but
 * the audit.
 */
public final class CannedServer implements AutoCloseable {
  public static final long DOCUMENTS = 1_000_000_000_000_000L;

  private static final int THREADS = 4;
  private static final int MAX_REQUEST_BYTES = 16 << 20;

  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(THREADS, NioIoHandler.newFactory());

  /** Listens on loopback. */
  public CannedServer(int port, Corpus corpus) throws InterruptedException {
    new ServerBootstrap()
        .group(threads)
        .channel(NioServerSocketChannel.class)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                var aggregator = new HttpObjectAggregator(MAX_REQUEST_BYTES);
                channel.pipeline().addLast(new HttpServerCodec(), aggregator, new Answerer(corpus));
              }
            })
        .bind(InetAddress.getLoopbackAddress(), port)
        .sync();
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private static final class Answerer extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final Corpus corpus;
    private final SplittableRandom random = new SplittableRandom();

    Answerer(Corpus corpus) {
      this.corpus = corpus;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      String uri = request.uri();
      String status = uri.startsWith("/_cat/") ? "[]" : "{\"number_of_nodes\":1}";
      String json = uri.contains("/_search") ? answer() : status;
      byte[] body = json.getBytes(US_ASCII);
      var response =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(body));
      HttpUtil.setContentLength(response, body.length);
      var _ = context.writeAndFlush(response);
    }

    private String answer() {
      var json =
          new StringBuilder(
              """
              {"took":1,"timed_out":false,\
              "_shards":{"total":1000,"successful":1000,"skipped":0,"failed":0},\
              "coverage":{"partial":false,"covered":"0-999","missing":""},"hits":{"hits":[\
              """);
      for (int rank = 0; rank < TextQuery.TOP; rank++) {
        long number = random.nextLong(DOCUMENTS);
        json.append(rank == 0 ? "{" : ",{").append("\"_index\":\"archive\",\"_id\":\"");
        json.append(Corpus.id(number)).append("\",\"_shard\":\"").append(number % 1000);
        json.append("\",\"_version\":1,\"_score\":").append(TextQuery.TOP - rank).append(".314159");
        json.append(",\"_source\":{\"title\":\"").append(corpus.title(number, 0)).append("\"}}");
      }
      return json.append("]}}").toString();
    }
  }
}
