package quillstone.postings.row;

import org.apache.lucene.util.BytesRef;

/**
 * Numbers the terms of all fields from 0, in order of arrival. One thread adds. Others may read a
 * {@link #snapshot} meanwhile, which Lucene's {@code BytesRefHash} does not allow. Finding all but
 * the longest terms costs one cache miss.
 */
public final class TermDictionary {
  public static final int ABSENT = -1;

  private static final long NUMBER_MASK = (1L << TermKeys.FREE_BITS) - 1;

  /**
   * Open addressing, two longs a slot: the head of a term's {@link TermKeys}, then the tail with
   * the term's number plus one. The second is 0 in a free slot.
   */
  private long[] slots;

  private final TermList list;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  public TermDictionary(int expectedTerms) {
    this(new long[Integer.highestOneBit(expectedTerms + 1) * 8], new TermList(expectedTerms));
  }

  private TermDictionary(long[] slots, TermList list) {
    this.slots = slots;
    this.list = list;
  }

  /** It differs in each process. */
  public static int hash(int field, BytesRef text) {
    return TermKeys.hash(
        TermKeys.head(field, text.bytes, text.offset, text.length),
        TermKeys.tail(field, text.bytes, text.offset, text.length));
  }

  /** The terms so far, for reading only. It shares the arrays, whose old entries never change. */
  public TermDictionary snapshot() {
    return new TermDictionary(slots, list.snapshot());
  }

  /** The terms by number, for reading only. */
  public TermList list() {
    return list;
  }

  public int size() {
    return list.size();
  }

  public int fieldOf(int term) {
    return list.fieldOf(term);
  }

  /** Points {@code view} at the term's bytes, and returns it. */
  public BytesRef textOf(int term, BytesRef view) {
    return list.textOf(term, view);
  }

  /** The term's number, or {@link #ABSENT}. */
  public int find(int field, BytesRef text, int hash) {
    long head = TermKeys.head(field, text.bytes, text.offset, text.length);
    long tail = TermKeys.tail(field, text.bytes, text.offset, text.length);
    return Math.max(ABSENT, probe(field, text, hash, head, tail));
  }

  /** The term's number, which is the old {@link #size} if the term is new. */
  public int add(int field, BytesRef text, int hash) {
    long head = TermKeys.head(field, text.bytes, text.offset, text.length);
    long tail = TermKeys.tail(field, text.bytes, text.offset, text.length);
    int found = probe(field, text, hash, head, tail);
    if (found >= 0) {
      return found;
    }
    slots[-1 - found] = head;
    slots[-found] = tail | (size() + 1);
    int term = list.append(field, text, hash);
    if (size() * 4 > slots.length) {
      slots = doubled(slots);
    }
    return term;
  }

  /** Adds a term of another dictionary, with {@code view} as scratch. */
  public int add(TermDictionary other, int term, BytesRef view) {
    return add(other.fieldOf(term), other.textOf(term, view), other.list.hashOf(term));
  }

  /**
   * Adds every term of another dictionary, and returns their numbers here. Their slots are first
   * loaded in a loop so short that the processor overlaps the cache misses.
   */
  public int[] addAll(TermDictionary other) {
    int[] numbers = new int[other.size()];
    int loaded = 0;
    for (int term = 0; term < numbers.length; term++) {
      loaded += guess(other.list.hashOf(term));
    }
    touched = loaded;
    var view = new BytesRef();
    for (int term = 0; term < numbers.length; term++) {
      numbers[term] = add(other, term, view);
    }
    return numbers;
  }

  /** The term in this hash's first slot, or {@link #ABSENT}. It may be newer than a snapshot. */
  public int guess(int hash) {
    return (int) (slots[home(hash, slots) + 1] & NUMBER_MASK) - 1;
  }

  public long bytesUsed() {
    return 8L * slots.length + list.bytesUsed();
  }

  /** The term's number, or minus one minus the index of the free slot where it would go. */
  private int probe(int field, BytesRef text, int hash, long head, long tail) {
    for (int at = home(hash, slots); ; at = (at + 2) & (slots.length - 1)) {
      long second = slots[at + 1];
      if (second == 0) {
        return -1 - at;
      }
      int term = (int) (second & NUMBER_MASK) - 1;
      if (((slots[at] ^ head) | ((second & ~NUMBER_MASK) ^ tail)) == 0
          && term < size()
          && (TermKeys.isSpelled(field, text.length) || holds(term, field, text))) {
        return term;
      }
    }
  }

  /** A slot's place rises with its hash, so this reads and writes from front to back. */
  private static long[] doubled(long[] old) {
    long[] slots = new long[old.length * 2];
    for (int from = 0; from < old.length; from += 2) {
      if (old[from + 1] != 0) {
        int at = home(TermKeys.hash(old[from], old[from + 1] & ~NUMBER_MASK), slots);
        while (slots[at + 1] != 0) {
          at = (at + 2) & (slots.length - 1);
        }
        slots[at] = old[from];
        slots[at + 1] = old[from + 1];
      }
    }
    return slots;
  }

  private static int home(int hash, long[] slots) {
    return (int) ((Integer.toUnsignedLong(hash) * slots.length) >>> Integer.SIZE) & ~1;
  }

  private boolean holds(int term, int field, BytesRef text) {
    return fieldOf(term) == field && textOf(term, new BytesRef()).bytesEquals(text);
  }
}
