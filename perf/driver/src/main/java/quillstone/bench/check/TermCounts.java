package quillstone.bench.check;

import com.carrotsearch.hppc.IntArrayList;

/**
 * How often one field of one document holds each of some {@link TermSlots}. Reused from document to
 * document by one thread.
 */
final class TermCounts {
  private final TermSlots slots;
  private final int[] counts;
  private final IntArrayList present = new IntArrayList();
  private int[] text = new int[0];

  TermCounts(TermSlots slots) {
    this.slots = slots;
    this.counts = new int[slots.size()];
  }

  TermCounts read(int[] terms) {
    for (int i = 0; i < present.size(); i++) {
      counts[present.get(i)] = 0;
    }
    present.elementsCount = 0;
    text = terms;
    for (int term : terms) {
      for (int slot : slots.filledBy(term)) {
        if (counts[slot]++ == 0) {
          present.add(slot);
        }
      }
    }
    return this;
  }

  int[] text() {
    return text;
  }

  int count(int slot) {
    return counts[slot];
  }

  /** The slots whose count is not zero. */
  int[] present() {
    return present.toArray();
  }
}
