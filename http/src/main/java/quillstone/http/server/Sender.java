package quillstone.http.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The client that waits for one request's answer. Stock clients hang up after 10 or 30 s of
 * silence, and some then send the request again, which would store a put without an id twice. So a
 * long write must not be silent, and must not begin once its sender may have gone.
 *
 * <p>Any thread may call the public methods. The connection's event loop owns the rest.
 */
public final class Sender {
  /** Well under the 10 s of the least patient stock client. */
  private static final long LONGEST_SILENCE_NANOS = SECONDS.toNanos(3);

  /** A client that gave up just before our first bytes reached it has closed by then. */
  private static final long HANG_UP_NANOS = MILLISECONDS.toNanos(250);

  private final Channel channel;
  private final boolean takesChunks;
  private final boolean keepAlive;
  private final long silentSinceNanos;
  private final CompletableFuture<Void> hungUp = new CompletableFuture<>();
  private @Nullable Future<?> timer;
  private boolean headSent;
  private boolean ended;

  Sender(Channel channel, Exchange exchange, long silentSinceNanos) {
    this.channel = channel;
    this.takesChunks = exchange.version.equals(HttpVersion.HTTP_1_1);
    this.keepAlive = exchange.keepAlive;
    this.silentSinceNanos = silentSinceNanos;
  }

  /** How long it may have gone without a sign from us, counting any wait for room for its body. */
  public long silentNanos() {
    return System.nanoTime() - silentSinceNanos;
  }

  /** Completes if it closes the connection before it is answered. */
  public CompletableFuture<Void> hungUp() {
    return hungUp;
  }

  /**
   * Promises a 200 with JSON. If that is slow to come, its head goes ahead, and then a space every
   * few seconds, which JSON allows. Only a write may call this, since it is first in its
   * connection.
   *
   * @return completes once the sender is sure to be still waiting, and fails if it has hung up
   */
  public CompletableFuture<Void> keepWaiting() {
    long quietNanos = LONGEST_SILENCE_NANOS - silentNanos();
    channel.eventLoop().execute(() -> breakSilenceIn(quietNanos));
    if (quietNanos > 0) {
      return CompletableFuture.completedFuture(null);
    }
    var waited = new CompletableFuture<Void>();
    var _ = channel.eventLoop().schedule(() -> waited.complete(null), HANG_UP_NANOS, NANOSECONDS);
    // Not on the event loop, since the caller goes on to handle a large body.
    return waited.applyToEither(hungUp, _ -> true).thenRunAsync(this::requirePresent);
  }

  void requirePresent() {
    if (!channel.isActive()) {
      throw ApiException.overloaded("the client hung up before the request could begin");
    }
  }

  void noteHangUp() {
    fallSilent();
    hungUp.complete(null);
  }

  /** What is still to be written of the response. */
  HttpObject restOf(FullHttpResponse response) {
    fallSilent();
    if (!headSent) {
      return response;
    }
    if (!response.status().equals(HttpResponseStatus.OK)) {
      // An error under a 200 would pass for success. No answer means an unknown outcome.
      var _ = channel.close();
    }
    return new DefaultLastHttpContent(response.content());
  }

  private void fallSilent() {
    ended = true;
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void breakSilenceIn(long nanos) {
    if (takesChunks && !ended) {
      timer = channel.eventLoop().schedule(this::breakSilence, nanos, NANOSECONDS);
    }
  }

  private void breakSilence() {
    if (!headSent) {
      headSent = true;
      var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
      Renderer.describe(head, Response.JSON_TYPE);
      HttpUtil.setTransferEncodingChunked(head, true);
      HttpUtil.setKeepAlive(head, keepAlive);
      var _ = channel.write(head);
    }
    var _ =
        channel
            .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[] {' '})))
            .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    breakSilenceIn(LONGEST_SILENCE_NANOS);
  }
}
