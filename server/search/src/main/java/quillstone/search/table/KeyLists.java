package quillstone.search.table;

import java.lang.invoke.VarHandle;

/**
 * The keys' lists. A <em>head</em> is one long with a list's address, length and highest impact.
 *
 * <p>Invariant: what a head describes never changes. A posting is stored before the head that
 * counts it, and a list that runs out of room is copied. Its room ends at the first int that is not
 * 0, so everything that is allocated among lists starts with such an int.
 */
public final class KeyLists {
  public static final int IMPACT_BITS = 8;
  public static final int MAX_IMPACT = (1 << IMPACT_BITS) - 1;

  /** Where a slot has its head. */
  private static final int HEAD = 2;

  private static final int DENSE = 1 << IMPACT_BITS;
  private static final int COUNT_SHIFT = IMPACT_BITS + 1;
  private static final int MIN_DENSE = 64;

  private final IntMemory memory;
  final int capacity;
  private final int firstDocs;

  /** The lists are of so many documents at first, and of the capacity at most. */
  KeyLists(IntMemory memory, int capacity, int firstDocs) {
    this.firstDocs = firstDocs;
    this.memory = memory;
    this.capacity = capacity;
  }

  public static int addressOf(long head) {
    return (int) (head >>> Integer.SIZE);
  }

  public static int countOf(long head) {
    return (int) head >>> COUNT_SHIFT;
  }

  public static int maxImpactOf(long head) {
    return (int) head & MAX_IMPACT;
  }

  /** A reader needs an acquiring fence before it follows the head. */
  public long head(int handle) {
    return memory.getLong(handle + HEAD);
  }

  /** The address of each document's impact as a byte, or 0 if the key is not dense. */
  public int denseOf(long head) {
    return memory.get((addressOf(head) - 1) & -((int) (head >> IMPACT_BITS) & 1));
  }

  /**
   * Loads the first lines of a list that is not dense. It has no branch, so such misses overlap.
   */
  public int touchStart(long head) {
    int sparse = ((int) (head >> IMPACT_BITS) & 1) - 1;
    int start = addressOf(head) & sparse;
    int count = countOf(head) & sparse;
    return memory.get(start)
        + memory.get(start + Math.min(count, IntMemory.LINE_INTS))
        + memory.get(start + Math.min(count, 2 * IntMemory.LINE_INTS))
        + memory.get(start + Math.min(count, 3 * IntMemory.LINE_INTS));
  }

  /** Counts postings that are to come. Until the first does, the count stands for the address. */
  void expect(int handle, int more) {
    memory.setLong(
        handle + HEAD, (long) Math.min(firstDocs, expected(handle) + more) << Integer.SIZE);
  }

  int expected(int handle) {
    return addressOf(head(handle));
  }

  /** A key becomes dense if it expects one in so many of the first documents. */
  void add(int handle, int doc, int impact, int denseOneIn) {
    long head = head(handle);
    int count = countOf(head);
    int end = addressOf(head) + count;
    if (count == 0) {
      head = open(Math.max(1, end), denseOneIn);
    } else if (end == memory.top() || memory.get(end) != 0) {
      head = move(head);
    }
    memory.set(addressOf(head) + count, (doc << IMPACT_BITS) | impact);
    if ((head & DENSE) != 0) {
      memory.setByte(denseOf(head), doc, impact);
    }
    VarHandle.releaseFence();
    memory.setLong(
        handle + HEAD, head + (1 << COUNT_SHIFT) + Math.max(0, impact - maxImpactOf(head)));
  }

  /** Loads the place of the key's next posting. */
  int touchEnd(int handle) {
    long head = head(handle);
    return memory.get(addressOf(head) + countOf(head));
  }

  private long open(int expected, int denseOneIn) {
    int dense = 0;
    if (expected >= MIN_DENSE && expected * denseOneIn >= firstDocs) {
      dense = memory.allocate(2 + capacity / Integer.BYTES) + 1;
      memory.set(dense - 1, -1);
    }
    return allocate(expected + expected * 3 / 8, dense);
  }

  private long move(long head) {
    int count = countOf(head);
    long moved = allocate(count + count / 2 + 2, denseOf(head));
    memory.copy(addressOf(head), addressOf(moved), count);
    return moved | (int) head;
  }

  private long allocate(int room, int dense) {
    if (dense == 0) {
      return (long) memory.allocate(room) << Integer.SIZE;
    }
    int start = memory.allocate(room + 1L);
    memory.set(start, dense);
    return ((start + 1L) << Integer.SIZE) | DENSE;
  }
}
