package quillstone.http.server;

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
import io.netty.handler.timeout.IdleStateEvent;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.http.server.Exchange.Answered;
import quillstone.http.server.Exchange.Receiving;
import quillstone.http.server.Exchange.Running;
import quillstone.http.server.Exchange.Waiting;

/**
 * One client's connection. Pipelined reads run side by side, anything else runs alone, and answers
 * leave in the order of the requests. Owned by the channel's event loop.
 */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
  /** A connection with nothing to do is closed after this many stalls: an hour. */
  private static final int IDLE_STALLS = 120;

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /** The event that tells a connection that the server is about to close it. */
  record Farewell() {}

  private final Channel channel;
  private final HeadCheck headCheck;
  private final Resources resources;
  private final Duration stall;
  private final ArrivalClock arrivalClock;
  private final Queue<Exchange> unanswered = new ArrayDeque<>();

  /** The exchange whose body is still arriving. If it was refused, the body is thrown away. */
  private @Nullable Exchange incoming;

  private boolean closing;
  private boolean advancing;
  private boolean advanceAgain;
  private int stalls;

  Connection(Channel channel, HeadCheck headCheck, Resources resources, Duration stall) {
    this.channel = channel;
    this.stall = stall;
    this.headCheck = headCheck;
    this.resources = resources;
    this.arrivalClock = new ArrivalClock(channel);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (closing) {
      return;
    }
    if (message.decoderResult().isFailure()) {
      garbled(message);
    } else if (message instanceof HttpRequest head) {
      open(head, admit(head));
    } else if (incoming != null) {
      receive(incoming, (HttpContent) message);
    }
    advance();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    // Not at once: this event can fire from inside a write.
    advanceLater();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closing = true;
    // Each leaves the queue first, since a call that hears of the hang-up may answer at once.
    for (Exchange exchange; (exchange = unanswered.poll()) != null; ) {
      exchange.release(resources);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      stalls = idle.isFirst() ? 1 : stalls + 1;
      boolean working =
          awaitsRoom() || unanswered.stream().anyMatch(next -> next.stage instanceof Running);
      // The socket's buffer can hold more than a slow client reads in one stall.
      boolean reading = !channel.isWritable() && arrivalClock.sentWithin(stall);
      boolean stuck = incoming != null || !channel.isWritable() || stalls >= IDLE_STALLS;
      if (stuck && !working && !reading) {
        var _ = channel.close();
      }
    } else if (event instanceof Farewell && !closing && unanswered.isEmpty()) {
      refuseWhateverComes();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the connection from {}", channel.remoteAddress(), cause);
    var _ = channel.close();
  }

  /**
   * A request may be on its way. Its client takes this 503 for the answer, and so knows that it did
   * nothing. The input stays open, since a reset could make the client miss the answer.
   */
  private void refuseWhateverComes() {
    closing = true;
    FullHttpResponse response =
        refused(HeadCheck.notReady(HeadCheck.Phase.STOPPING)).reply().response();
    HttpUtil.setKeepAlive(response, false);
    var _ =
        channel
            .writeAndFlush(response)
            .addListener(
                _ -> {
                  var _ = ((DuplexChannel) channel).shutdownOutput();
                });
  }

  private Exchange.Stage admit(HttpRequest head) {
    try {
      HeadCheck.Pass pass = headCheck.admit(head);
      int limitBytes = pass.route().maxBodyBytes();
      return new Receiving(pass, new Upload(head, limitBytes, resources, this::advanceLater));
    } catch (ApiException refusal) {
      return refused(refusal);
    }
  }

  private void open(HttpRequest head, Exchange.Stage stage) {
    incoming = new Exchange(head, stage);
    unanswered.add(incoming);
  }

  private void receive(Exchange exchange, HttpContent content) {
    boolean last = content instanceof LastHttpContent;
    exchange.awaitsContinue = false;
    if (exchange.stage instanceof Receiving(HeadCheck.Pass pass, Upload upload)) {
      try {
        upload.add(content.content(), last);
        if (last) {
          exchange.stage = arrived(exchange, pass, upload);
        }
      } catch (ApiException refusal) {
        upload.release();
        exchange.stage = refused(refusal);
      }
    }
    if (last) {
      incoming = null;
    }
  }

  private Waiting arrived(Exchange exchange, HeadCheck.Pass pass, Upload upload) {
    long arrivalNanos = arrivalClock.nanos();
    long silentSinceNanos = Math.min(arrivalNanos, upload.firstWaitNanos().orElse(arrivalNanos));
    // A small request lay whole in the socket through any pause, so the kernel has dated it.
    if (upload.isLarge() || !arrivalClock.isExact()) {
      PauseWatch pauses = resources.paced(channel.eventLoop()).pauses;
      silentSinceNanos =
          Math.min(silentSinceNanos, pauses.heldUpSince(exchange.headNanos, System.nanoTime()));
    }
    return new Waiting(pass, upload, arrivalNanos, silentSinceNanos);
  }

  /** Nothing after bytes that are not HTTP can be trusted, so this answer is the last. */
  private void garbled(HttpObject message) {
    var refusal =
        ApiException.badRequest(
            "the request is not valid HTTP: " + message.decoderResult().cause().getMessage());
    if (message instanceof HttpRequest head) {
      open(head, refused(refusal));
    }
    if (incoming == null || !unanswered.contains(incoming)) {
      closing = true;
      var _ = channel.close();
      return;
    }
    incoming.release(resources);
    incoming.stage = refused(refusal);
    incoming.keepAlive = false;
    incoming = null;
  }

  private Answered refused(ApiException refusal) {
    resources.turnedAway.increment();
    var renderer = new Renderer(channel.alloc(), false);
    return new Answered(new Call.Reply(renderer.render(Renderer.responseTo(refusal)), 0));
  }

  private void advanceLater() {
    try {
      channel.eventLoop().execute(this::advance);
    } catch (RejectedExecutionException _) {
      // The node is stopping, and the connection is closed with it.
    }
  }

  /** Whether the body that is arriving is left in the socket, which makes its sender wait. */
  private boolean awaitsRoom() {
    return incoming != null
        && incoming.stage instanceof Receiving receiving
        && receiving.upload().mustWait();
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
    channel.config().setAutoRead(unanswered.size() <= Limits.PIPELINE_DEPTH && !awaitsRoom());
  }

  /** Writes what the oldest exchange has to say, and tells whether there was anything. */
  private boolean writeFirst(Exchange first) {
    if (first.stage instanceof Receiving && first.awaitsContinue) {
      first.awaitsContinue = false;
      var _ =
          channel.write(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      return true;
    }
    if (!(first.stage instanceof Answered(Call.Reply reply)) || !channel.isWritable()) {
      return false;
    }
    boolean last = !first.keepAlive || first.awaitsContinue || headCheck.stopping();
    if (last && first.equals(incoming) && !first.awaitsContinue) {
      // Closing with input unread would reset the connection before the client saw the answer.
      return false;
    }
    unanswered.remove();
    FullHttpResponse response = reply.response();
    if (first.headOnly) {
      response = response.replace(Unpooled.EMPTY_BUFFER);
      reply.response().release();
    }
    HttpUtil.setKeepAlive(response.headers(), first.version, !last);
    ChannelFuture written =
        channel.write(first.sender == null ? response : first.sender.restOf(response));
    if (reply.heldBytes() > 0) {
      var _ = written.addListener(_ -> resources.responseBytes.giveBack(reply.heldBytes()));
    }
    if (last) {
      closing = true;
      var _ = written.addListener(ChannelFutureListener.CLOSE);
    }
    return true;
  }

  private void startWhatMayRun() {
    int place = 0;
    for (Exchange exchange : unanswered) {
      if (exchange.stage
          instanceof
          Waiting(HeadCheck.Pass pass, Upload upload, long arrivalNanos, long silentSinceNanos)) {
        boolean safe = pass.route().isSafe();
        if (!safe && place > 0) {
          return;
        }
        exchange.stage = new Running(safe);
        var sender = new Sender(channel, exchange, silentSinceNanos);
        exchange.sender = sender;
        new Call(
                pass,
                upload,
                arrivalNanos,
                channel,
                sender,
                resources,
                reply -> answer(exchange, reply))
            .start();
      }
      if ((exchange.stage instanceof Running(boolean safe) && !safe)
          || ++place == Limits.PIPELINE_DEPTH) {
        return;
      }
    }
  }

  private void answer(Exchange exchange, Call.Reply reply) {
    exchange.stage = new Answered(reply);
    if (unanswered.contains(exchange)) {
      advance();
    } else {
      exchange.release(resources);
    }
  }
}
