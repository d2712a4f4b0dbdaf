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
   * Requests with one {@code callId} are attempts of one call.
   */
  CompletableFuture<Boolean> spend(long token, long callId, long timeoutNanos);

  /** Undoes what that call has spent, since its client did not get the page. */
  void giveBack(long token, long callId);

  /** For a coordinator that is the only one. */
  static ScrollTokens local() {
    var spent = new SpentTokens();
    return new ScrollTokens() {
      @Override
      public CompletableFuture<Boolean> spend(long token, long callId, long timeoutNanos) {
        return CompletableFuture.completedFuture(spent.spend(token, callId));
      }

      @Override
      public void giveBack(long token, long callId) {
        spent.giveBack(token, callId);
      }
    };
  }
}
