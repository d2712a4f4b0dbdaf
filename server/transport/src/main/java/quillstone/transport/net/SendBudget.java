package quillstone.transport.net;

import quillstone.model.runtime.Allowance;

/**
 * Bounds what waits to be sent on one lane, to each peer and to all together. A message is let in
 * while the queues are within their limits, so one larger than a limit still gets through.
 * Thread-safe.
 */
final class SendBudget {
  /** No peer has more than this part of the total. */
  private static final int PEER_PART = 4;

  /**
   * The second half is for queues below this part, so that silent peers cannot starve the rest. So
   * is all that the node's reserve does not cover.
   */
  private static final int SHORT_QUEUE_PART = 64;

  private final long totalBytes;
  private final long peerBytes;
  private final Allowance queuedBytes;

  SendBudget(Lane lane, long totalBytes) {
    this.totalBytes = totalBytes;
    this.queuedBytes = Allowance.of(lane.share, totalBytes);
    this.peerBytes = Math.min(lane.maxQueuedBytes, totalBytes / PEER_PART);
  }

  /** Whether a message may join a queue that holds this much. */
  boolean admits(long queuedForPeerBytes) {
    long queued = queuedBytes.heldBytes();
    long limit =
        queued < Math.min(totalBytes / 2, queuedBytes.roomBytes())
            ? peerBytes
            : totalBytes / SHORT_QUEUE_PART;
    return queued < totalBytes && queuedForPeerBytes <= Math.min(limit, peerBytes);
  }

  /** Counts bytes that were queued, or with a negative number, that have left. */
  void add(long bytes) {
    queuedBytes.take(bytes);
  }

  long queuedBytes() {
    return queuedBytes.heldBytes();
  }
}
