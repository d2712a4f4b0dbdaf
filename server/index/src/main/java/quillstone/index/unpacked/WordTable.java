package quillstone.index.unpacked;

import quillstone.index.segment.HashedTerm;

/**
 * A hash table of the words that are {@linkplain HashedTerm#isShort short} enough to be their own
 * keys. A slot is half a cache line.
 */
record WordTable(IntMemory memory, int start, int slots) {
  static final int SLOT_INTS = 8;

  // A slot's ints after the head and the tail of its word.
  /** The list's size above its highest impact. It is 0 in a free slot. */
  static final int SUMMARY = 4;

  static final int LIST = 5;
  static final int AIDS = 6;

  /** The word's {@link FollowerTable}, or 0 if it has none. */
  static final int FOLLOWERS = 7;

  private static final int TAIL = 2;

  /** With two slots in a line, most searches end in the first line. */
  static WordTable allocate(IntAllocator allocator, int words) {
    int slots = 2 * words + 2;
    return new WordTable(
        allocator.memory, allocator.allocateLines((long) slots * SLOT_INTS), slots);
  }

  /** The first slot of the line at which the search for a word starts. */
  int home(HashedTerm word) {
    return start
        + ((int) (((word.keyHash() >>> Integer.SIZE) * slots) >>> Integer.SIZE) & -2) * SLOT_INTS;
  }

  /** The word's slot, or else the free one that it would take. */
  int slotOf(HashedTerm word) {
    int slot = home(word);
    while (((memory.getLong(slot) ^ word.head()) | (memory.getLong(slot + TAIL) ^ word.tail())) != 0
        && memory.get(slot + SUMMARY) != 0) {
      slot = slot + SLOT_INTS == start + slots * SLOT_INTS ? start : slot + SLOT_INTS;
    }
    return slot;
  }

  /** Returns the slot of a new word. */
  int add(HashedTerm word, int summary, int list, int aids) {
    int slot = slotOf(word);
    memory.setLong(slot, word.head());
    memory.setLong(slot + TAIL, word.tail());
    memory.set(slot + SUMMARY, summary);
    memory.set(slot + LIST, list);
    memory.set(slot + AIDS, aids);
    return slot;
  }
}
