package quillstone.model.search;

import java.util.concurrent.CompletableFuture;

/** A coordinator's searches. Any thread may call it. */
public interface Searches {
  /**
   * Completes normally by the deadline, with whatever has been covered by then.
   *
   * @param freshStatistics whether to measure the terms anew rather than use cached statistics
   * @param deadlineNanos on this node's {@link quillstone.model.runtime.Loop#nanos} clock
   */
  CompletableFuture<Answer> search(Search search, boolean freshStatistics, long deadlineNanos);

  /** What to ask first, since a refusal there costs least. */
  default Gate gate() {
    return Gate.OPEN;
  }
}
