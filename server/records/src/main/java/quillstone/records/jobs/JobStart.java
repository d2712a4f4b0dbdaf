package quillstone.records.jobs;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import quillstone.api.document.Timeouts;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.model.document.Requester;

/** Lets a job begin only on the controllers' own names, and for a client that still waits. */
public final class JobStart {
  private JobStart() {}

  /** The start may block. */
  public static CompletableFuture<Response> confirmed(
      Indices indices, Request request, Function<IndexNames, CompletableFuture<Response>> start) {
    return indices.withConfirmed(request, start);
  }

  /** Whom the steps before the job are for. */
  public static Requester requesterOf(Request request) {
    return Timeouts.requesterOfOne(request);
  }
}
