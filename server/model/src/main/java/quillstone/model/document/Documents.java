package quillstone.model.document;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A coordinator's writes and linearizable reads. Any thread may call it. Each future completes
 * normally within the timeout, with one outcome for each item, in order.
 */
public interface Documents {
  /**
   * Writes of one id apply in the order given, and only takedowns pass one that {@linkplain
   * Outcome#refusalOfLaterWrites failed for the moment}. None begins once its requester has gone.
   */
  CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms);

  /** Writes for the node itself. */
  default CompletableFuture<List<Outcome>> write(List<Write> writes, long timeoutNanos) {
    return write(writes, WriteTerms.within(timeoutNanos));
  }

  /** Each outcome is {@link Outcome.Found} or {@link Outcome.Refused}. */
  CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos);

  /** As {@link #get}, for a caller that shows no source: a put's body may be any JSON object. */
  default CompletableFuture<List<Outcome>> getWithoutSources(List<String> ids, long timeoutNanos) {
    return get(ids, timeoutNanos);
  }

  /**
   * For how many nanoseconds this version is known to have been stored, at the least, when the
   * future completes. It is 0 if that is unknown, or if the version has been replaced.
   */
  default CompletableFuture<Long> ageOf(Head head, long timeoutNanos) {
    return CompletableFuture.completedFuture(0L);
  }

  /**
   * Makes all that the replicas in reach hold as safe as an acknowledged write, even if it was
   * given up on.
   */
  default CompletableFuture<Levelling> level(long timeoutNanos) {
    return CompletableFuture.completedFuture(new Levelling(List.of(), /* complete= */ false));
  }

  /**
   * The same, but complete only once every replica has been heard, and no override has left one
   * out. Each write from before the collection's present view is then settled, or on no replica.
   */
  default CompletableFuture<Levelling> levelAll(long timeoutNanos) {
    return CompletableFuture.completedFuture(new Levelling(List.of(), /* complete= */ false));
  }
}
