package quillstone.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A 200 whose head goes ahead of a slow answer, and then a space every few seconds, which JSON
 * allows. That keeps a client from timing out, and shows up one that has: a proxy notices that its
 * client has gone only when a second write to it fails, and closes our side then.
 *
 * <p>Any thread may call {@link #probed}. The connection's event loop owns the rest.
 */
final class EarlyAnswer {
  /** Well under the 10 s of the least patient stock client. */
  private static final long SPACE_EVERY_NANOS = SECONDS.toNanos(3);

  /** After this much silence the client may have gone without our connection showing it. */
  private static final long DOUBT_NANOS = SECONDS.toNanos(4);

  /** So many more spaces then follow quickly, for two proxies or a distant client. */
  private static final int PROBES = 4;

  private static final long PROBE_EVERY_NANOS = MILLISECONDS.toNanos(200);

  private final Channel channel;
  private final Exchange exchange;
  private final ServerClock clock;
  private long lastSignNanos;
  private int probesLeft;
  private CompletableFuture<Void> probing = new CompletableFuture<>();
  private volatile long trustedUntilNanos;
  private @Nullable Future<?> timer;
  private boolean started;
  private boolean headSent;
  private boolean ended;

  EarlyAnswer(Channel channel, Exchange exchange, ServerClock clock, long silentSinceNanos) {
    this.clock = clock;
    this.channel = channel;
    this.exchange = exchange;
    this.lastSignNanos = silentSinceNanos;
    this.trustedUntilNanos = silentSinceNanos + DOUBT_NANOS;
  }

  void start() {
    if (started || exchange.ranAhead || exchange.headOnly) {
      return;
    }
    started = true;
    sendSpaceIn(lastSignNanos + SPACE_EVERY_NANOS - clock.nanos());
  }

  /** Completes once a client that gave up during a silence would have closed the connection. */
  CompletableFuture<Void> probed() {
    if (isTrusted()) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.completedFuture(null)
        .thenComposeAsync(
            _ -> ended || isTrusted() ? CompletableFuture.<Void>completedFuture(null) : probing,
            channel.eventLoop());
  }

  /** Sends one more byte of the answer, or returns null if none can go ahead of it. */
  @Nullable ChannelFuture sendByte() {
    if (ended) {
      return null;
    }
    ChannelFuture written = headSent ? null : StatusLineAhead.sendByte(channel);
    return written == null && started ? writeSpace() : written;
  }

  /** What is still to be written of the response. */
  HttpObject restOf(FullHttpResponse response) {
    end();
    if (!headSent) {
      return response;
    }
    if (!response.status().equals(HttpResponseStatus.OK)) {
      // An error under a 200 would pass for success. A broken answer means an unknown outcome.
      var _ = channel.close();
    }
    return new DefaultLastHttpContent(response.content());
  }

  void end() {
    ended = true;
    if (timer != null) {
      timer.cancel(false);
    }
    probing.complete(null);
  }

  private boolean isTrusted() {
    return clock.nanos() - trustedUntilNanos < 0;
  }

  private void sendSpaceIn(long nanos) {
    if (!ended) {
      timer = channel.eventLoop().schedule(this::sendSpace, nanos, NANOSECONDS);
    }
  }

  private ChannelFuture writeSpace() {
    if (!headSent) {
      sendHead();
    }
    return channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[] {' '})));
  }

  private void sendSpace() {
    var _ = writeSpace().addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    long nowNanos = clock.nanos();
    probesLeft = nowNanos - lastSignNanos >= DOUBT_NANOS ? PROBES : Math.max(0, probesLeft - 1);
    lastSignNanos = nowNanos;
    if (probesLeft > 0) {
      sendSpaceIn(PROBE_EVERY_NANOS);
      return;
    }
    trustedUntilNanos = nowNanos + DOUBT_NANOS;
    sendSpaceIn(SPACE_EVERY_NANOS);
    CompletableFuture<Void> done = probing;
    probing = new CompletableFuture<>();
    done.complete(null);
  }

  private void sendHead() {
    headSent = true;
    var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    Renderer.describe(head, Response.JSON_TYPE);
    if (exchange.originGrant != null) {
      head.headers().add(exchange.originGrant);
    }
    // nginx would otherwise keep the spaces to itself.
    head.headers().add("x-accel-buffering", "no");
    // HTTP/1.0, which nginx speaks by default, has no chunks: its body ends with the connection.
    // Over TLS nginx takes any end for a clean one, but it reads chunks though it did not ask.
    boolean modern = exchange.version.equals(HttpVersion.HTTP_1_1);
    boolean chunked = modern || channel.pipeline().get(SslHandler.class) != null;
    exchange.keepAlive &= modern;
    if (!chunked) {
      channel.pipeline().addLast(new UnfinishedBody());
    }
    HttpUtil.setTransferEncodingChunked(head, chunked);
    HttpUtil.setKeepAlive(head, exchange.keepAlive);
    var _ = channel.write(head);
  }
}
