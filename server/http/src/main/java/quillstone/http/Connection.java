package quillstone.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.IdleStateEvent;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.http.Exchange.Answered;
import quillstone.http.Exchange.CrowdedOut;
import quillstone.http.Exchange.Receiving;
import quillstone.http.Exchange.Running;
import quillstone.http.Exchange.Waiting;

/**
 * One client's connection. Pipelined reads run side by side, anything else runs alone, and answers
 * leave in the order of the requests.
 *
 * <p>A put or a delete is stored only while the socket is being read, since a hang-up would
 * otherwise lie there unseen. So requests behind it that cannot be kept are read and refused, up to
 * a limit. Owned by the channel's event loop.
 */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
  /** A connection with nothing to do is closed after this many stalls: an hour. */
  private static final int IDLE_STALLS = 120;

  /** A request that begins later than this after its head has its key checked again. */
  private static final long KEY_HOLDS_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /** The event that tells a connection that the server is about to close it. */
  record Farewell() {}

  /** The event that has a connection check its client against the {@link LeastRate}. */
  record Review() {}

  private final Channel channel;
  private final HeadCheck headCheck;
  private final Resources resources;
  private final Duration stall;
  private final ArrivalClock arrivalClock;
  private final Holdups holdups;
  private final ReadAhead kept;
  private final ReadAhead discarded;
  private final Deque<Exchange> unanswered = new ArrayDeque<>();

  /** The exchanges whose answers the channel has, and has not yet sent in full. */
  private final Queue<Exchange> sending = new ArrayDeque<>();

  private final LeastRate leastRate;

  /** Of bodies received, and of answers given to the channel. */
  private long passedBytes;

  /** The exchange whose body is still arriving. If it was refused, the body is thrown away. */
  private @Nullable Exchange incoming;

  /** When the channel was last given an answer, and so the next request's turn came. */
  private long turnNanos = Long.MIN_VALUE;

  /** How many of the unanswered {@linkplain Exchange#mustSeeHangUp must see a hang-up}. */
  private int watchfulWrites;

  /** Only then is it worth reading ahead, so that its next write inherits no wait. */
  private boolean hasWritten;

  private boolean handshaking;

  /** Whether it must be served between beats, lest a long exchange take a beat for each step. */
  private boolean transferring;

  private boolean closing;
  private boolean advancing;
  private boolean advanceAgain;
  private int stalls;

  Connection(
      Channel channel, HeadCheck headCheck, Resources resources, Duration stall, Holdups holdups) {
    this.channel = channel;
    this.stall = stall;
    this.headCheck = headCheck;
    this.resources = resources;
    this.arrivalClock = new ArrivalClock(channel, resources.clock);
    this.leastRate = new LeastRate(resources.clock.nanos());
    this.holdups = holdups;
    this.kept = new ReadAhead(Limits.READ_AHEAD_BYTES, resources.readAheadRoom);
    this.discarded = new ReadAhead(Limits.DISCARD_BYTES, resources.discardRoom);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    handshaking = context.pipeline().get(SslHandler.class) != null;
    noteTransfer();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (closing) {
      return;
    }
    boolean behindWrite = hasWriteThatMayRun();
    if (message.decoderResult().isFailure()) {
      garbled(message);
    } else if (message instanceof HttpRequest head) {
      admit(open(head), head);
    } else if (incoming != null) {
      receive(incoming, (HttpContent) message);
    }
    if (hasWritten && unanswered.size() > 1) {
      keepOrDiscard(unanswered.getLast(), message, behindWrite);
    }
    advance();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (incoming == null && !unanswered.isEmpty()) {
      unanswered.getLast().behind =
          holdups.pipelines() ? Exchange.Behind.REQUESTS : Exchange.Behind.NOTHING;
    } else if (incoming != null && unanswered.size() == 1) {
      long sentNanos = holdups.earliestSentNanos();
      incoming.timeBody(
          context.executor(), () -> Duration.ofNanos(resources.clock.nanos() - sentNanos));
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    // Not at once: this event can fire from inside a write.
    advanceLater();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abandonRequests();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent) {
      handshaking = false;
      noteTransfer();
    }
    if (event instanceof IdleStateEvent idle) {
      stalls = idle.isFirst() ? 1 : stalls + 1;
      if (isStalled()) {
        close();
      }
    } else if (event instanceof SslHandshakeCompletionEvent && incoming == null) {
      holdups.noteHandshake();
    } else if (event instanceof SslCloseCompletionEvent) {
      // Its socket may stay open until it has our answer to that.
      close();
    } else if (event instanceof Review) {
      review();
    } else if (event instanceof Farewell && !closing && unanswered.isEmpty()) {
      refuseWhateverComes();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the connection from {}", channel.remoteAddress(), cause);
    close();
  }

  /** Over TLS the channel stays active for a while, and no write may begin meanwhile. */
  private void close() {
    abandonRequests();
    var _ = channel.close();
  }

  private void abandonRequests() {
    closing = true;
    // Each leaves the queue first, since a call that hears of the hang-up may answer at once.
    while (!unanswered.isEmpty()) {
      removeFirst().end();
    }
    noteTransfer();
  }

  private Exchange removeFirst() {
    Exchange first = unanswered.remove();
    releaseReadAhead(first);
    watchfulWrites -= first.mustSeeHangUp() ? 1 : 0;
    return first;
  }

  /** Nothing has moved for a stall. Whether that is the client's doing. */
  private boolean isStalled() {
    long nowNanos = resources.clock.nanos();
    if (resources.pausesOf(channel.eventLoop()).wasBehindSince(nowNanos, nowNanos)) {
      return false; // After a pause, timers run before the sockets have been read.
    }
    if (!sending.isEmpty()) {
      // Whatever else the connection waits for may be waiting for these answers to be read.
      // The socket's buffer can hold more than a slow client reads in one stall.
      return !arrivalClock.sentWithin(stall);
    }
    boolean working =
        lacksRoom() || unanswered.stream().anyMatch(next -> next.stage() instanceof Running);
    // A wait for room may just have ended, with the socket still to be read.
    return !working && (incoming != null ? !UnreadBytes.lieIn(channel) : stalls >= IDLE_STALLS);
  }

  private void review() {
    long nowNanos = resources.clock.nanos();
    PauseWatch pauses = resources.pausesOf(channel.eventLoop());
    if (pauses.wasBehindSince(leastRate.lastReviewNanos(), nowNanos)) {
      leastRate.excuse();
    }
    boolean awaitsClient =
        !sending.isEmpty() || (incoming != null && channel.config().isAutoRead());
    List<Exchange> awaited =
        awaitsClient ? Stream.concat(sending.stream(), unanswered.stream()).toList() : List.of();
    if (leastRate.isBroken(awaited, passedBytes - channel.bytesBeforeWritable(), nowNanos)) {
      LOG.info(
          "Closing the slow connection from {}: others need its room", channel.remoteAddress());
      close();
    }
  }

  /**
   * A request may be on its way. Its client takes this 503 for the answer, and so knows that it did
   * nothing. The input stays open, since a reset could make the client miss the answer.
   */
  private void refuseWhateverComes() {
    closing = true;
    FullHttpResponse response = refused(HeadCheck.notReady(HeadCheck.Phase.STOPPING));
    HttpUtil.setKeepAlive(response, false);
    var _ =
        channel
            .writeAndFlush(response)
            .addListener(
                _ -> {
                  var _ = ((DuplexChannel) channel).shutdownOutput();
                });
  }

  private Exchange open(HttpRequest head) {
    if (!unanswered.isEmpty()) {
      unanswered.getLast().behind = Exchange.Behind.REQUESTS;
    }
    var exchange = new Exchange(head, channel.remoteAddress(), resources.clock.nanos());
    holdups.noteHead();
    incoming = exchange;
    unanswered.add(exchange);
    return exchange;
  }

  private void admit(Exchange exchange, HttpRequest head) {
    try {
      exchange.originGrant = headCheck.grantToOrigin(head);
      HeadCheck.Pass pass = headCheck.admit(head);
      hasWritten |= !pass.route().isSafe();
      var upload = new Upload(head, pass, resources, this::advanceLater);
      exchange.admit(pass, upload, resources.answers(pass.route().lane()));
      exchange.whenItMayResend(channel.eventLoop(), this::advance);
    } catch (ApiException refusal) {
      exchange.answer(refused(refusal));
    }
  }

  private void receive(Exchange exchange, HttpContent content) {
    boolean last = content instanceof LastHttpContent;
    exchange.awaitsContinue = false;
    passedBytes += content.content().readableBytes();
    if (exchange.stage() instanceof Receiving) {
      try {
        exchange.admitted().upload().add(content.content(), last);
        if (last) {
          long arrivalNanos = holdups.arrivalNanos();
          exchange.arrive(new Waiting(arrivalNanos, Math.min(arrivalNanos, holdups.sinceNanos())));
          watchfulWrites += exchange.mustSeeHangUp() ? 1 : 0;
        }
      } catch (ApiException refusal) {
        exchange.answer(refused(refusal));
      }
    }
    if (last) {
      incoming = null;
      holdups.noteEnd();
    }
  }

  private void keepOrDiscard(Exchange last, HttpObject piece, boolean behindWrite) {
    if (last.stage() instanceof CrowdedOut) {
      discarded.hold(last, piece);
    } else if (isDeep() || lacksRoom()) {
      if (!behindWrite || kept.hasRoom()) {
        kept.hold(last, piece);
        return;
      }
      watchfulWrites -= last.mustSeeHangUp() ? 1 : 0;
      kept.release(last);
      last.crowdOut();
      discarded.hold(last, piece);
    }
  }

  /** Call it before the exchange moves on from having been crowded out. */
  private void releaseReadAhead(Exchange exchange) {
    (exchange.stage() instanceof CrowdedOut ? discarded : kept).release(exchange);
  }

  /** Nothing after bytes that are not HTTP can be trusted, so this answer is the last. */
  private void garbled(HttpObject message) {
    var refusal =
        ApiException.badRequest(
            "the request is not valid HTTP: " + message.decoderResult().cause().getMessage());
    if (message instanceof HttpRequest head) {
      var _ = open(head);
    }
    if (incoming == null || !unanswered.contains(incoming)) {
      close();
      return;
    }
    releaseReadAhead(incoming);
    incoming.answer(refused(refusal));
    incoming.keepAlive = false;
    incoming = null;
  }

  private FullHttpResponse refused(ApiException refusal) {
    resources.turnedAway.increment();
    return Renderer.refusal(channel.alloc(), refusal);
  }

  private void advanceLater() {
    try {
      channel.eventLoop().execute(this::advance);
    } catch (RejectedExecutionException _) {
      // The node is stopping, and the connection is closed with it.
    }
  }

  /** Whether the body that is arriving should be left in the socket, to make its sender wait. */
  private boolean lacksRoom() {
    return incoming != null
        && incoming.stage() instanceof Receiving
        && incoming.admitted().upload().mustWait();
  }

  /** A call may answer while it is being started. That asks for another pass, not a nested one. */
  private void advance() {
    advanceAgain = true;
    if (advancing) {
      return;
    }
    advancing = true;
    try {
      while (advanceAgain) {
        advanceAgain = false;
        writeAndStart();
      }
    } finally {
      advancing = false;
    }
  }

  private void writeAndStart() {
    boolean wrote = false;
    while (!closing && !unanswered.isEmpty() && writeFirst(unanswered.element())) {
      wrote = true;
    }
    if (wrote) {
      channel.flush();
    }
    if (!closing && channel.isWritable()) {
      startWhatMayRun();
    }
    boolean reads = shouldRead();
    if (!reads && sending.isEmpty()) {
      leastRate.excuse();
    }
    holdups.noteReading(reads);
    holdups.noteOwingAnswer(!unanswered.isEmpty());
    channel.config().setAutoRead(reads);
    noteTransfer();
  }

  private void noteTransfer() {
    boolean receiving = !closing && (handshaking || incoming != null);
    if (transferring != (receiving || !sending.isEmpty())) {
      transferring = !transferring;
      resources.beat.noteTransfer(transferring);
    }
  }

  private boolean isDeep() {
    return unanswered.size() > Limits.PIPELINE_DEPTH;
  }

  private boolean shouldRead() {
    if (hasWriteThatMayRun() && (discarded.isEmpty() || discarded.hasRoom())) {
      return true;
    }
    boolean mayReadAhead = hasWritten && channel.isWritable() && kept.hasRoom();
    return discarded.isEmpty() && !lacksRoom() && (!isDeep() || mayReadAhead);
  }

  /** No write begins while the client leaves earlier answers unread. */
  private boolean hasWriteThatMayRun() {
    return watchfulWrites > 0 && channel.isWritable();
  }

  private static boolean isSingleWrite(Route route) {
    return !route.isSafe() && route.lane() != Lane.BULKS;
  }

  /** Writes what the oldest exchange has to say, and tells whether there was anything. */
  private boolean writeFirst(Exchange first) {
    if (first.stage() instanceof Receiving && first.awaitsContinue) {
      first.awaitsContinue = false;
      var _ =
          channel.write(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      return true;
    }
    if (first.stage() instanceof Receiving
        && first.wantsProgress
        && channel.isWritable()
        && first.admitted().upload().takeNews()) {
      var _ =
          channel.write(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.PROCESSING));
      return true;
    }
    if (first.stage() instanceof Receiving
        && first.resendNanos > 0
        && resources.clock.nanos() - first.openedNanos >= first.resendNanos
        && first.admitted().upload().takeNews()) {
      String reason = "the requests before this one are being stored: send it again";
      first.answer(refused(new ApiException(429, "still_queued_exception", reason)));
    }
    if (first.stage() instanceof CrowdedOut && channel.isWritable()) {
      releaseReadAhead(first);
      first.answer(
          refused(
              ApiException.overloaded(
                  "too much is pipelined behind a write: keep under 1,000 requests and 2 MiB in flight")));
    }
    if (!(first.stage() instanceof Answered(FullHttpResponse whole)) || !channel.isWritable()) {
      return false;
    }
    boolean last = !first.keepAlive || first.awaitsContinue || headCheck.stopping();
    if (last && first.equals(incoming) && !first.awaitsContinue) {
      // Closing with input unread would reset the connection before the client saw the answer.
      return false;
    }
    var _ = removeFirst();
    turnNanos = resources.clock.nanos();
    FullHttpResponse response = whole;
    if (first.headOnly) {
      response = response.replace(Unpooled.EMPTY_BUFFER);
      whole.release();
    }
    if (first.originGrant != null) {
      response.headers().add(first.originGrant);
    }
    HttpUtil.setKeepAlive(response.headers(), first.version, !last);
    passedBytes += response.content().readableBytes();
    sending.add(first);
    ChannelFuture written = channel.write(first.send(response));
    var _ =
        written.addListener(
            _ -> {
              sending.remove(first);
              first.end();
              noteTransfer();
            });
    if (last) {
      closing = true;
      var _ = written.addListener(ChannelFutureListener.CLOSE);
    }
    return true;
  }

  private void startWhatMayRun() {
    int place = 0;
    for (Exchange exchange : unanswered) {
      if (exchange.stage() instanceof Waiting arrival) {
        if (place > 0 && !mayRunAhead(exchange.route())) {
          return;
        }
        exchange.ranAhead = place > 0;
        start(exchange, arrival);
      }
      if ((exchange.stage() instanceof Running && !exchange.route().isSafe())
          || ++place == Limits.PIPELINE_DEPTH) {
        return;
      }
    }
  }

  private void start(Exchange exchange, Waiting arrival) {
    try {
      if (resources.clock.nanos() - exchange.openedNanos > KEY_HOLDS_NANOS) {
        headCheck.confirm(exchange.admitted().pass());
      }
    } catch (ApiException refusal) {
      exchange.answer(refused(refusal));
      advance();
      return;
    }
    exchange.run(
        new Call(exchange, timed(exchange.route(), arrival), channel, resources, this::advance));
  }

  /**
   * Writes run one at a time, so a long pipeline of them would use up its own timeouts. A bulk
   * keeps its own, since no length of silence refuses it.
   */
  private Waiting timed(Route route, Waiting arrival) {
    return isSingleWrite(route)
        ? new Waiting(Math.max(arrival.arrivalNanos(), turnNanos), arrival.silentSinceNanos())
        : arrival;
  }

  /** An answer that is made before its turn holds room until then, so it needs room to spare. */
  private boolean mayRunAhead(Route route) {
    return route.isSafe() && !resources.answers(route.lane()).isHalfFull();
  }
}
