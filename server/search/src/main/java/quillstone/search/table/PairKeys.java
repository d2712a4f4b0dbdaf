package quillstone.search.table;

import static quillstone.search.table.TextKeys.ABSENT;
import static quillstone.search.table.TextKeys.MAX_LOAD;

/** Finds the handle of a pair by those of its words, which are its slot's first long. */
public final class PairKeys {
  private static final int SLOT_INTS = 4;

  private final IntMemory memory;
  private final int start;
  private final int slots;
  private int count;

  PairKeys(IntMemory memory, int slots) {
    this.memory = memory;
    this.slots = slots;
    start = memory.allocateLines((long) SLOT_INTS * slots);
  }

  public int find(int first, int second) {
    return probe(first, second, false);
  }

  /** Loads the slot at which {@link #find} will start. */
  public int touch(int first, int second) {
    return memory.get(home(first, second));
  }

  int add(int first, int second) {
    return probe(first, second, true);
  }

  /** From 0 to 1, at which it takes no more. */
  double fill() {
    return count / (MAX_LOAD * slots);
  }

  private int probe(int first, int second, boolean adding) {
    long key = ((long) first << Integer.SIZE) | second;
    int slot = home(first, second);
    for (long found; (found = memory.getLong(slot)) != 0; ) {
      if (found == key) {
        return slot;
      }
      slot += SLOT_INTS;
      slot = slot == start + SLOT_INTS * slots ? start : slot;
    }
    if (!adding) {
      return ABSENT;
    }
    if (++count > MAX_LOAD * slots) {
      throw new TableFullException();
    }
    memory.setLong(slot, key);
    return slot;
  }

  private int home(int first, int second) {
    return start + SLOT_INTS * (int) Math.unsignedMultiplyHigh(TextKeys.hash(first, second), slots);
  }
}
