package quillstone.control;

import java.time.Duration;

/**
 * The periods and limits of membership. None of them affects safety.
 *
 * @param heartbeatNanos between a node's heartbeats, and between the planner's rounds
 * @param retryNanos before an unanswered command is first sent again
 * @param silenceNanos after which a node no longer counts as alive
 * @param repairAfterNanos after which a silent node's replicas are rebuilt elsewhere
 * @param shardsPerMove the most replicas that a node receives at once
 */
public record ControlSettings(
    long heartbeatNanos,
    long retryNanos,
    long silenceNanos,
    long repairAfterNanos,
    int shardsPerMove) {
  /** Up to this many members, each sends its heartbeats at the full rate. */
  private static final int MEMBERS_AT_FULL_RATE = 100;

  public static final ControlSettings DEFAULT =
      new ControlSettings(
          Duration.ofMillis(250).toNanos(),
          Duration.ofMillis(100).toNanos(),
          Duration.ofSeconds(2).toNanos(),
          Duration.ofMinutes(10).toNanos(),
          32);

  public ControlSettings {
    if (heartbeatNanos <= 0 || retryNanos <= 0 || shardsPerMove < 1) {
      throw new IllegalArgumentException("periods and limits must be above zero");
    }
    if (repairAfterNanos < silenceNanos) {
      throw new IllegalArgumentException(
          "the wait before repair must be at least " + silenceNanos / 1_000_000 + " ms");
    }
  }

  /**
   * A data node's period among so many members. By default a controller then takes 400 heartbeats a
   * second from 300 nodes and about 1,300 from 1,000, and a node may still pause for a second
   * unnoticed.
   */
  public long heartbeatNanosAmong(int members) {
    long longest = Math.max(heartbeatNanos, silenceNanos * 3 / 8);
    return Math.clamp(heartbeatNanos * members / MEMBERS_AT_FULL_RATE, heartbeatNanos, longest);
  }

  /** The most that the wait grows to while the controllers are silent. */
  public long longestRetryNanos() {
    return 10 * retryNanos;
  }

  public ControlSettings withRepairAfter(Duration wait) {
    return new ControlSettings(
        heartbeatNanos, retryNanos, silenceNanos, wait.toNanos(), shardsPerMove);
  }
}
