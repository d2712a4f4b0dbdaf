package quillstone.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import quillstone.model.runtime.HeapShare;

/**
 * Replication's sizes and periods. None of them bears on safety.
 *
 * @param batchBytes the bodies in one message, unless a single one is larger
 * @param pageSize the ids in one message
 * @param lingerNanos how long a log's {@link BatchTimer} lets a frame wait for company
 * @param graceNanos how long the third replica gets, beyond the time that the first two took
 * @param coordinatorBytes the calls with puts that a coordinator holds before it refuses more.
 *     Calls with only deletes and takedowns have as much again.
 * @param windowBytes how much of the large calls a coordinator has under way to the same three
 *     nodes
 * @param evidenceNanos how long a batch of queries waits for controllers that failed to answer last
 *     time. Others get longer.
 * @param clockSlots the logical clocks of a node, among which ids are spread
 * @param intakeBytes the puts waiting for a node's log and index before it refuses more. Deletes
 *     and takedowns have as much again.
 * @param recentChanges how many of the latest changes a node knows without asking its index
 * @param historyBytes the memory for the log's ids and versions, which peers follow
 * @param historyFileBytes the disk for the same, which reaches much further back
 * @param checkpointBytes the size of a log segment, at which the index is checkpointed
 * @param checkpointNanos the longest that a change stays in the log before a checkpoint begins
 * @param followNanos how often a node follows its peers' logs while many writes arrive
 * @param reportNanos how often a node reports the end of its log, if it has moved
 * @param moveBytesPerSecond the rate at which one node takes in replicas that are moving to it
 */
public record ReplicationSettings(
    int batchBytes,
    int pageSize,
    long lingerNanos,
    long graceNanos,
    long coordinatorBytes,
    long windowBytes,
    long evidenceNanos,
    int clockSlots,
    long intakeBytes,
    int recentChanges,
    long historyBytes,
    long historyFileBytes,
    long checkpointBytes,
    long checkpointNanos,
    long followNanos,
    long reportNanos,
    long moveBytesPerSecond) {
  private static final int MIB = 1 << 20;

  public static final ReplicationSettings DEFAULT =
      new ReplicationSettings(
          /* batchBytes= */ MIB,
          /* pageSize= */ 2048,
          /* lingerNanos= */ MILLISECONDS.toNanos(2),
          /* graceNanos= */ MILLISECONDS.toNanos(10),
          /* coordinatorBytes= */ 256L * MIB,
          /* windowBytes= */ MIB,
          /* evidenceNanos= */ MILLISECONDS.toNanos(25),
          /* clockSlots= */ 65_536,
          /* intakeBytes= */ 48L * MIB,
          /* recentChanges= */ 32_768,
          /* historyBytes= */ 64L * MIB,
          /* historyFileBytes= */ 2048L * MIB,
          /* checkpointBytes= */ 256L * MIB,
          /* checkpointNanos= */ SECONDS.toNanos(60),
          /* followNanos= */ MILLISECONDS.toNanos(100),
          /* reportNanos= */ SECONDS.toNanos(2),
          /* moveBytesPerSecond= */ 128L * MIB);

  /** With no time to wait for the controllers, every proof is by a peer. */
  public ReplicationSettings withEvidenceNanos(long nanos) {
    return with(coordinatorBytes, nanos, intakeBytes, historyBytes);
  }

  public ReplicationSettings withCoordinatorBytes(long bytes) {
    return with(bytes, evidenceNanos, intakeBytes, historyBytes);
  }

  /**
   * The default, with its memory in proportion to the heap. A coordinator may hold more than the
   * HTTP server lets in, so that a sender is made to wait before it would be refused.
   */
  public static ReplicationSettings forHeap(long heapBytes) {
    return DEFAULT.with(
        HeapShare.UPLOADS.of(heapBytes),
        DEFAULT.evidenceNanos,
        Math.min(HeapShare.INTAKE.of(heapBytes) / 4, DEFAULT.intakeBytes),
        Math.min(HeapShare.HISTORY.of(heapBytes), DEFAULT.historyBytes));
  }

  /** What a coordinator holds of documents that it reads by id. */
  public long readBytes() {
    return Math.min(coordinatorBytes, HeapShare.READS.bytes());
  }

  /** A call that holds more than this is large, and goes through a window. */
  public long largeCallBytes() {
    return windowBytes / 32;
  }

  private ReplicationSettings with(
      long coordinatorBytes, long evidenceNanos, long intakeBytes, long historyBytes) {
    return new ReplicationSettings(
        batchBytes,
        pageSize,
        lingerNanos,
        graceNanos,
        coordinatorBytes,
        windowBytes,
        evidenceNanos,
        clockSlots,
        intakeBytes,
        recentChanges,
        historyBytes,
        historyFileBytes,
        checkpointBytes,
        checkpointNanos,
        followNanos,
        reportNanos,
        moveBytesPerSecond);
  }
}
