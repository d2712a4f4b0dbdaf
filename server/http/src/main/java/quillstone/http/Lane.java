package quillstone.http;

import java.util.Locale;

/**
 * What a request is. Each lane has its own room for bodies and its own workers, so that none waits
 * behind another.
 */
public enum Lane {
  /** A search never waits for room, since its time may be running. It is refused instead. */
  SEARCHES(4),
  /** Reads by id, and of the cluster's state. */
  READS(16),
  /** A single put, or an operator's command. */
  WRITES(4),
  /** One of those is here while it is small, so that it waits for no large document. */
  SMALL_WRITES(8),
  /** A bulk is here until its first delete or put. */
  TAKEDOWNS(4),
  /** Deletes. A bulk that has any is here until its first put. */
  REMOVALS(4),
  /** A bulk with puts is here while it is small, so that a steady feed waits for no large load. */
  SMALL_BULKS(4),
  BULKS(1);

  private final int divisor;

  Lane(int divisor) {
    this.divisor = divisor;
  }

  /** Where a body of this lane is while it is small. */
  Lane whileSmall() {
    return switch (this) {
      case WRITES -> SMALL_WRITES;
      case BULKS -> SMALL_BULKS;
      case SEARCHES, READS, TAKEDOWNS, REMOVALS, SMALL_WRITES, SMALL_BULKS -> this;
    };
  }

  long roomBytes(long roomOfBulks) {
    return roomOfBulks / divisor;
  }

  String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
