package quillstone.engine.buffer;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.ListPostings;
import quillstone.engine.segment.Positions;

/**
 * One term's postings in the write buffer, as a snapshot sees them.
 *
 * <p>A term has one array: the count, the highest impact, and then for each posting its entry and
 * its position. A posting with several has instead the complement of an index into the field's
 * <em>repeats</em>, where its frequency and positions stand. The writer goes on appending to it, or
 * to a longer copy, while it is read. So the array and its count are stored with release and loaded
 * with acquire.
 *
 * <p>A term gets that array only with its second posting. Its first stands among the field's
 * <em>firsts</em>, as one long. Most terms occur once, and in tables of numbers nearly all, so an
 * object for each would be most of what a collection has to copy.
 */
final class GrowingPostings extends ListPostings {
  private static final VarHandle LISTS = MethodHandles.arrayElementVarHandle(int[][].class);
  private static final VarHandle INTS = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int COUNT = 0;
  private static final int MAX_IMPACT = 1;
  private static final int HEADER = 2;
  private static final int STRIDE = 2;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int[] NO_REPEATS = new int[0];

  private final int[] list;
  private final int[] repeats;

  private GrowingPostings(int[] list, int size, int[] repeats) {
    super(size, list[MAX_IMPACT]);
    this.list = list;
    this.repeats = repeats;
  }

  /** The term's postings in the first so many documents. */
  static GrowingPostings of(long[] firsts, int[][] lists, int term, int docs, int[] repeats) {
    int[] list = (int[]) LISTS.getAcquire(lists, term);
    if (list == null) {
      return new GrowingPostings(listOf(firsts[term], 1), 1, repeats);
    }
    int size = (int) INTS.getAcquire(list, COUNT);
    while (docOf(list[slot(size - 1)]) >= docs) {
      size--;
    }
    return new GrowingPostings(list, size, repeats);
  }

  /** The postings of one term's occurrences, each a document above a position, in order. */
  static GrowingPostings of(long[] occurrences, int from, int to, byte[] norms, ImpactScale scale) {
    int count = 1;
    for (int i = from + 1; i < to; i++) {
      count += Long.signum((occurrences[i] ^ occurrences[i - 1]) >>> Integer.SIZE);
    }
    int[] list = new int[slot(count)];
    if (count == to - from) {
      for (int rank = 0; rank < count; rank++) {
        long occurrence = occurrences[from + rank];
        set(list, rank, (int) (occurrence >>> Integer.SIZE), 1, (int) occurrence, norms, scale);
      }
      return new GrowingPostings(list, count, NO_REPEATS);
    }
    // Every posting goes among the repeats here, which spares a branch on each occurrence.
    int[] repeats = new int[count + to - from];
    int rank = 0;
    for (int i = from; i < to; i++) {
      repeats[i - from + rank + 1] = (int) occurrences[i];
      list[slot(rank)] = i + 1;
      rank += Long.signum((occurrences[i] ^ occurrences[Math.min(i + 1, to - 1)]) >>> Integer.SIZE);
    }
    for (int each = 0, start = from; each < count; each++) {
      int frequency = list[slot(each)] - start;
      int place = start - from + each;
      repeats[place] = frequency;
      set(list, each, (int) (occurrences[start] >>> Integer.SIZE), frequency, ~place, norms, scale);
      start += frequency;
    }
    return new GrowingPostings(list, count, repeats);
  }

  /** Loads the lists of the known terms in a loop so short that the cache misses overlap. */
  static int touch(int[][] lists, int[] terms, int known) {
    int touched = 0;
    for (int i = 0; i < terms.length && known > 0; i++) {
      int[] list = lists[Math.min(terms[i], known - 1)];
      touched += list == null ? 0 : list[COUNT];
    }
    return touched;
  }

  /** A term's first posting, as it stands among the firsts. */
  static long first(int entry, int position) {
    return (long) entry << Integer.SIZE | Integer.toUnsignedLong(position);
  }

  /** Adds a posting other than the term's first, and returns by how many bytes the heap grew. */
  static int append(long[] firsts, int[][] lists, int term, int entry, int position) {
    int[] list = lists[term];
    int count = list == null ? 1 : list[COUNT];
    int grown = 0;
    if (list == null || slot(count) == list.length) {
      list = list == null ? listOf(firsts[term], 3) : Arrays.copyOf(list, slot(count * 2 + 1));
      LISTS.setRelease(lists, term, list);
      grown = count == 1 ? ARRAY_HEADER_BYTES + 4 * list.length : 4 * STRIDE * (count + 1);
    }
    list[slot(count)] = entry;
    list[slot(count) + 1] = position;
    list[MAX_IMPACT] = Math.max(list[MAX_IMPACT], impactOf(entry));
    INTS.setRelease(list, COUNT, count + 1);
    return grown;
  }

  @Override
  protected int entry(int rank) {
    return list[slot(rank)];
  }

  @Override
  public Positions positions() {
    return new Positions() {
      private int position;

      @Override
      public int seek(int rank) {
        position = list[slot(rank) + 1];
        return position >= 0 ? 1 : repeats[~position];
      }

      @Override
      public long mark() {
        return position;
      }

      @Override
      public void reset(long mark) {
        position = (int) mark;
      }

      @Override
      public int at(int index) {
        return position >= 0 ? position : repeats[~position + 1 + index];
      }
    };
  }

  private static void set(
      int[] list, int rank, int doc, int frequency, int position, byte[] norms, ImpactScale scale) {
    int impact = scale.impact(frequency, Byte.toUnsignedInt(norms[doc]));
    list[slot(rank)] = entryOf(doc, impact);
    list[slot(rank) + 1] = position;
    list[MAX_IMPACT] = Math.max(list[MAX_IMPACT], impact);
  }

  private static int[] listOf(long first, int capacity) {
    int[] list = new int[slot(capacity)];
    int entry = (int) (first >>> Integer.SIZE);
    list[COUNT] = 1;
    list[MAX_IMPACT] = impactOf(entry);
    list[slot(0)] = entry;
    list[slot(0) + 1] = (int) first;
    return list;
  }

  private static int slot(int rank) {
    return HEADER + rank * STRIDE;
  }
}
