package quillstone.model.document;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A coordinator's writes and linearizable reads. Any thread may call it. Each future completes
 * normally within the timeout, with one outcome for each item, in order. A caller that has lost
 * interest may fail the future, and writes that have not begun may then be dropped.
 */
public interface Documents {
  /** Writes of one id apply in the order given. */
  CompletableFuture<List<Outcome>> write(List<Write> writes, long timeoutNanos);

  /**
   * Like {@link #write}, but the time may start again whenever the replicas are seen to be working
   * on these writes or those ahead of them. So a load slows down where it would have failed, and
   * still fails in time where a majority is lost.
   */
  default CompletableFuture<List<Outcome>> load(List<Write> writes, long patienceNanos) {
    return write(writes, patienceNanos);
  }

  /** Each outcome is {@link Outcome.Found} or {@link Outcome.Refused}. */
  CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos);
}
