package quillstone.index.analysis;

import org.apache.lucene.util.BytesRef;
import quillstone.index.io.Prefetcher;

/**
 * Numbers terms from 0, in order of arrival. One thread adds. Others may read a {@link #snapshot}
 * meanwhile, which Lucene's {@code BytesRefHash} does not allow. Finding all but the longest terms
 * costs one cache miss.
 */
public final class TermTable {
  private static final int BATCH_TOKENS = 128;

  /** The numbers of some tokens' terms in one table, or negative ones for those that it lacked. */
  record Found(Object table, int[] numbers) {}

  /**
   * Open addressing, two longs a slot: the head of a term's {@link TermKeys}, then the tail above
   * the term's number plus one. The second is 0 in a free slot.
   */
  private long[] slots;

  private final TermList list;

  /** It is the same for a table and all its snapshots. */
  private final Object identity;

  public TermTable(int expectedTerms) {
    this(
        new long[Integer.highestOneBit(expectedTerms + 1) * 8],
        new TermList(expectedTerms),
        new Object());
  }

  private TermTable(long[] slots, TermList list, Object identity) {
    this.identity = identity;
    this.slots = slots;
    this.list = list;
  }

  /** The terms so far, for reading only. It shares the arrays, whose old entries never change. */
  public TermTable snapshot() {
    return new TermTable(slots, list.snapshot(), identity);
  }

  public TermList list() {
    return list;
  }

  /** The term's number, or a negative one if it is absent. */
  public int find(BytesRef text) {
    long head = TermKeys.head(text.bytes, text.offset, text.length);
    int tail = TermKeys.tail(text.bytes, text.offset, text.length);
    return probe(text.bytes, text.offset, text.length, TermKeys.hash(head, tail), head, tail);
  }

  /** Asks for what {@link #find} will read. */
  public void prefetch(BytesRef text, Prefetcher prefetcher) {
    long head = TermKeys.head(text.bytes, text.offset, text.length);
    int tail = TermKeys.tail(text.bytes, text.offset, text.length);
    prefetcher.add(slots, home(TermKeys.hash(head, tail), slots));
  }

  /** The term's number, which is the next one if the term is new. */
  private int add(BytesRef text) {
    long head = TermKeys.head(text.bytes, text.offset, text.length);
    int tail = TermKeys.tail(text.bytes, text.offset, text.length);
    int found = probe(text.bytes, text.offset, text.length, TermKeys.hash(head, tail), head, tail);
    if (found >= 0) {
      return found;
    }
    slots[-1 - found] = head;
    slots[-found] = (long) tail << Integer.SIZE | (list.size() + 1L);
    int term = list.append(text);
    if (list.size() * 4 > slots.length) {
      slots = doubled(slots);
    }
    return term;
  }

  /**
   * Does most of the work of {@link #addAll} beforehand. Many threads can do so at once in
   * snapshots, and leave the one that adds only the new terms.
   */
  public void lookUpAll(TokenList tokens) {
    tokens.found = new Found(identity, findAll(tokens));
  }

  /** Adds every token, and returns their terms' numbers. */
  public int[] addAll(TokenList tokens) {
    Found found = tokens.found;
    tokens.found = null;
    int[] numbers = found != null && found.table.equals(identity) ? found.numbers : findAll(tokens);
    var view = new BytesRef();
    for (int token = 0; token < numbers.length; token++) {
      if (numbers[token] < 0) {
        numbers[token] = add(tokens.textOf(token, view));
      }
    }
    return numbers;
  }

  private int[] findAll(TokenList tokens) {
    int[] numbers = new int[tokens.length()];
    long[] keys = new long[2 * Math.min(BATCH_TOKENS, numbers.length)];
    for (int from = 0; from < numbers.length; from += BATCH_TOKENS) {
      findBatch(tokens, from, Math.min(BATCH_TOKENS, numbers.length - from), keys, numbers);
    }
    return numbers;
  }

  /** The slots are first loaded in a loop so short that the processor overlaps the cache misses. */
  private void findBatch(TokenList tokens, int from, int count, long[] keys, int[] numbers) {
    byte[] text = tokens.bytes;
    for (int i = 0; i < count; i++) {
      int start = tokens.startOf(from + i);
      int length = tokens.lengthOf(from + i);
      keys[2 * i] = TermKeys.head(text, start, length);
      keys[2 * i + 1] = TermKeys.tail(text, start, length);
      numbers[from + i] = TermKeys.hash(keys[2 * i], (int) keys[2 * i + 1]);
    }
    long loaded = 0;
    for (int i = 0; i < count; i++) {
      loaded += slots[home(numbers[from + i], slots)];
    }
    Prefetcher.keep((int) loaded);
    for (int i = 0; i < count; i++) {
      int start = tokens.startOf(from + i);
      int length = tokens.lengthOf(from + i);
      numbers[from + i] =
          probe(text, start, length, numbers[from + i], keys[2 * i], (int) keys[2 * i + 1]);
    }
  }

  public long heapBytes() {
    return 8L * slots.length + list.heapBytes();
  }

  /** The term's number, or minus one minus the index of the free slot where it would go. */
  private int probe(byte[] text, int start, int length, int hash, long head, int tail) {
    for (int at = home(hash, slots); ; at = (at + 2) & (slots.length - 1)) {
      long second = slots[at + 1];
      if (second == 0) {
        return -1 - at;
      }
      int term = (int) second - 1;
      if (slots[at] == head
          && tailOf(second) == tail
          && term < list.size()
          && (TermKeys.isSpelled(tail) || list.hasText(term, text, start, length))) {
        return term;
      }
    }
  }

  /** A slot's place rises with its hash, so this reads and writes from front to back. */
  private static long[] doubled(long[] old) {
    long[] slots = new long[old.length * 2];
    for (int from = 0; from < old.length; from += 2) {
      if (old[from + 1] != 0) {
        int at = home(TermKeys.hash(old[from], tailOf(old[from + 1])), slots);
        while (slots[at + 1] != 0) {
          at = (at + 2) & (slots.length - 1);
        }
        slots[at] = old[from];
        slots[at + 1] = old[from + 1];
      }
    }
    return slots;
  }

  private static int tailOf(long second) {
    return (int) (second >>> Integer.SIZE);
  }

  private static int home(int hash, long[] slots) {
    return (int) ((Integer.toUnsignedLong(hash) * slots.length) >>> Integer.SIZE) & ~1;
  }
}
