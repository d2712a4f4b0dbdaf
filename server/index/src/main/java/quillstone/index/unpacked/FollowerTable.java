package quillstone.index.unpacked;

/**
 * A hash table of the words that follow one word. It is named by an int: its first cache line above
 * the logarithm of its slots.
 *
 * <p>A slot has the offset of the follower's list, which no other word has, and then the pair's
 * postings. Most pairs have one, which stands there. For the others it is minus the offset of a
 * header, which the entries follow: the size above the highest impact, and for a long list the
 * offset of its aids.
 */
final class FollowerTable {
  static final int SLOT_INTS = 2;
  static final int POSTINGS = 1;

  private static final int LOG_BITS = 5;
  private static final int MIN_SLOTS = IntMemory.LINE_INTS / SLOT_INTS;

  private FollowerTable() {}

  /** It is at most seven eighths full. */
  static int allocate(IntAllocator allocator, int followers) {
    int slots = Math.max(MIN_SLOTS, 2 * Integer.highestOneBit(followers + followers / 7));
    int line = allocator.allocateLines((long) slots * SLOT_INTS) / IntMemory.LINE_INTS;
    return line << LOG_BITS | Integer.numberOfTrailingZeros(slots);
  }

  static int headerInts(int size) {
    return size > ListAids.MAX_UNAIDED ? 2 : 1;
  }

  /** The follower's slot, or else the free one that it would take, whose ints are 0. */
  static int slotOf(IntMemory memory, int table, int follower) {
    int start = (table >>> LOG_BITS) * IntMemory.LINE_INTS;
    // A shift takes only the lowest bits of its distance.
    int mask = (1 << table) - 1;
    for (int at = (follower * 0x9E3779B9) >>> -table; ; at = (at + 1) & mask) {
      int held = memory.get(start + at * SLOT_INTS);
      if (held == follower || held == 0) {
        return start + at * SLOT_INTS;
      }
    }
  }
}
