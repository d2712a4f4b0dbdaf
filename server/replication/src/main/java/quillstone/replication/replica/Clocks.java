package quillstone.replication.replica;

import java.util.List;
import quillstone.model.document.Key;

/**
 * The logical clocks from which stamps are made. Ids share a clock by hash, so writes of different
 * ids seldom spoil each other's guess. They are not durable, as a restart begins a higher view.
 */
final class Clocks {
  private final long[] slots;

  /** The highest of the writes that were cleared, or told only that their clock is low. */
  private final long[] cleared;

  private long highest;

  Clocks(int slotCount) {
    slots = new long[slotCount];
    cleared = new long[slotCount];
  }

  /** Raises the keys' clocks to at least the given one, and returns the highest from before. */
  long raise(List<Key> keys, long clock) {
    long before = 0;
    for (Key key : keys) {
      before = Math.max(before, of(key));
    }
    keys.forEach(key -> raise(key, clock));
    return before;
  }

  void raise(Key key, long clock) {
    slots[slotOf(key)] = Math.max(of(key), clock);
    highest = Math.max(highest, clock);
  }

  /** Notes that a write of the id may go ahead with that clock. */
  void noteCleared(Key key, long clock) {
    raise(key, clock);
    cleared[slotOf(key)] = Math.max(clearedOf(key), clock);
  }

  long clearedOf(Key key) {
    return cleared[slotOf(key)];
  }

  long of(Key key) {
    return slots[slotOf(key)];
  }

  long highest() {
    return highest;
  }

  private int slotOf(Key key) {
    return Math.floorMod(key.id().hashCode(), slots.length);
  }
}
