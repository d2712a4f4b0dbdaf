package quillstone.replication.storage;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Key;
import quillstone.replication.message.Occupant;
import quillstone.replication.message.Request.ExistenceClaim;

/**
 * Says which of the writes that compete to change an id's occupant goes next. That affects only how
 * long they take.
 *
 * <p>Every replica hears every waiting write, so all choose the same, and two are not each cleared
 * by one. After a change, the writes that would have made the same need make none, and get time to
 * go together. Otherwise puts and deletes would pass one at a time, each undoing the last.
 */
final class ExistenceTurns {
  /** Every write that still waits has asked again by then. */
  private static final long TURN_NANOS = ExistenceClaim.LONGEST_PAUSE_NANOS * 5 / 4;

  /**
   * @param next null while no write may change the occupant
   */
  private record Turn(@Nullable ExistenceClaim next, long untilNanos) {}

  /** In the order in which they end. */
  private final SequencedMap<Key, Turn> turns = new LinkedHashMap<>();

  /** Whether a claim that would change the occupant has to wait. */
  boolean isAnothers(Key key, ExistenceClaim claim, Occupant present, long nowNanos) {
    while (!turns.isEmpty() && turns.firstEntry().getValue().untilNanos - nowNanos <= 0) {
      turns.pollFirstEntry();
    }
    Turn turn = turns.get(key);
    return turn != null
        && (turn.next == null
            || (!turn.next.leaves().equals(present)
                && turn.next.stamp().unique() < claim.stamp().unique()));
  }

  /** Notes that a claim which {@linkplain #isAnothers has the turn} must wait all the same. */
  void keepFor(Key key, ExistenceClaim claim, long nowNanos) {
    turns.putLast(key, new Turn(claim, nowNanos + TURN_NANOS));
  }

  /** Notes that a write has changed the occupant. */
  void changed(Key key, Occupant present, long nowNanos) {
    Turn turn = turns.get(key);
    if (turn != null && turn.next != null && turn.next.leaves().equals(present)) {
      turns.putLast(key, new Turn(null, nowNanos + TURN_NANOS));
    }
  }
}
