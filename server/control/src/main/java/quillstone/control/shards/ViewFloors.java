package quillstone.control.shards;

import java.time.Instant;

/**
 * Where views go on after the controllers have lost entries. They must pass every view that those
 * gave out, and two losses from one copy of the controllers have nothing in common to count by. So
 * the time of day orders them, and should a clock be wrong, each node's memory does once it starts.
 *
 * <p>Stored commands replay by these numbers, so none may change.
 */
final class ViewFloors {
  /** The first era begins here, and no cluster gets so far without one. */
  private static final long FIRST_AFTER_A_LOSS = 1L << 40;

  /** More views than are lost at once. By the clock they take a second. */
  private static final long ROOM = 1L << 24;

  private static final long ORIGIN_MILLIS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
  private static final int VIEWS_PER_MILLI_SHIFT = 14;

  /** Thousands of years, and still far from overflow. */
  private static final long MAX_MILLIS = 1L << 47;

  private ViewFloors() {}

  static boolean followsAcceptedLoss(long revision) {
    return revision >= FIRST_AFTER_A_LOSS;
  }

  /** Above the views that lost entries gave out after this one. */
  static long beyond(long view) {
    return view + ROOM;
  }

  static long at(long clockMillis) {
    return Math.clamp(clockMillis - ORIGIN_MILLIS, 0, MAX_MILLIS) << VIEWS_PER_MILLI_SHIFT;
  }
}
