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
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpContentException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.cert.CertPathBuilderException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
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

  /** A plain one costs less, but a thread that is behind would still open one for each request. */
  static final int MAX_PLAIN_HANDSHAKES = 32;

  /** Past this, a request fails at once, unsent. */
  private static final int MAX_WAITING = 16_384;

  private static final int MAX_RESPONSE_BYTES = 512 << 20;
  private static final int PIECE_BYTES = 64 << 10;
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  private final Bootstrap sockets;
  private final URI address;
  private final Host host;
  private final @Nullable SslContext tls;
  private final RequestHeads heads;
  private final int maxConnections;
  private final ArrayDeque<Connection> idle = new ArrayDeque<>();
  private final Map<Exchange, Connection> busy = new HashMap<>();
  private final Set<Connection> handshaking = new HashSet<>();
  private final SequencedSet<Exchange> waiting = new LinkedHashSet<>();

  /** How many connections have opened, and answers have come. */
  private long signsOfLife;

  ConnectionPool(Bootstrap sockets, URI address, ClientOptions options) {
    this(sockets, address, new Host(address), options);
  }

  ConnectionPool(Bootstrap sockets, URI address, Host host, ClientOptions options) {
    boolean secure = address.getScheme().equals("https");
    this.sockets =
        sockets.clone().option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
    this.address = address;
    this.host = host;
    this.heads = new RequestHeads(address, options);
    this.maxConnections = options.connections();
    this.tls =
        secure ? Objects.requireNonNullElseGet(options.tls(), ConnectionPool::systemTls) : null;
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
    return busy.size() < maxConnections
        && handshaking.size() < (tls == null ? MAX_PLAIN_HANDSHAKES : MAX_HANDSHAKES);
  }

  private void sendNextWaiting() {
    if (!waiting.isEmpty() && (!idle.isEmpty() || mayOpen())) {
      send(waiting.removeFirst());
    }
  }

  private void later(Runnable task) {
    sockets.config().group().execute(task);
  }

  private static SslContext systemTls() {
    try {
      return SslContextBuilder.forClient().build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private @Nullable Channel channel;
    private @Nullable Exchange exchange;
    private boolean sent;
    private final long signsBefore = signsOfLife;
    private @Nullable HttpResponse answer;

    /** The answer's body so far, if it comes in more than one piece. */
    private @Nullable ByteArrayOutputStream pieces;

    void take(Exchange next) {
      exchange = next;
      sent = false;
      busy.put(next, this);
    }

    void open(Exchange first) {
      take(first);
      handshaking.add(this);
      var _ = host.resolve().whenCompleteAsync(this::resolved, ConnectionPool.this::later);
    }

    private void resolved(InetSocketAddress target, @Nullable Throwable failure) {
      if (failure != null) {
        failToOpen(Objects.requireNonNullElse(failure.getCause(), failure));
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
              later(() -> failToOpen(done.cause()));
            } else if (tls == null) {
              opened();
            }
          });
    }

    /**
     * If the host has been silent meanwhile, those that wait fail too, and can go elsewhere. A few
     * at a time, they would each wait out the same timeout.
     */
    private void failToOpen(Throwable failure) {
      boolean unreachable = exchange != null && signsOfLife == signsBefore;
      fail(failure);
      if (unreachable) {
        List.copyOf(waiting).forEach(each -> abandon(each, reasonOf(failure)));
      }
    }

    private void opened() {
      signsOfLife++;
      handshaking.remove(this);
      write();
      sendNextWaiting();
    }

    void write() {
      if (exchange == null || channel == null) {
        return;
      }
      byte[] head;
      try {
        head = heads.of(exchange, channel.localAddress());
      } catch (IllegalArgumentException e) {
        fail(e);
        return;
      }
      sent = true;
      byte[] body = exchange.request().body();
      if (body.length > PIECE_BYTES) {
        var _ = channel.write(Unpooled.wrappedBuffer(head), channel.voidPromise());
        writeInPieces(channel, exchange, body);
      } else {
        ByteBuf whole = channel.alloc().ioBuffer(head.length + body.length);
        var _ =
            channel.writeAndFlush(whole.writeBytes(head).writeBytes(body), channel.voidPromise());
      }
    }

    /** So that the exchange hears of each piece that the socket takes, through TLS too. */
    private static void writeInPieces(Channel channel, Exchange exchange, byte[] body) {
      for (int at = 0; at < body.length; at += PIECE_BYTES) {
        channel
            .write(Unpooled.wrappedBuffer(body, at, Math.min(PIECE_BYTES, body.length - at)))
            .addListener(
                written -> {
                  if (written.isSuccess()) {
                    exchange.moved();
                  }
                });
      }
      channel.flush();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake) {
        SSLSession session = context.pipeline().get(SslHandler.class).engine().getSession();
        if (!handshake.isSuccess()) {
          failToOpen(handshake.cause());
        } else if (host.isCheckedByTls() || host.isNamedBy(session)) {
          opened();
        } else {
          fail("its certificate does not name " + host.name());
        }
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (exchange == null || message.decoderResult().isFailure()) {
        fail("the answer is not valid HTTP");
      } else if (message instanceof HttpResponse begun) {
        answer = begun;
        pieces = null;
      } else if (answer != null && answer.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
        byte[] body = gather((HttpContent) message);
        if (body != null) {
          finish(context, exchange, answer, body);
        }
      }
    }

    /** The whole body, if this is its last piece. */
    private byte @Nullable [] gather(HttpContent content) {
      byte[] piece = ByteBufUtil.getBytes(content.content());
      boolean last = content instanceof LastHttpContent;
      if (last && pieces == null) {
        return piece;
      }
      var all = pieces == null ? new ByteArrayOutputStream() : pieces;
      if (all.size() + piece.length > MAX_RESPONSE_BYTES) {
        throw new TooLongHttpContentException(
            "the answer is over " + MAX_RESPONSE_BYTES + " bytes");
      }
      all.writeBytes(piece);
      pieces = last ? null : all;
      return last ? all.toByteArray() : null;
    }

    private void finish(
        ChannelHandlerContext context, Exchange done, HttpResponse message, byte[] body) {
      signsOfLife++;
      exchange = null;
      busy.remove(done);
      // Its body may still be on its way, and a proxy then closes the connection without notice.
      boolean cutShort = done.isPatient() && message.status().code() == Call.TOO_MANY_REQUESTS;
      if (HttpUtil.isKeepAlive(message) && !cutShort) {
        idle.addLast(this);
      } else {
        var _ = context.close();
      }
      sendNextWaiting();
      done.answered(new Response(message.status().code(), body));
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

    void fail(Throwable failure) {
      fail(reasonOf(failure));
    }

    /** TLS wraps the reason, such as an untrusted certificate, in a message that says nothing. */
    private static String reasonOf(Throwable failure) {
      Throwable cause = failure;
      boolean untrusted = false;
      while (failure instanceof SSLException && cause.getCause() != null) {
        cause = cause.getCause();
        untrusted |= cause instanceof CertPathBuilderException;
      }
      return Objects.requireNonNullElse(cause.getMessage(), cause.toString())
          + (untrusted ? ": trust the cluster's ca.pem, which a command takes as --ca" : "");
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

  /** The answer to a HEAD has no body, whatever length it gives. */
  private static final class Decoder extends HttpResponseDecoder {
    private final Connection connection;

    Decoder(Connection connection) {
      this.connection = connection;
    }

    @Override
    protected boolean isContentAlwaysEmpty(HttpMessage message) {
      Exchange asked = connection.exchange;
      return (asked != null && asked.request().method().equals("HEAD"))
          || super.isContentAlwaysEmpty(message);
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
      channel.pipeline().addLast(new Decoder(connection), connection);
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
