package quillstone.records.reindex;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import quillstone.control.state.NameGate;
import quillstone.http.ApiException;
import quillstone.model.cluster.NodeId;
import quillstone.records.jobs.JobInquiries;

/**
 * A coordinator that stops just as a reindex reaches it is the only node to know of that. So a swap
 * that such a reindex would have held back waits for every coordinator. Thread-safe.
 *
 * @param coordinators those that an operator has not retired
 */
public record UnheardReindexes(JobInquiries inquiries, Supplier<List<NodeId>> coordinators) {
  /** A slower answer may be from a node that has only just woken. */
  private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The time that such a node gets to put on record what it finds in its sockets. */
  private static final long WAKING_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Blocks, and throws a 503 if a coordinator is silent. */
  void ruleOut() {
    long startNanos = System.nanoTime();
    List<NodeId> silent = inquiries.silentAmong(coordinators.get()).join();
    if (!silent.isEmpty()) {
      throw new ApiException(
          503,
          "failed_node_exception",
          NameGate.waivable(
              "the coordinators %s do not answer, and may hold a reindex of an index that the request deletes: send it again once they are back or drained"
                  .formatted(silent)));
    }
    if (System.nanoTime() - startNanos > PROMPT_NANOS) {
      LockSupport.parkNanos(WAKING_NANOS);
    }
  }
}
