package quillstone.postings.recent;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Each term's postings, which one thread appends to while others read a {@link #snapshot}. An entry
 * is a document's number above the term's frequency there.
 *
 * <p>The lists lie in a few large pages, so the collector has no objects to trace. A list whose
 * length reaches a power of two moves to twice the room, and its old copy stays for readers.
 */
final class GrowingLists {
  /** Stands for this frequency or any greater one, which the row can tell. */
  static final int MAX_FREQUENCY = 0xFFFF;

  static final GrowingLists NONE = new GrowingLists(new long[0], new int[0][]);

  private static final VarHandle PLACES = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int PART_BITS = 20;
  private static final int PART_MASK = (1 << PART_BITS) - 1;
  private static final int FIRST_PAGE_INTS = 1 << 12;

  /** Just under 2 MB, which the collector puts in a region of its own and never copies. */
  private static final int MAX_PAGE_INTS = (1 << 19) - 16;

  private static final int MAX_PAGES = 1024;

  /** For each term: its list's page, its start in the page, and its length. */
  private long[] places;

  private final int[][] pages;
  private int lastPage;
  private int used;
  private long pageBytes;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  GrowingLists() {
    this(new long[0], new int[MAX_PAGES][]);
    pages[0] = new int[FIRST_PAGE_INTS];
  }

  private GrowingLists(long[] places, int[][] pages) {
    this.places = places;
    this.pages = pages;
  }

  /** For reading only. Its lists may go on growing. */
  GrowingLists snapshot() {
    return new GrowingLists(places, pages);
  }

  /** Appends a document to the lists of its terms, which are all below {@code termCount}. */
  void append(int document, int[] terms, int[] frequencies, int termCount) {
    if (termCount > places.length) {
      places = Arrays.copyOf(places, termCount + termCount / 2);
    }
    // Two short loops, in which the processor overlaps the cache misses.
    long[] found = new long[terms.length];
    for (int i = 0; i < terms.length; i++) {
      found[i] = places[terms[i]];
    }
    int loaded = 0;
    for (long place : found) {
      loaded += page(place)[start(place) + length(place)];
    }
    touched = loaded;
    for (int i = 0; i < terms.length; i++) {
      int length = length(found[i]);
      long place = length != 1 && (length & (length - 1)) == 0 ? moved(found[i]) : found[i];
      page(place)[start(place) + length] = document << 16 | Math.min(frequencies[i], MAX_FREQUENCY);
      PLACES.setRelease(places, terms[i], place + 1);
    }
  }

  long bytesUsed() {
    return pageBytes + 8L * places.length;
  }

  /** Where the term's list is now. */
  long placeOf(int term) {
    return (long) PLACES.getAcquire(places, term);
  }

  int[] page(long place) {
    return pages[(int) (place >>> (2 * PART_BITS))];
  }

  static int start(long place) {
    return (int) (place >>> PART_BITS) & PART_MASK;
  }

  static int length(long place) {
    return (int) place & PART_MASK;
  }

  /** The first index from {@code from} up to {@code to} whose document is not below the target. */
  static int seek(int[] page, int from, int to, int target) {
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (document(page[middle]) < target) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }

  static int document(int entry) {
    return entry >>> 16;
  }

  static int frequency(int entry) {
    return entry & MAX_FREQUENCY;
  }

  private long moved(long place) {
    int length = length(place);
    int room = Math.max(2, 2 * length);
    // A page's last element stays free, so that the end of any list can be loaded.
    if (used + room >= pages[lastPage].length) {
      int ints = Math.clamp(2L * pages[lastPage].length, room + 1, MAX_PAGE_INTS);
      pages[++lastPage] = new int[ints];
      pageBytes += 4L * ints;
      used = 0;
    }
    System.arraycopy(page(place), start(place), pages[lastPage], used, length);
    long moved = ((long) lastPage << PART_BITS | used) << PART_BITS | length;
    used += room;
    return moved;
  }
}
