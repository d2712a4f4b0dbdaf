package quillstone.http.server;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One run of a handler, from a whole request to rendered bytes, on the right threads. */
final class Call {
  private final HeadCheck.Pass pass;
  private final Upload upload;
  private final long arrivalNanos;
  private final Channel channel;
  private final Sender sender;
  private final Resources resources;
  private final PacedLoop loop;
  private final Executor workers;
  private final Consumer<Reply> onReply;

  /**
   * A response that is ready for the socket.
   *
   * @param heldBytes what it has taken from the budget for responses
   */
  record Reply(FullHttpResponse response, long heldBytes) {}

  /** Calls {@code onReply} once, on the channel's event loop, and perhaps within {@link #start}. */
  Call(
      HeadCheck.Pass pass,
      Upload upload,
      long arrivalNanos,
      Channel channel,
      Sender sender,
      Resources resources,
      Consumer<Reply> onReply) {
    this.pass = pass;
    this.upload = upload;
    this.arrivalNanos = arrivalNanos;
    this.channel = channel;
    this.sender = sender;
    this.resources = resources;
    this.loop = resources.paced(channel.eventLoop());
    this.workers = resources.workers(pass.route(), upload);
    this.onReply = onReply;
  }

  /** Call it on the channel's event loop. */
  void start() {
    resources.running.incrementAndGet();
    loop.noteRequest();
    if (upload.isLarge()) {
      workers.execute(this::handle);
    } else {
      handle();
    }
  }

  private void handle() {
    try {
      sender.requirePresent();
      var request =
          new Request(
              pass.parameters(),
              upload.bytes(),
              pass.caller(),
              sender,
              arrivalNanos,
              pass.elapsedMillis(),
              channel.eventLoop());
      var _ =
          pass.route()
              .handler()
              .handle(request)
              .exceptionally(Renderer::responseTo)
              .thenAccept(this::respond);
    } catch (RuntimeException | StackOverflowError e) {
      respond(Renderer.responseTo(e));
    }
  }

  /** Runs on whichever thread completed the handler, which may be a core's: it only hands over. */
  private void respond(Response response) {
    boolean small = response.expectedBytes() <= Limits.SMALL_RESPONSE_BYTES;
    if (small && channel.eventLoop().inEventLoop()) {
      // As a task it would wait for all the reads of this round of the loop.
      finish(render(response, 0));
    } else if (small) {
      channel.eventLoop().execute(() -> finish(render(response, 0)));
    } else {
      workers.execute(
          () -> {
            Reply reply = renderLarge(response);
            channel.eventLoop().execute(() -> finish(reply));
          });
    }
  }

  private Reply renderLarge(Response response) {
    if (!pass.route().isSafe()) {
      // A refusal would tell the client that nothing was written.
      return render(response, 0);
    }
    long bytes = response.expectedBytes();
    try {
      if (bytes > resources.responseBytes.capacity()) {
        throw ApiException.badRequest(
            "the response would pass this node's limit of %d bytes: ask for fewer hits or less _source"
                .formatted(resources.responseBytes.capacity()));
      }
      resources.responseBytes.take(bytes);
    } catch (ApiException refusal) {
      return render(refusal.toResponse(), 0);
    }
    return render(response, bytes);
  }

  private Reply render(Response response, long heldBytes) {
    return new Reply(new Renderer(channel.alloc(), pass.pretty()).render(response), heldBytes);
  }

  private void finish(Reply reply) {
    int status = reply.response().status().code();
    upload.release();
    onReply.accept(reply);
    long tookNanos = System.nanoTime() - arrivalNanos;
    pass.endpoint().record(status, tookNanos);
    loop.noteAnswer(tookNanos);
    resources.running.decrementAndGet();
  }
}
