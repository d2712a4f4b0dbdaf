package quillstone.api.search;

import java.util.concurrent.CompletableFuture;

/**
 * Lets the first id of each scroll be used once. OpenSearch's id seldom changes, so some clients
 * never take a later one, and here they would get the second page for ever. A client that sends a
 * later id is not one of those, and may send it again. Thread-safe.
 */
public interface ScrollTokens {
  /**
   * Completes within the time, with false if the token is known to have been spent by another call.
   * Requests with one {@code callId}, other than 0, are attempts of one call.
   */
  CompletableFuture<Boolean> spend(long token, long callId, long timeoutNanos);

  /** For a coordinator that is the only one. */
  static ScrollTokens local() {
    var spent = new SpentTokens();
    return (token, callId, _) ->
        CompletableFuture.completedFuture(spent.spend(token, callId == 0 ? new Object() : callId));
  }
}
