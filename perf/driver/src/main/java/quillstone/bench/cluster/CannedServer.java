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
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.TextQuery;

/**
 * Searches nothing, and so shows how much load a driver can offer. Each answer has 20 random
 * documents, from a corpus so large that none will have been written, and passes every check but
 * the audit. Only the first hit, at which writes are aimed, is new: the rest are from a stock.
 */
public final class CannedServer implements AutoCloseable {
  public static final long DOCUMENTS = 1_000_000_000_000_000L;

  /** A few connections carry most of the load, so fewer threads would leave one of them full. */
  private static final int THREADS = 16;

  private static final int ENDINGS = 16_384;
  private static final int MAX_REQUEST_BYTES = 16 << 20;

  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(THREADS, NioIoHandler.newFactory());

  /** Listens on loopback. */
  public CannedServer(int port, Corpus corpus) throws InterruptedException {
    var random = new SplittableRandom(1);
    List<String> endings = Stream.generate(() -> ending(corpus, random)).limit(ENDINGS).toList();
    new ServerBootstrap()
        .group(threads)
        .channel(NioServerSocketChannel.class)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                var aggregator = new HttpObjectAggregator(MAX_REQUEST_BYTES);
                channel
                    .pipeline()
                    .addLast(new HttpServerCodec(), aggregator, new Answerer(corpus, endings));
              }
            })
        .bind(InetAddress.getLoopbackAddress(), port)
        .sync();
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private static String ending(Corpus corpus, SplittableRandom random) {
    var json = new StringBuilder();
    for (int rank = 1; rank < TextQuery.TOP; rank++) {
      json.append(',').append(hit(corpus, random.nextLong(DOCUMENTS), rank));
    }
    return json.append("]}}").toString();
  }

  private static String hit(Corpus corpus, long number, int rank) {
    return "{\"_index\":\"archive\",\"_id\":\""
        + Corpus.id(number)
        + ("\",\"_shard\":\"" + number % 1000)
        + ("\",\"_version\":1,\"_score\":" + (TextQuery.TOP - rank) + ".314159")
        + (",\"_source\":{\"title\":\"" + corpus.title(number, 0) + "\"}}");
  }

  private static final class Answerer extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final String BEGINNING =
        """
        {"took":1,"timed_out":false,\
        "_shards":{"total":1000,"successful":1000,"skipped":0,"failed":0},\
        "coverage":{"partial":false,"covered":"0-999","missing":""},"hits":{"hits":[\
        """;

    private final Corpus corpus;
    private final List<String> endings;
    private final SplittableRandom random = new SplittableRandom();

    Answerer(Corpus corpus, List<String> endings) {
      this.corpus = corpus;
      this.endings = endings;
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
      String first = hit(corpus, random.nextLong(DOCUMENTS), 0);
      return BEGINNING + first + endings.get(random.nextInt(ENDINGS));
    }
  }
}
