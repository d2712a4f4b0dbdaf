package quillstone.bench.check;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;

/**
 * How often one field of one document holds each of the terms of interest, which are numbered by
 * <em>slot</em>. Reused from document to document by one thread.
 */
final class TermCounts {
  private final IntIntHashMap slots;
  private final int[] counts;
  private final IntArrayList present = new IntArrayList();
  private int[] text = new int[0];

  TermCounts(IntIntHashMap slots) {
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
      int slot = slots.getOrDefault(term, -1);
      if (slot >= 0 && counts[slot]++ == 0) {
        present.add(slot);
      }
    }
    return this;
  }

  int length() {
    return text.length;
  }

  int count(int slot) {
    return counts[slot];
  }

  /** The slots whose count is not zero. */
  int[] present() {
    return present.toArray();
  }

  /** At how many positions the phrase starts. */
  int occurrences(int[] phrase) {
    int found = 0;
    for (int start = 0; start + phrase.length <= text.length; start++) {
      int matched = 0;
      while (matched < phrase.length && text[start + matched] == phrase[matched]) {
        matched++;
      }
      found += matched == phrase.length ? 1 : 0;
    }
    return found;
  }
}
