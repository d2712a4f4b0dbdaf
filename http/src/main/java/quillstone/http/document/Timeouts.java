package quillstone.http.document;

import java.time.Duration;
import quillstone.http.server.ApiException;
import quillstone.http.server.Request;

/** How long the replicas may take over a request's writes or reads. */
final class Timeouts {
  static final Duration DEFAULT = Duration.ofSeconds(2);

  /** The share of the timeout that is kept for sending the answer. */
  private static final int MARGIN_DIVISOR = 20;

  private Timeouts() {}

  /** What is left of the request's timeout. If nothing is, the request is refused untried. */
  static long remainingNanos(Request request, Duration ifAbsent) {
    long timeoutNanos = request.parameters().timeout(ifAbsent).toNanos();
    long spentNanos = System.nanoTime() - request.arrivalNanos();
    long remainingNanos = timeoutNanos - timeoutNanos / MARGIN_DIVISOR - spentNanos;
    if (remainingNanos <= 0) {
      throw ApiException.overloaded("the timeout passed before the request could begin");
    }
    return remainingNanos;
  }
}
