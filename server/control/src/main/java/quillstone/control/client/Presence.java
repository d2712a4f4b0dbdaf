package quillstone.control.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import quillstone.model.document.Requester;

/**
 * Keeps a node that wakes from a pause from giving the command of an operator who has long left.
 * Ask once the command's precondition is fixed: an operator who is still there then can only give
 * later commands.
 */
public final class Presence {
  private Presence() {}

  /** Passes on what was seen, or fails if the requester has gone. */
  public static <T> CompletableFuture<T> confirm(Requester requester, T seen) {
    return requester
        .stillWaits(0)
        .thenCompose(
            waits ->
                waits
                    ? completedFuture(seen)
                    : failedFuture(new TimeoutException("the operator no longer waits")));
  }
}
