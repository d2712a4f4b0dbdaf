package quillstone.control.placement;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import quillstone.control.ControlSettings;

/**
 * The cluster's settings that the planner goes by. They take effect at its next round.
 *
 * @param repairAfterNanos of silence, after which a node's replicas are rebuilt elsewhere
 * @param repairRacksAfterNanos the same for the nodes of an {@linkplain Absentees absent rack}
 * @param shardsPerMove the most replicas that a node receives at once
 * @param replaceControllerAfterNanos of silence, after which a spare takes a controller's place
 */
public record PlacementSettings(
    long repairAfterNanos,
    long repairRacksAfterNanos,
    int shardsPerMove,
    long replaceControllerAfterNanos) {
  private static final String REPAIR_AFTER = "placement.repair_after_seconds";
  private static final String REPAIR_RACKS_AFTER = "placement.repair_racks_after_seconds";
  private static final String SHARDS_PER_MOVE = "placement.shards_per_move";
  private static final String REPLACE_AFTER = "placement.replace_controller_after_seconds";
  private static final long MAX_VALUE = 999_999_999;

  public static final List<String> NAMES =
      List.of(REPAIR_AFTER, REPAIR_RACKS_AFTER, SHARDS_PER_MOVE, REPLACE_AFTER);

  /** Throws an {@link IllegalArgumentException} for a value that is out of its range. */
  public static PlacementSettings of(Map<String, String> given, ControlSettings first) {
    long silence = Math.ceilDiv(first.silenceNanos(), SECONDS.toNanos(1));
    return new PlacementSettings(
        number(given, REPAIR_AFTER, silence).map(SECONDS::toNanos).orElse(first.repairAfterNanos()),
        number(given, REPAIR_RACKS_AFTER, silence).map(SECONDS::toNanos).orElse(Long.MAX_VALUE),
        number(given, SHARDS_PER_MOVE, 1).map(Long::intValue).orElse(first.shardsPerMove()),
        SECONDS.toNanos(number(given, REPLACE_AFTER, silence).orElse(60L)));
  }

  private static Optional<Long> number(Map<String, String> given, String name, long least) {
    String text = given.get(name);
    if (text != null && (!text.matches("[0-9]{1,9}") || Long.parseLong(text) < least)) {
      throw new IllegalArgumentException(
          "[%s] must be a whole number from %d to %d".formatted(name, least, MAX_VALUE));
    }
    return Optional.ofNullable(text).map(Long::valueOf);
  }
}
