package quillstone.engine.match;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/**
 * The highest so many of some different numbers, none negative. It appends them, and cuts them down
 * now and then, which takes no branch that the processor could not predict. Owned by one thread at
 * a time.
 */
final class BestKeys {
  /** With a higher limit, it waits for a third as many keys again before it cuts them down. */
  private static final int MAX_PROMPT_LIMIT = 64;

  private final int limit;
  private long[] keys = new long[MAX_PROMPT_LIMIT];
  private int size;
  private long least = Long.MIN_VALUE;

  BestKeys(int limit) {
    this.limit = limit;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Whether it has a {@link #least} key. */
  boolean isFull() {
    return least != Long.MIN_VALUE;
  }

  /** As many keys as the limit are this high or higher. */
  long least() {
    return least;
  }

  void add(long key) {
    keys = ArrayUtil.grow(keys, size + 1);
    keys[size] = key;
    size += key > least ? 1 : 0;
  }

  /** True if the least key has risen. */
  boolean cutDown() {
    int slack = !isFull() ? 0 : limit > MAX_PROMPT_LIMIT ? limit / 3 : 1;
    if (size - slack < limit) {
      return false;
    }
    select();
    return true;
  }

  /** Gives up the best keys, in ascending order. */
  long[] drain() {
    if (size > limit) {
      select();
    }
    long[] sorted = Arrays.copyOf(keys, size);
    Arrays.sort(sorted);
    size = 0;
    least = Long.MIN_VALUE;
    return sorted;
  }

  /** Quickselect, with the highest keys first. */
  private void select() {
    long[] all = keys;
    for (int from = 0, to = size; to - from > 1; ) {
      int middle = (from + to) >>> 1;
      long pivot = all[middle];
      all[middle] = all[to - 1];
      int higher = from;
      for (int i = from; i < to - 1; i++) {
        long key = all[i];
        all[i] = all[higher];
        all[higher] = key;
        higher += (int) ((pivot - key) >>> 63);
      }
      all[to - 1] = all[higher];
      all[higher] = pivot;
      from = higher < limit - 1 ? higher + 1 : higher == limit - 1 ? to : from;
      to = higher > limit - 1 ? higher : to;
    }
    size = limit;
    least = all[limit - 1];
  }
}
