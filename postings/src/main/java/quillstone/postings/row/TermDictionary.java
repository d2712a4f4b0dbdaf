package quillstone.postings.row;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * Numbers the terms of all fields from 0, in order of arrival. One thread adds. Others may read a
 * {@link #snapshot} meanwhile, which Lucene's {@code BytesRefHash} does not allow.
 */
public final class TermDictionary {
  public static final int ABSENT = -1;

  /** For each term: its hash, its field, and where its bytes start. The next term's end them. */
  private static final int STRIDE = 3;

  /** Open addressing. A slot holds a hash above a term's number plus one, or 0 if it is free. */
  private long[] slots;

  private int[] entries;
  private byte[] bytes;
  private int size;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  public TermDictionary(int expectedTerms) {
    this(
        new long[Integer.highestOneBit(expectedTerms + 1) * 4],
        new int[(expectedTerms + 2) * STRIDE],
        new byte[(expectedTerms + 1) * 8],
        0);
  }

  private TermDictionary(long[] slots, int[] entries, byte[] bytes, int size) {
    this.slots = slots;
    this.entries = entries;
    this.bytes = bytes;
    this.size = size;
  }

  /** The seed differs in each process, so that no client can prepare terms that collide. */
  public static int hash(int field, BytesRef text) {
    return StringHelper.murmurhash3_x86_32(text, StringHelper.GOOD_FAST_HASH_SEED + field);
  }

  /** The terms so far, for reading only. It shares the arrays, whose old entries never change. */
  public TermDictionary snapshot() {
    return new TermDictionary(slots, entries, bytes, size);
  }

  public int size() {
    return size;
  }

  public int hashOf(int term) {
    return entries[term * STRIDE];
  }

  public int fieldOf(int term) {
    return entries[term * STRIDE + 1];
  }

  /** Points {@code view} at the term's bytes, and returns it. */
  public BytesRef textOf(int term, BytesRef view) {
    view.bytes = bytes;
    view.offset = start(term);
    view.length = start(term + 1) - view.offset;
    return view;
  }

  /** The term's number, or {@link #ABSENT}. */
  public int find(int field, BytesRef text, int hash) {
    return findAbove(ABSENT, field, text, hash);
  }

  /** The term's number, which is the old {@link #size} if the term is new. */
  public int add(int field, BytesRef text, int hash) {
    int found = find(field, text, hash);
    return found != ABSENT ? found : append(field, text, hash);
  }

  /** The greatest number of a term that {@link #append} may have repeated, or {@link #ABSENT}. */
  public int findLast(int field, BytesRef text, int hash) {
    int last = ABSENT;
    for (int term; (term = findAbove(last, field, text, hash)) != ABSENT; ) {
      last = term;
    }
    return last;
  }

  /** Gives the term the next number, even if it already has one. */
  public int append(int field, BytesRef text, int hash) {
    int start = start(size);
    int end = Math.addExact(start, text.length);
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.addExact(end, end / 2));
    }
    System.arraycopy(text.bytes, text.offset, bytes, start, text.length);
    if ((size + 2) * STRIDE > entries.length) {
      entries = Arrays.copyOf(entries, (size + size / 2 + 2) * STRIDE);
    }
    entries[size * STRIDE] = hash;
    entries[size * STRIDE + 1] = field;
    entries[(size + 1) * STRIDE + 2] = end;
    place(size++);
    if (size * 2 > slots.length) {
      slots = new long[slots.length * 2];
      for (int term = 0; term < size; term++) {
        place(term);
      }
    }
    return size - 1;
  }

  /** Adds a term of another dictionary, with {@code view} as scratch. */
  public int add(TermDictionary other, int term, BytesRef view) {
    return add(other.fieldOf(term), other.textOf(term, view), other.hashOf(term));
  }

  /**
   * Adds every term of another dictionary, and returns their numbers here. A look-up in a large
   * dictionary waits for three cache misses in a row. Each step is first taken for all the terms,
   * in a loop short enough that the processor overlaps their misses.
   */
  public int[] addAll(TermDictionary other) {
    int[] numbers = new int[other.size];
    int loaded = 0;
    for (int term = 0; term < numbers.length; term++) {
      loaded += touchSlot(other.hashOf(term));
    }
    for (int term = 0; term < numbers.length; term++) {
      numbers[term] = Math.max(0, guess(other.hashOf(term)));
    }
    for (int guess : numbers) {
      loaded += touchEntry(guess);
    }
    for (int guess : numbers) {
      loaded += touchText(guess);
    }
    touched = loaded;
    var view = new BytesRef();
    for (int term = 0; term < numbers.length; term++) {
      numbers[term] = add(other, term, view);
    }
    return numbers;
  }

  /** The first term with this hash, or {@link #ABSENT}. It reads only slots. */
  public int guess(int hash) {
    int mask = slots.length - 1;
    long slot;
    int at = hash & mask;
    while ((slot = slots[at]) != 0 && (int) (slot >>> 32) != hash) {
      at = (at + 1) & mask;
    }
    return (int) slot <= size ? (int) slot - 1 : ABSENT;
  }

  /** Like the next two, it only starts a load. Keep the result, or the compiler drops the load. */
  public int touchSlot(int hash) {
    return (int) slots[hash & (slots.length - 1)];
  }

  public int touchEntry(int term) {
    return fieldOf(term) + start(term + 1);
  }

  public int touchText(int term) {
    return bytes[Math.min(start(term), bytes.length - 1)];
  }

  public long bytesUsed() {
    return 8L * slots.length + 4L * entries.length + bytes.length;
  }

  private int findAbove(int floor, int field, BytesRef text, int hash) {
    int mask = slots.length - 1;
    long slot;
    for (int at = hash & mask; (slot = slots[at]) != 0; at = (at + 1) & mask) {
      int term = (int) slot - 1;
      if ((int) (slot >>> 32) == hash && term > floor && term < size && holds(term, field, text)) {
        return term;
      }
    }
    return ABSENT;
  }

  private int start(int term) {
    return entries[term * STRIDE + 2];
  }

  private boolean holds(int term, int field, BytesRef text) {
    return fieldOf(term) == field
        && Arrays.equals(
            bytes,
            start(term),
            start(term + 1),
            text.bytes,
            text.offset,
            text.offset + text.length);
  }

  private void place(int term) {
    int mask = slots.length - 1;
    int at = hashOf(term) & mask;
    while (slots[at] != 0) {
      at = (at + 1) & mask;
    }
    slots[at] = (long) hashOf(term) << 32 | (term + 1);
  }
}
