package quillstone.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * The keep-alive connections to one coordinator. Each carries one request at a time, so that a slow
 * answer delays no other. Owned by the client's thread.
 */
final class ConnectionPool implements Transport {
  /**
   * A TLS handshake costs each end as much as ten searches. If every request that met a delay began
   * one, they would make the delay last.
   */
  static final int MAX_HANDSHAKES = 8;

  /** Past this, a request fails at once, unsent. */
  private static final int MAX_WAITING = 16_384;

  private static final int MAX_RESPONSE_BYTES = 512 << 20;
  private static final int PIECE_BYTES = 64 << 10;
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  private final Bootstrap sockets;
  private final URI address;
  private final Host host;
  private final @Nullable SslContext tls;
  private final @Nullable String authorization;
  private final @Nullable String cluster;
  private final int maxConnections;
  private final ArrayDeque<Connection> idle = new ArrayDeque<>();
  private final Map<Exchange, Connection> busy = new HashMap<>();
  private final Set<Connection> handshaking = new HashSet<>();
  private final SequencedSet<Exchange> waiting = new LinkedHashSet<>();

  ConnectionPool(Bootstrap sockets, URI address, ClientOptions options) {
    this(sockets, address, new Host(address), options);
  }

  ConnectionPool(Bootstrap sockets, URI address, Host host, ClientOptions options) {
    boolean secure = address.getScheme().equals("https");
    this.sockets =
        sockets.clone().option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
    this.address = address;
    this.host = host;
    this.cluster = options.cluster();
    this.maxConnections = options.connections();
    this.tls =
        secure ? Objects.requireNonNullElseGet(options.tls(), ConnectionPool::systemTls) : null;
    this.authorization = options.apiKey() == null ? null : "ApiKey " + options.apiKey();
  }

  @Override
  public URI address() {
    return address;
  }

  /** How many exchanges wait for a connection. */
  int waiting() {
    return waiting.size();
  }

  @Override
  public void send(Exchange exchange) {
    Connection connection = idle.pollLast();
    if (connection != null) {
      connection.take(exchange);
      connection.write();
    } else if (mayOpen()) {
      new Connection().open(exchange);
    } else if (waiting() < MAX_WAITING) {
      waiting.add(exchange);
    } else {
      exchange.failed("too many requests are waiting", false);
    }
  }

  @Override
  public void abandon(Exchange exchange, String reason) {
    Connection connection = busy.get(exchange);
    if (connection != null) {
      connection.fail(reason);
    } else if (waiting.remove(exchange)) {
      exchange.failed(reason, false);
    }
  }

  @Override
  public boolean withdraw(Exchange exchange) {
    return waiting.remove(exchange);
  }

  private boolean mayOpen() {
    return busy.size() < maxConnections && handshaking.size() < MAX_HANDSHAKES;
  }

  private void sendNextWaiting() {
    if (!waiting.isEmpty() && (!idle.isEmpty() || mayOpen())) {
      send(waiting.removeFirst());
    }
  }

  private void later(Runnable task) {
    sockets.config().group().execute(task);
  }

  private FullHttpRequest encode(Exchange exchange) {
    Request request = exchange.request();
    var message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(request.method()),
            request.target(),
            Unpooled.wrappedBuffer(request.body()));
    message
        .headers()
        .add(HttpHeaderNames.HOST, address.getRawAuthority())
        .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
    if (exchange.elapsedNanos() > 0) {
      // Only the cluster knows its default deadline, so it works out what is left of that.
      message.headers().add("Quillstone-Elapsed-Millis", exchange.elapsedNanos() / 1_000_000);
    }
    if (authorization != null) {
      message.headers().add(HttpHeaderNames.AUTHORIZATION, authorization);
    }
    if (cluster != null) {
      message.headers().add("Quillstone-Cluster", cluster);
    }
    String lastSegment = request.lastSegment();
    if (lastSegment.contains("%")) {
      // A proxy may decode and tidy the path, and so turn one id into another.
      message.headers().add("Quillstone-Last-Segment", lastSegment);
    }
    return message;
  }

  private static SslContext systemTls() {
    try {
      return SslContextBuilder.forClient().build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private @Nullable Channel channel;
    private @Nullable Exchange exchange;
    private boolean sent;

    void take(Exchange next) {
      exchange = next;
      sent = false;
      busy.put(next, this);
    }

    void open(Exchange first) {
      take(first);
      if (tls != null) {
        handshaking.add(this);
      }
      var _ = host.resolve().whenCompleteAsync(this::resolved, ConnectionPool.this::later);
    }

    private void resolved(InetSocketAddress target, @Nullable Throwable failure) {
      if (failure != null) {
        fail(Objects.requireNonNullElse(failure.getCause(), failure));
      } else if (exchange != null) {
        connect(target);
      }
    }

    private void connect(InetSocketAddress target) {
      ChannelFuture connecting = sockets.clone().handler(new Pipeline(this)).connect(target);
      channel = connecting.channel();
      connecting.addListener(
          done -> {
            if (!done.isSuccess()) {
              // If no socket could be made, as when files run out, this is not the client's thread.
              later(() -> fail(done.cause()));
            } else if (tls == null) {
              write();
            }
          });
    }

    void write() {
      if (exchange != null && channel != null) {
        try {
          FullHttpRequest message = encode(exchange);
          sent = true;
          if (message.content().readableBytes() > PIECE_BYTES) {
            writeInPieces(channel, exchange, message);
          } else {
            var _ = channel.writeAndFlush(message, channel.voidPromise());
          }
        } catch (IllegalArgumentException e) {
          fail(e);
        }
      }
    }

    /** So that the exchange hears of each piece that the socket takes, through TLS too. */
    private static void writeInPieces(Channel channel, Exchange exchange, FullHttpRequest message) {
      var head =
          new DefaultHttpRequest(
              message.protocolVersion(), message.method(), message.uri(), message.headers());
      var _ = channel.write(head, channel.voidPromise());
      ByteBuf body = message.content();
      while (body.isReadable()) {
        ByteBuf piece = body.readRetainedSlice(Math.min(PIECE_BYTES, body.readableBytes()));
        channel
            .write(new DefaultHttpContent(piece))
            .addListener(
                written -> {
                  if (written.isSuccess()) {
                    exchange.moved();
                  }
                });
      }
      body.release();
      var _ = channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT, channel.voidPromise());
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake) {
        SSLSession session = context.pipeline().get(SslHandler.class).engine().getSession();
        if (!handshake.isSuccess()) {
          fail(handshake.cause());
        } else if (host.isCheckedByTls() || host.isNamedBy(session)) {
          handshaking.remove(this);
          write();
          sendNextWaiting();
        } else {
          fail("its certificate does not name " + host.name());
        }
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
      if (exchange == null || message.decoderResult().isFailure()) {
        fail("the answer is not valid HTTP");
        return;
      }
      if (message.status().codeClass() == HttpStatusClass.INFORMATIONAL) {
        return; // The answer follows.
      }
      Exchange done = exchange;
      exchange = null;
      busy.remove(done);
      if (HttpUtil.isKeepAlive(message)) {
        idle.addLast(this);
      } else {
        var _ = context.close();
      }
      sendNextWaiting();
      done.answered(new Response(message.status().code(), ByteBufUtil.getBytes(message.content())));
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (exchange != null) {
        exchange.moved();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail("the connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(cause);
    }

    /** TLS wraps the reason, such as an untrusted certificate, in a message that says nothing. */
    void fail(Throwable failure) {
      Throwable cause = failure;
      while (failure instanceof SSLException && cause.getCause() != null) {
        cause = cause.getCause();
      }
      fail(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
    }

    void fail(String reason) {
      Exchange lost = exchange;
      exchange = null;
      idle.remove(this);
      handshaking.remove(this);
      if (channel != null && channel.isRegistered()) {
        var _ = channel.close();
      }
      if (lost != null) {
        busy.remove(lost);
        lost.failed(reason, sent);
        // Not called directly: a long queue to a dead address would fail in one deep recursion.
        if (!waiting.isEmpty()) {
          later(ConnectionPool.this::sendNextWaiting);
        }
      }
    }
  }

  private final class Pipeline extends ChannelInitializer<Channel> {
    private final Connection connection;

    Pipeline(Connection connection) {
      this.connection = connection;
    }

    @Override
    protected void initChannel(Channel channel) {
      if (tls != null) {
        channel.pipeline().addLast(secure(tls, channel));
      }
      channel
          .pipeline()
          .addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), connection);
    }

    private SslHandler secure(SslContext context, Channel channel) {
      if (host.isCheckedByTls()) {
        return context.newHandler(channel.alloc(), host.name(), host.port());
      }
      // The chain is still checked here, and the name once the handshake is done.
      SslHandler handler = context.newHandler(channel.alloc());
      SSLParameters parameters = handler.engine().getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("");
      handler.engine().setSSLParameters(parameters);
      return handler;
    }
  }
}
