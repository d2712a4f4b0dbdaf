package quillstone.http.server;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import org.jspecify.annotations.Nullable;

/** One request's place in its connection's queue. Owned by the connection's event loop. */
final class Exchange {
  /** How far the request has come. */
  sealed interface Stage {}

  record Receiving(HeadCheck.Pass pass, Upload upload) implements Stage {}

  record Waiting(HeadCheck.Pass pass, Upload upload, long arrivalNanos, long silentSinceNanos)
      implements Stage {}

  record Running(boolean safe) implements Stage {}

  record Answered(Call.Reply reply) implements Stage {}

  final long headNanos = System.nanoTime();
  final HttpVersion version;
  final boolean headOnly;
  boolean keepAlive;

  /** The client holds its body back until it is told to go on. */
  boolean awaitsContinue;

  Stage stage;

  /** Set when the request starts to run. */
  @Nullable Sender sender;

  Exchange(HttpRequest head, Stage stage) {
    this.version = head.protocolVersion();
    this.headOnly = head.method().equals(HttpMethod.HEAD);
    this.keepAlive = HttpUtil.isKeepAlive(head);
    this.awaitsContinue = HttpUtil.is100ContinueExpected(head);
    this.stage = stage;
  }

  /** Frees what the exchange holds. A running one is left to its {@link Call}. */
  void release(Resources resources) {
    switch (stage) {
      case Receiving receiving -> receiving.upload.release();
      case Waiting waiting -> waiting.upload.release();
      case Running _ -> requireNonNull(sender).noteHangUp();
      case Answered(Call.Reply reply) -> {
        reply.response().release();
        resources.responseBytes.giveBack(reply.heldBytes());
      }
    }
  }
}
