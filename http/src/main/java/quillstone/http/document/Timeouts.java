package quillstone.http.document;

import java.time.Duration;
import quillstone.http.server.ApiException;
import quillstone.http.server.Request;

/** How long the replicas may take over a request's writes or reads. */
public final class Timeouts {
  private static final Duration BASE = Duration.ofSeconds(2);

  /** The share of the timeout that is kept for sending the answer. */
  private static final int MARGIN_DIVISOR = 20;

  /** The stock npm and Java clients send a request again after 30 s of silence. */
  private static final Duration BEFORE_A_RESEND = Duration.ofSeconds(25);

  private Timeouts() {}

  /** What is left of the request's timeout. If nothing is, the request is refused untried. */
  public static long remainingNanos(Request request, int items) {
    long timeoutNanos = request.parameters().timeout(byDefault(request, items)).toNanos();
    long spentNanos = System.nanoTime() - request.arrivalNanos();
    return requireLeft(timeoutNanos - timeoutNanos / MARGIN_DIVISOR - spentNanos);
  }

  /** What is left for a write that would be stored twice if its client sent it again. */
  static long remainingBeforeResendNanos(Request request) {
    long untilResendNanos = BEFORE_A_RESEND.toNanos() - request.sender().silentNanos();
    return requireLeft(Math.min(remainingNanos(request, 1), untilResendNanos));
  }

  private static long requireLeft(long remainingNanos) {
    if (remainingNanos <= 0) {
      throw ApiException.overloaded("the timeout passed before the request could begin");
    }
    return remainingNanos;
  }

  /** How long a request that names no timeout may go without progress. */
  static long patienceNanos(Request request, int items) {
    long timeoutNanos = byDefault(request, items).toNanos();
    return timeoutNanos - timeoutNanos / MARGIN_DIVISOR;
  }

  /** A second more for each whole MiB and each 2,000 items. */
  private static Duration byDefault(Request request, int items) {
    return BASE.plusSeconds((request.body().length >> 20) + items / 2000L);
  }
}
