package quillstone.control;

import java.time.Duration;

/**
 * The periods and limits of membership. None of them affects safety.
 *
 * @param heartbeatNanos between a node's heartbeats, and between the planner's rounds
 * @param retryNanos before an unanswered command is sent again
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
  /** At 1,000 nodes each controller takes 4,000 heartbeats a second. */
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

  public ControlSettings withRepairAfter(Duration wait) {
    return new ControlSettings(
        heartbeatNanos, retryNanos, silenceNanos, wait.toNanos(), shardsPerMove);
  }
}
