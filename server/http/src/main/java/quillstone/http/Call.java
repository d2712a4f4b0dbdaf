package quillstone.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.Margin;

/**
 * One run of a handler, from a whole request to rendered bytes, on the right threads. While the
 * work is with the lane's workers a timer stands by, so that a request with a deadline is answered
 * by then however busy they are. The channel's event loop owns all but the volatile fields.
 */
final class Call {
  /** However short its timeout, a body gets this long to be parsed. */
  private static final long LEAST_PARSING_NANOS = MILLISECONDS.toNanos(5);

  private static final long NO_TIMEOUT = Long.MAX_VALUE;

  private final Exchange exchange;
  private final HeadCheck.Pass pass;
  private final Upload upload;
  private final AnswerBudget.Share answerShare;
  private final long arrivalNanos;
  private final long sentBytes;
  private final Channel channel;
  private final Sender sender;
  private final Resources resources;
  private final ThreadPoolExecutor workers;
  private final Runnable onAnswer;

  private record Queued(ThreadPoolExecutor pool, Runnable job) {}

  /** The job that no worker has taken yet. */
  private volatile @Nullable Queued queued;

  private volatile boolean parsed;
  private @Nullable Future<?> timer;
  private boolean answered;

  /** 0 for a large request, which gains nothing from a beat. */
  private long numberInBeat;

  /** Runs {@code onAnswer} once, on the channel's event loop, and perhaps within {@link #start}. */
  Call(
      Exchange exchange,
      Exchange.Waiting arrival,
      Channel channel,
      Resources resources,
      Runnable onAnswer) {
    this.exchange = exchange;
    this.pass = exchange.admitted().pass();
    this.upload = exchange.admitted().upload();
    this.answerShare = exchange.admitted().answerShare();
    this.arrivalNanos = arrival.arrivalNanos();
    this.sentBytes = upload.size();
    this.channel = channel;
    this.sender = new Sender(channel, exchange, arrival.silentSinceNanos(), resources.clock);
    this.resources = resources;
    this.workers = resources.workers(upload.lane());
    this.onAnswer = onAnswer;
  }

  Sender sender() {
    return sender;
  }

  void start() {
    resources.running.incrementAndGet();
    numberInBeat = upload.isLarge() ? 0 : resources.beat.noteRequest();
    if (upload.timeouts().namesAny() || pass.parameters().text("timeout") != null) {
      resources.beat.noteTimeout(timeoutNanos());
    }
    if (upload.hidesTimeout()) {
      // Its time so far may be past the default, and yet well within what its body asks for.
      limitParsing(resources.clock.nanos());
      enqueue(resources.inflaters, this::inflate);
    } else if (upload.isLarge()) {
      limitParsing(arrivalNanos);
      enqueue(workers, this::handle);
    } else {
      handle();
    }
  }

  void noteHangUp() {
    sender.noteHangUp();
    if (dropQueuedJob()) {
      finish(Renderer.refusal(channel.alloc(), ApiException.overloaded("the client hung up")));
    }
  }

  private void inflate() {
    try {
      upload.inflate();
    } catch (RuntimeException e) {
      respond(Renderer.responseTo(e));
      return;
    }
    onLoop(
        () -> {
          limitParsing(arrivalNanos);
          enqueue(workers, this::handle);
        });
  }

  private void limitParsing(long fromNanos) {
    long nanos = timeoutNanos();
    if (nanos != NO_TIMEOUT) {
      setTimer(
          fromNanos + Math.max(nanos - Margin.USUAL.nanos(nanos), LEAST_PARSING_NANOS),
          this::refuseIfUnparsed);
    }
  }

  private long timeoutNanos() {
    Route.Timeout timeout = pass.route().timeout();
    Parameters url = pass.parameters();
    try {
      if (timeout == null) {
        return url.text("timeout") == null ? NO_TIMEOUT : url.timeout(Limits.TIMEOUT).toNanos();
      }
      return upload.timeouts().longest(timeout.of(url, pass.elapsedMillis(), sentBytes)).toNanos();
    } catch (ApiException _) {
      return NO_TIMEOUT; // The handler will say what is wrong with the parameters.
    }
  }

  /** A write that a worker has taken may be stored, so it cannot be refused from here. */
  private void refuseIfUnparsed() {
    // First, since the job that is queued once it has been parsed is that of writing its answer.
    Queued parsing = queued;
    if (parsed) {
      return;
    }
    var refusal = ApiException.overloaded("the timeout passed before the request could be read");
    if (pass.route().isSafe()) {
      giveUp(refusal);
    } else if (drop(parsing)) {
      finish(Renderer.refusal(channel.alloc(), refusal));
    }
  }

  private void handle() {
    try {
      sender.requirePresent();
      byte[] body = upload.bytes();
      var request =
          new Request(
              pass.parameters(),
              body,
              upload.timeouts().namesAny(),
              pass.caller(),
              sender,
              arrivalNanos,
              pass.elapsedMillis(),
              pass.callId(),
              pass.opaqueId(),
              pass.cluster(),
              channel.eventLoop(),
              workers,
              answerShare,
              resources.clock);
      Route route = pass.route();
      Supplier<CompletableFuture<Response>> handler = () -> exchange.handler().handle(request);
      var response =
          resources.reports.run(
              route, pass.endpoint().running, () -> resources.trees.run(route, body, handler));
      parsed = true;
      var _ = response.exceptionally(Renderer::responseTo).thenAccept(this::respond);
    } catch (RuntimeException | StackOverflowError e) {
      respond(Renderer.responseTo(e));
    }
  }

  /** Runs on whichever thread completed the handler, which may be a core's: it only hands over. */
  private void respond(Response wanted) {
    // Room comes first: what the answer is made of waits in memory too.
    Response response = withRoom(wanted);
    // Indenting can make an answer fifty times as long, and filtering parses it again.
    int smallBytes =
        pass.pretty() || pass.filter() != null
            ? Limits.TINY_RESPONSE_BYTES
            : Limits.SMALL_RESPONSE_BYTES;
    if (response.expectedBytes() <= smallBytes) {
      onLoop(() -> finish(render(response)));
      return;
    }
    response
        .dueNanos()
        .ifPresent(due -> onLoop(() -> setTimer(due, () -> giveUp(TimeLimitedOutput.tooLate()))));
    enqueue(
        workers,
        () -> {
          FullHttpResponse rendered = render(response);
          onLoop(() -> finish(rendered));
        });
  }

  private Response withRoom(Response response) {
    try {
      answerShare.growTo(response.expectedBytes());
      return response;
    } catch (ApiException refusal) {
      return refusal.toResponse();
    }
  }

  private FullHttpResponse render(Response response) {
    return new Renderer(channel.alloc(), pass.pretty(), pass.filter(), answerShare, resources.clock)
        .render(response);
  }

  /** As a task it would wait for all the reads of this round of the loop. */
  private void onLoop(Runnable work) {
    if (channel.eventLoop().inEventLoop()) {
      work.run();
    } else {
      channel.eventLoop().execute(work);
    }
  }

  private void enqueue(ThreadPoolExecutor pool, Runnable work) {
    Runnable job =
        () -> {
          queued = null;
          work.run();
        };
    queued = new Queued(pool, job);
    pool.execute(job);
  }

  private boolean dropQueuedJob() {
    return drop(queued);
  }

  private boolean drop(@Nullable Queued waiting) {
    if (waiting == null || !waiting.pool.remove(waiting.job)) {
      return false;
    }
    queued = null;
    return true;
  }

  private void setTimer(long dueNanos, Runnable onDue) {
    cancelTimer();
    timer = channel.eventLoop().schedule(onDue, dueNanos - resources.clock.nanos(), NANOSECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  /** A worker that has begun cannot be stopped, so the call may outlast this answer. */
  private void giveUp(ApiException refusal) {
    FullHttpResponse response = Renderer.refusal(channel.alloc(), refusal);
    if (dropQueuedJob()) {
      answerShare.settleAt(0);
      finish(response);
    } else {
      answer(response);
    }
  }

  private void finish(FullHttpResponse response) {
    cancelTimer();
    exchange.noteCallEnded();
    answer(response);
    resources.running.decrementAndGet();
  }

  private void answer(FullHttpResponse response) {
    if (answered) {
      response.release();
      return;
    }
    answered = true;
    int status = response.status().code();
    if (status >= HttpResponseStatus.BAD_REQUEST.code()) {
      sender.noteFailure();
    }
    exchange.answer(response);
    onAnswer.run();
    long tookNanos = resources.clock.nanos() - arrivalNanos;
    pass.endpoint().record(status, tookNanos);
    // A refusal is over at once, however much company it has.
    if (numberInBeat != 0 && status != HttpResponseStatus.TOO_MANY_REQUESTS.code()) {
      resources.beat.noteAnswer(numberInBeat);
    }
  }
}
