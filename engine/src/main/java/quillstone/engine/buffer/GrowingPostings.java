package quillstone.engine.buffer;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import quillstone.engine.segment.ListPostings;
import quillstone.engine.segment.Positions;

/**
 * One term's postings in the write buffer, as a snapshot sees them.
 *
 * <p>A term has one array: the count, the highest impact, and then for each posting its entry and
 * the term's number in that document. The writer goes on appending to it, or to a longer copy,
 * while it is read. So the array and its count are stored with release and loaded with acquire.
 */
final class GrowingPostings extends ListPostings {
  /** One document's positions, as the analyzer grouped them. */
  record Occurrences(int[] starts, int[] positions) {}

  private static final VarHandle LISTS = MethodHandles.arrayElementVarHandle(int[][].class);
  private static final VarHandle INTS = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int COUNT = 0;
  private static final int MAX_IMPACT = 1;
  private static final int HEADER = 2;
  private static final int STRIDE = 2;
  private static final int ARRAY_HEADER_BYTES = 16;

  private final int[] list;
  private final Occurrences[] occurrences;

  private GrowingPostings(int[] list, int size, Occurrences[] occurrences) {
    super(size, list[MAX_IMPACT]);
    this.list = list;
    this.occurrences = occurrences;
  }

  /** The term's postings in the first so many documents. */
  static GrowingPostings of(int[][] lists, int term, int docs, Occurrences[] occurrences) {
    int[] list = (int[]) LISTS.getAcquire(lists, term);
    int size = (int) INTS.getAcquire(list, COUNT);
    while (docOf(list[slot(size - 1)]) >= docs) {
      size--;
    }
    return new GrowingPostings(list, size, occurrences);
  }

  /** Returns by how many bytes the heap grew. */
  static int append(int[][] lists, int term, int entry, int termInDocument) {
    int[] list = lists[term];
    int count = list == null ? 0 : list[COUNT];
    int grown = 0;
    if (list == null || slot(count) == list.length) {
      list = list == null ? new int[slot(1)] : Arrays.copyOf(list, slot(count * 2 + 1));
      LISTS.setRelease(lists, term, list);
      grown = count == 0 ? ARRAY_HEADER_BYTES + 4 * list.length : 4 * STRIDE * (count + 1);
    }
    list[slot(count)] = entry;
    list[slot(count) + 1] = termInDocument;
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
      private int[] positions = list;
      private int start;

      @Override
      public int seek(int rank) {
        Occurrences document = occurrences[docOf(entry(rank))];
        int term = list[slot(rank) + 1];
        positions = document.positions();
        start = document.starts()[term];
        return document.starts()[term + 1] - start;
      }

      @Override
      public int at(int index) {
        return positions[start + index];
      }
    };
  }

  private static int slot(int rank) {
    return HEADER + rank * STRIDE;
  }
}
