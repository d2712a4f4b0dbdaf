package quillstone.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request, from its first byte to its answer's last. It owns every share of a budget that the
 * request takes, and only {@link #releaseWhatIsUnused} gives them back. Owned by the connection's
 * event loop.
 */
final class Exchange {
  /** Many clients send a head and its body apart, which is to cost them nothing. */
  private static final long BODY_LAG_MILLIS = 100;

  /** How far the request has come. */
  sealed interface Stage {}

  record Receiving() implements Stage {}

  record Waiting(long arrivalNanos, long silentSinceNanos) implements Stage {}

  record Running() implements Stage {}

  /** It was pipelined too far behind a write. Nothing of it is kept, and it gets a 429. */
  record CrowdedOut() implements Stage {}

  record Answered(FullHttpResponse response) implements Stage {}

  /** The channel has the answer. */
  record Sending() implements Stage {}

  /** The answer has left, or the connection has closed. */
  record Over() implements Stage {}

  /** What a request has once its head has passed. */
  record Admitted(HeadCheck.Pass pass, Upload upload, AnswerBudget.Share answerShare) {}

  /** What its client may have sent after it. */
  enum Behind {
    /** The read that brought it has not ended. */
    UNKNOWN,
    NOTHING,
    REQUESTS
  }

  final long openedNanos;
  final HttpVersion version;
  final boolean headOnly;
  boolean keepAlive;

  /** From the {@link AllowedOrigins}. */
  @Nullable HttpHeaders originGrant;

  /** The client holds its body back until it is told to go on. */
  boolean awaitsContinue;

  /**
   * It asks for a 102 whenever its wait for room shortens. A proxy might take that for the answer,
   * and may pass on any header, so the request must name the socket that it comes from.
   */
  final boolean wantsProgress;

  /**
   * Behind a proxy, it takes a 429 for that news once it has waited this long, and comes again. It
   * is 0 for any other request.
   */
  final long resendNanos;

  /** Any thread may read it. */
  volatile Behind behind = Behind.UNKNOWN;

  /** Whether it began before those ahead of it had been answered. */
  boolean ranAhead;

  /** What {@link ReadAhead} holds for it until it is answered. */
  long readAheadBytes;

  private Stage stage = new Receiving();
  private @Nullable Admitted admitted;
  private @Nullable Call call;
  private volatile Route.@Nullable Handler forLaggingBody;
  private @Nullable Future<?> resendTimer;
  private boolean bodyTimed;
  private boolean arrived;

  /** A handler or a worker may still be using the memory, even if the request is over. */
  private boolean calling;

  Exchange(HttpRequest head, @Nullable SocketAddress peer, long openedNanos) {
    this.openedNanos = openedNanos;
    this.version = head.protocolVersion();
    this.headOnly = head.method().equals(HttpMethod.HEAD);
    this.keepAlive = HttpUtil.isKeepAlive(head);
    this.awaitsContinue = HttpUtil.is100ContinueExpected(head);
    String asker = head.headers().get("Quillstone-Progress");
    this.wantsProgress =
        asker != null
            && peer instanceof InetSocketAddress far
            && asker.equals(NetUtil.toSocketAddressString(far));
    int resendMillis = wantsProgress ? 0 : head.headers().getInt("Quillstone-Resend-Millis", 0);
    this.resendNanos = MILLISECONDS.toNanos(Math.max(0, resendMillis));
  }

  Stage stage() {
    return stage;
  }

  void admit(HeadCheck.Pass pass, Upload upload, AnswerBudget answers) {
    admitted = new Admitted(pass, upload, answers.open(pass.route().isSafe()));
  }

  /** Only for a request that was not refused by its head. */
  Admitted admitted() {
    return requireNonNull(admitted);
  }

  Route route() {
    return admitted().pass.route();
  }

  /** Runs the task when {@link #resendNanos} have passed, unless it is answered by then. */
  void whenItMayResend(EventExecutor loop, Runnable task) {
    if (resendNanos > 0) {
      resendTimer = loop.schedule(task, resendNanos, NANOSECONDS);
    }
  }

  /** Tells the handler, once, if the body does not come soon. */
  void timeBody(EventExecutor loop, Supplier<Duration> age) {
    if (!bodyTimed && stage instanceof Receiving && !route().isSafe()) {
      bodyTimed = true;
      var _ = loop.schedule(() -> noteLag(age), BODY_LAG_MILLIS, MILLISECONDS);
    }
  }

  private void noteLag(Supplier<Duration> age) {
    if (stage instanceof Receiving) {
      HeadCheck.Pass pass = admitted().pass;
      forLaggingBody = route().handler().forLaggingBody(pass.parameters(), pass.caller(), age);
    }
  }

  /** Any thread may call it, once the request runs. */
  Route.Handler handler() {
    return requireNonNullElse(forLaggingBody, route().handler());
  }

  void arrive(Waiting waiting) {
    stage = waiting;
    arrived = true;
  }

  /** Only for a request that has not begun to run. */
  void crowdOut() {
    moveTo(new CrowdedOut());
    admitted = null;
  }

  /** Whether it is a whole request for a write that could undo a later one. */
  boolean mustSeeHangUp() {
    return arrived && admitted != null && !route().isSafe() && route().lane() != Lane.TAKEDOWNS;
  }

  void run(Call next) {
    stage = new Running();
    call = next;
    calling = true;
    next.start();
  }

  void noteCallEnded() {
    calling = false;
    releaseWhatIsUnused();
  }

  /** Takes the response, in place of any that has not been sent. */
  void answer(FullHttpResponse response) {
    if (stage instanceof Over) {
      response.release();
      return;
    }
    moveTo(new Answered(response));
  }

  /** What the channel is to write of the answer, which it then owns. */
  Object send(FullHttpResponse response) {
    stage = new Sending();
    return call == null ? response : call.sender().restOf(response);
  }

  /** The answer has left, or never will. */
  void end() {
    boolean unanswered = stage instanceof Running || stage instanceof Answered;
    moveTo(new Over());
    if (unanswered && call != null) {
      call.noteHangUp();
    }
  }

  /** Whether it holds room that another request has gone without since then. */
  boolean holdsRoomWantedSince(long nanos) {
    return admitted != null
        && !calling
        && (admitted.upload.holdsRoomWantedSince(nanos)
            || admitted.answerShare.holdsRoomWantedSince(nanos));
  }

  private void moveTo(Stage next) {
    if (stage instanceof Answered(FullHttpResponse unsent)) {
      unsent.release();
    }
    if (resendTimer != null) {
      resendTimer.cancel(false);
    }
    stage = next;
    releaseWhatIsUnused();
  }

  private void releaseWhatIsUnused() {
    if (admitted == null || calling) {
      return;
    }
    // The answer to a write cannot be refused. Keeping its body's room is what bounds those.
    if (stage instanceof Over || call == null || route().isSafe()) {
      admitted.upload.release();
    }
    if (stage instanceof Over) {
      admitted.answerShare.settleAt(0);
    }
  }
}
