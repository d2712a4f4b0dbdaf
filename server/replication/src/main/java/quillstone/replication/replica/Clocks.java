package quillstone.replication.replica;

import java.util.List;
import quillstone.model.document.Key;

/**
 * The logical clocks from which stamps are made. Ids share a clock by hash, so writes of different
 * ids seldom spoil each other's guess. They are not durable, as a restart begins a higher view.
 */
final class Clocks {
  private final long[] slots;
  private long highest;

  Clocks(int slotCount) {
    slots = new long[slotCount];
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
