package quillstone.api.document;

import java.time.Duration;
import java.util.function.LongSupplier;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Route;
import quillstone.http.Sender;
import quillstone.model.document.Requester;
import quillstone.model.document.WriteTerms;

/** How long the replicas may take over a request's writes or reads. */
public final class Timeouts {
  private static final Duration BASE = Duration.ofSeconds(2);

  /** The share of the timeout that is kept for sending the answer. */
  private static final int MARGIN_DIVISOR = 20;

  /** The stock npm and Java clients send a request again after 30 s of silence. */
  private static final Duration BEFORE_A_RESEND = Duration.ofSeconds(25);

  /** The stock Python client gives up after 10 s. */
  public static final Duration BEFORE_ANY_GIVES_UP = Duration.ofSeconds(9);

  /** That of a request for single documents, as far as it is known before the body is parsed. */
  static final Route.Timeout UNPARSED =
      new Route.Timeout() {
        @Override
        public Duration of(Parameters url, long elapsedMillis) {
          return of(url, elapsedMillis, 0);
        }

        @Override
        public Duration of(Parameters url, long elapsedMillis, long bodyBytes) {
          return url.timeout(byDefault(bodyBytes, 1));
        }
      };

  private Timeouts() {}

  /** What is left of the request's timeout. If nothing is, the request is refused untried. */
  public static long remainingNanos(Request request, int items) {
    return requireLeft(leftNanos(request, items));
  }

  /** It leaves any takedowns their share. A bulk that names no timeout has no limit. */
  static long nanosToParseBulk(Request request) {
    return request.parameters().text("timeout") == null
        ? Long.MAX_VALUE
        : leftNanos(request, 0)
            - request.parameters().timeout(BASE).toNanos() / BulkRun.TAKEDOWNS_DIVISOR;
  }

  static long leftNanos(Request request, int items) {
    long timeoutNanos = request.parameters().timeout(byDefault(request, items)).toNanos();
    long spentNanos = request.clock().nanos() - request.arrivalNanos();
    return timeoutNanos - timeoutNanos / MARGIN_DIVISOR - spentNanos;
  }

  /** The terms of a write that is a request of its own. */
  static WriteTerms termsOfOne(Request request, boolean takedown) {
    Sender sender = request.sender();
    long nanos = remainingNanos(request, 1);
    if (takedown) {
      // It does the same however late it comes.
      return WriteTerms.within(nanos).onBehalfOf(sender);
    }
    if (request.parameters().text("id") == null) {
      // It would be stored twice if its client sent it again.
      nanos = requireLeft(Math.min(nanos, BEFORE_A_RESEND.toNanos() - sender.silentNanos()));
    }
    return WriteTerms.within(nanos).onBehalfOf(requesterOfOne(request));
  }

  /** Whom a request is for that sends its client nothing before its answer. */
  private static Requester requesterOfOne(Request request) {
    return request.sender().givingUpAfterSilenceOf(longestSilence(request));
  }

  /** Whether such a request has been held up for so long that its client may have gone. */
  public static boolean isLate(Request request) {
    return request.sender().silentNanos() >= longestSilence(request).toNanos();
  }

  /** After which the client of such a request may have gone. */
  public static Duration longestSilence(Request request) {
    return Duration.ofNanos(
        Math.clamp(
            request.parameters().timeout(byDefault(request, 1)).toNanos(),
            BEFORE_ANY_GIVES_UP.toNanos(),
            BEFORE_A_RESEND.toNanos()));
  }

  /** What a request gets, before it has done anything, if its requester does not wait. */
  public static ApiException abandoned() {
    return ApiException.overloaded("the request " + Requester.MAY_HAVE_GONE);
  }

  /** Throws that unless the requester still waits. It blocks. */
  public static void requireWaiting(Requester requester) {
    if (!requester.stillWaits(0).join()) {
      throw abandoned();
    }
  }

  /** Whom a bulk is for. */
  static Requester requesterOfMany(Request request, boolean onlyTakedowns) {
    return onlyTakedowns
        ? request.sender()
        : request.sender().givingUpAfterStallOf(BEFORE_A_RESEND);
  }

  /** When the answer to a read must have been written, if it is ready to be written now. */
  static LongSupplier dueNanos(Request request, int items) {
    long timeoutNanos = request.parameters().timeout(byDefault(request, items)).toNanos();
    long marginNanos = timeoutNanos / MARGIN_DIVISOR;
    long dueNanos = request.arrivalNanos() + timeoutNanos - marginNanos / 2;
    // One that a pause has made late already still gets some time, as a refusal would be late too.
    return () -> Math.max(dueNanos, request.clock().nanos() + marginNanos);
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

  private static Duration byDefault(Request request, int items) {
    return byDefault(request.body().length, items);
  }

  /** A second more for each whole MiB and each 2,000 items. */
  private static Duration byDefault(long bodyBytes, int items) {
    return BASE.plusSeconds((bodyBytes >> 20) + items / 2000L);
  }
}
