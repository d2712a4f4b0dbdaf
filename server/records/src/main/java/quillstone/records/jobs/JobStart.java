package quillstone.records.jobs;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import quillstone.api.document.Timeouts;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.model.document.Requester;

/** Lets a job begin only on the controllers' own names, and for a client that still waits. */
public final class JobStart {
  /** It outlasts an election, and ends before any stock client gives up. */
  private static final long CONFIRM_NANOS = TimeUnit.SECONDS.toNanos(8);

  private JobStart() {}

  /** The start may block. */
  public static CompletableFuture<Response> confirmed(
      Indices indices, Request request, Function<IndexNames, CompletableFuture<Response>> start) {
    return indices.withConfirmed(
        CONFIRM_NANOS,
        names -> {
          if (!requesterOf(request).stillWaits(0).join()) {
            throw abandoned();
          }
          return start.apply(names);
        });
  }

  /** Whom the steps before the job are for. */
  public static Requester requesterOf(Request request) {
    return Timeouts.requesterOfOne(request);
  }

  static ApiException abandoned() {
    return ApiException.overloaded(
        "the request waited for so long that its client may have given up: send it again");
  }
}
