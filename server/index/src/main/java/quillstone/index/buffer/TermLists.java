package quillstone.index.buffer;

import static quillstone.index.buffer.GrowingPostings.STRIDE;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import quillstone.index.analysis.TokenList;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.ListPostings;
import quillstone.index.segment.Postings;

/**
 * Keeps {@link GrowingPostings} for each term, which a search reads as they are.
 *
 * <p>A term's <em>state</em> is one long: its list's address, its count and its highest impact. The
 * writer goes on appending to a list, or to a longer copy, while it is read. So a state is stored
 * with release and loaded with acquire.
 *
 * <p>Searches push the buffer out of the processor's caches between any two writes. So each step is
 * taken for all of a document's terms before the next, in loops whose cache misses overlap.
 */
final class TermLists implements PostingsBuffer {
  private static final VarHandle STATES = MethodHandles.arrayElementVarHandle(long[].class);

  /** A list has room for a power of this. A move costs a cache miss and a mispredicted branch. */
  private static final int GROWTH = 4;

  private static final int POWERS_OF_GROWTH = 0x55555555;

  private final ImpactScale scale;
  private final IntPages pages = new IntPages();
  private final IntArrayList repeats = new IntArrayList();

  /**
   * Two longs for each term: its state, and the serial number of its latest posting. Postings are
   * numbered from 1 as they come, so that says whether the document at hand has had the term.
   */
  private long[] states = new long[0];

  private long postingCount;
  private int[] @Nullable [] rows = new int[0][];
  private long rowBytes;

  // The document at hand, by the places of its different terms.
  private int[] terms = new int[0];
  private int[] frequencies = new int[0];
  private int[] positions = new int[0];

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private long touched;

  TermLists(ImpactScale scale) {
    this.scale = scale;
  }

  @Override
  public void add(int doc, int[] row, int norm, int termCount) {
    makeRoom(doc, row.length, termCount);
    rows[doc] = row;
    rowBytes += PostingsBuffer.heapBytesOf(row);
    touchStates(row);
    int count = countTerms(row);
    touchLists(count);
    if (count < row.length) {
      gatherRepeats(row, count);
    }
    for (int i = 0; i < count; i++) {
      append(terms[i], doc, scale.impact(frequencies[i], norm), positions[i]);
    }
    postingCount += count;
  }

  @Override
  public long heapBytes() {
    return pages.heapBytes()
        + rowBytes
        + 4L * rows.length
        + 8L * states.length
        + 4L * repeats.buffer.length
        + 12L * terms.length;
  }

  @Override
  public TermPostings snapshot(int docs, int termCount) {
    return new Snapshot(states, pages, repeats.buffer, rows, docs, postingCount);
  }

  private record Snapshot(
      long[] states,
      IntPages pages,
      int[] repeats,
      int[] @Nullable [] rowsByDoc,
      int docs,
      long postingCount)
      implements TermPostings {
    @Override
    public Postings of(int term) {
      long state = (long) STATES.getAcquire(states, 2 * term);
      int[] page = pages.pageOf(addressOf(state));
      int start = IntPages.offsetOf(addressOf(state));
      int size = countOf(state);
      // The writer numbers a posting before it stores the state, so this spares most a miss.
      boolean mayHaveGrown = states[2 * term + 1] > postingCount;
      while (mayHaveGrown && ListPostings.docOf(page[start + STRIDE * (size - 1)]) >= docs) {
        size--;
      }
      return new GrowingPostings(page, start, size, maxImpactOf(state), repeats);
    }

    @Override
    public void prefetch(int term, Prefetcher prefetcher) {
      prefetcher.add(states, 2 * term);
    }

    @Override
    public IntFunction<int[]> rows() {
      return doc -> doc < rowsByDoc.length && rowsByDoc[doc] != null ? rowsByDoc[doc] : new int[0];
    }

    @Override
    public int touch(int term) {
      int address = addressOf((long) STATES.getAcquire(states, 2 * term));
      return pages.pageOf(address)[IntPages.offsetOf(address)];
    }
  }

  private void makeRoom(int doc, int rowLength, int termCount) {
    rows = ArrayUtil.grow(rows, doc + 1);
    if (states.length < 2 * termCount) {
      states = Arrays.copyOf(states, Math.max(2 * termCount, 2 * states.length));
    }
    int mostTerms = Math.min(rowLength, termCount);
    if (terms.length < mostTerms) {
      terms = new int[ArrayUtil.oversize(mostTerms, Integer.BYTES)];
      frequencies = new int[terms.length];
      positions = new int[terms.length];
    }
    Arrays.fill(frequencies, 0, mostTerms, 0);
  }

  private void touchStates(int[] row) {
    long loaded = 0;
    for (int entry : row) {
      loaded += states[2 * Math.max(0, entry)];
    }
    touched = loaded;
  }

  /** Lists the row's different terms, with their frequencies and their last positions. */
  private int countTerms(int[] row) {
    long first = postingCount + 1;
    int count = 0;
    int position = 0;
    for (int entry : row) {
      if (entry < 0) {
        position += TokenList.shiftOf(entry);
        continue;
      }
      // No processor could predict whether a word is new to the document.
      long known = states[2 * entry + 1] - first;
      int isNew = (int) (known >> 63);
      int place = (count & isNew) | ((int) known & ~isNew);
      count -= isNew;
      states[2 * entry + 1] = first + place;
      terms[place] = entry;
      frequencies[place]++;
      positions[place] = position++;
    }
    return count;
  }

  private void touchLists(int count) {
    long loaded = 0;
    for (int i = 0; i < count && postingCount > 0; i++) {
      long state = states[2 * terms[i]];
      int[] page = pages.pageOf(addressOf(state));
      int end = IntPages.offsetOf(addressOf(state)) + STRIDE * countOf(state);
      loaded += page[Math.min(end, page.length - 1)];
    }
    touched = loaded;
  }

  /** Moves the positions of each term that has several among the repeats. */
  private void gatherRepeats(int[] row, int count) {
    int end = repeats.size();
    for (int i = 0; i < count; i++) {
      int repeated = (1 - frequencies[i]) >> 31;
      positions[i] = (~end & repeated) | (positions[i] & ~repeated);
      end += (1 + frequencies[i]) & repeated;
    }
    // Terms that occur once write to two ints past the end, which spares a branch on each word.
    repeats.resize(end + 2);
    int[] all = repeats.buffer;
    long first = postingCount + 1;
    int position = 0;
    for (int entry : row) {
      if (entry < 0) {
        position += TokenList.shiftOf(entry);
        continue;
      }
      int place = positions[(int) (states[2 * entry + 1] - first)];
      int repeated = place >> 31;
      int start = (~place & repeated) | (end & ~repeated);
      int frequency = (all[start] & repeated) + 1;
      all[start] = frequency;
      all[start + frequency] = position++;
    }
    repeats.resize(end);
  }

  private void append(int term, int doc, int impact, int position) {
    long state = states[2 * term];
    int address = addressOf(state);
    int count = countOf(state);
    if (count == (count & -count & POWERS_OF_GROWTH)) {
      address = moved(address, count);
    }
    int[] page = pages.pageOf(address);
    int end = IntPages.offsetOf(address) + STRIDE * count;
    page[end] = ListPostings.entryOf(doc, impact);
    page[end + 1] = position;
    int countAndImpact = ListPostings.entryOf(count + 1, Math.max(impact, maxImpactOf(state)));
    STATES.setRelease(states, 2 * term, (long) address << Integer.SIZE | countAndImpact);
  }

  /** Returns the address of a longer copy of a list that is full, or of a new term's first. */
  private int moved(int address, int count) {
    int larger = pages.allocate(STRIDE * Math.max(1, GROWTH * count));
    if (count > 0) {
      System.arraycopy(
          pages.pageOf(address),
          IntPages.offsetOf(address),
          pages.pageOf(larger),
          IntPages.offsetOf(larger),
          STRIDE * count);
    }
    return larger;
  }

  private static int addressOf(long state) {
    return (int) (state >>> Integer.SIZE);
  }

  private static int countOf(long state) {
    return ListPostings.docOf((int) state);
  }

  private static int maxImpactOf(long state) {
    return ListPostings.impactOf((int) state);
  }
}
