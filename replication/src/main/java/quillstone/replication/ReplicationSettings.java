package quillstone.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Replication's sizes and periods. None of them bears on safety.
 *
 * @param batchBytes the bodies in one message, unless a single one is larger
 * @param pageSize the ids in one message
 * @param lingerNanos how long a busy coordinator gathers writes into a batch
 * @param graceNanos how long the third replica gets, beyond the time that the first two took
 * @param coordinatorBytes the requests that a coordinator holds before it refuses more
 * @param evidenceNanos how long a batch of queries waits for the controllers
 * @param clockSlots the logical clocks of a node, among which ids are spread
 * @param intakeBytes the changes waiting for a node's log and index before it refuses more
 * @param recentChanges how many of the latest changes a node knows without asking its index
 * @param historyBytes the memory for the log's ids and versions, which peers follow
 * @param checkpointBytes the size of a log segment, at which the index is checkpointed
 * @param checkpointNanos the longest that a change stays in the log before a checkpoint begins
 * @param followNanos how often a node follows its peers' logs while writes arrive
 * @param reportNanos how often a node reports the end of its log, if it has moved
 * @param moveBytesPerSecond the rate at which one node takes in replicas that are moving to it
 */
public record ReplicationSettings(
    int batchBytes,
    int pageSize,
    long lingerNanos,
    long graceNanos,
    long coordinatorBytes,
    long evidenceNanos,
    int clockSlots,
    long intakeBytes,
    int recentChanges,
    long historyBytes,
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
          /* lingerNanos= */ MILLISECONDS.toNanos(4),
          /* graceNanos= */ MILLISECONDS.toNanos(6),
          /* coordinatorBytes= */ 256L * MIB,
          /* evidenceNanos= */ MILLISECONDS.toNanos(25),
          /* clockSlots= */ 65_536,
          /* intakeBytes= */ 48L * MIB,
          /* recentChanges= */ 32_768,
          /* historyBytes= */ 64L * MIB,
          /* checkpointBytes= */ 256L * MIB,
          /* checkpointNanos= */ SECONDS.toNanos(60),
          /* followNanos= */ MILLISECONDS.toNanos(100),
          /* reportNanos= */ SECONDS.toNanos(2),
          /* moveBytesPerSecond= */ 40L * MIB);

  /** With no time to wait for the controllers, every proof is by a peer. */
  public ReplicationSettings withEvidenceNanos(long nanos) {
    return new ReplicationSettings(
        batchBytes,
        pageSize,
        lingerNanos,
        graceNanos,
        coordinatorBytes,
        nanos,
        clockSlots,
        intakeBytes,
        recentChanges,
        historyBytes,
        checkpointBytes,
        checkpointNanos,
        followNanos,
        reportNanos,
        moveBytesPerSecond);
  }
}
