package quillstone.api.index;

import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import quillstone.http.ApiException;
import quillstone.http.Response;

/** The answers to an operator's request that the controllers refuse, or leave unanswered. */
public final class ControlFailures {
  private ControlFailures() {}

  /** Takes the failure of a dependent stage, and throws again any that it cannot explain. */
  public static Response explain(Throwable wrapped) {
    return switch (wrapped.getCause()) {
      case IllegalArgumentException refusal ->
          ApiException.badRequest(String.valueOf(refusal.getMessage())).toResponse();
      case TimeoutException _ ->
          new ApiException(
                  500, "timeout_exception", "the controllers did not answer: see the status")
              .toResponse();
      case null, default -> throw new CompletionException(wrapped.getCause());
    };
  }
}
