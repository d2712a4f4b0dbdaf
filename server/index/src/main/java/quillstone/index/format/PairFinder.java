package quillstone.index.format;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.PoolScratch;
import quillstone.model.runtime.HeapShare;

/**
 * Finds pairs in some of a new segment's documents. It sees each common word's positions as they
 * are written, and finds its neighbours among the common words before it in the dictionary. A word
 * that shares a position with one of those has no pairs.
 */
final class PairFinder implements AutoCloseable {
  /** The heap that a posting takes until it is written, in a list that grows by halves. */
  static final int POSTING_BYTES = 5;

  private static final int MAX_KEPT_LIST = 64;
  private static final int PIECE = 256;

  /** A word whose pairs would take more heap than this has none. */
  private static final long MAX_HEAP_BYTES = Math.min(1 << 30, HeapShare.MERGES.bytes() / 2);

  private final int[] lengths;
  private final EntryMaker maker;

  /** An erasure must rewrite a segment even if the node has less memory than when it wrote it. */
  private final boolean hasRoom;

  private @Nullable CodedText text;
  private long mostHeapBytes;

  // The word at hand.
  private int code;
  private long postings;
  private boolean isPaired;

  // By its slots: the pair's entries, how many those are, its last document and its frequency
  // there.
  private int[] @Nullable [] lists = new int[0][];
  private int[] sizes = new int[0];
  private int[] lastDocs = new int[0];
  private int[] frequencies = new int[0];

  // For some of its occurrences: documents, positions, sides, and each document above a slot.
  private final int[] owners = new int[PIECE];
  private final int[] positions = new int[PIECE];
  private final long[] sides = new long[PIECE];
  private final long[] neighbours = new long[2 * PIECE];

  /** For each gap that has been read, -1 if it is its posting's first. All zero between reads. */
  private byte[] firsts = new byte[0];

  /** Documents whose pairs are not to be found have no length. */
  PairFinder(int[] lengths, EntryMaker maker) {
    this.lengths = lengths;
    this.maker = maker;
    long words = PairWriter.wordsOf(lengths);
    hasRoom = words == 0 || PoolScratch.canTake(words * Character.BYTES);
  }

  /** Turns to the word with the next code, unless there is no memory for it. */
  boolean start() {
    postings = 0;
    isPaired = hasRoom && fits();
    if (isPaired) {
      int slots = PairTable.slotCount(++code);
      lists = ArrayUtil.grow(lists, slots);
      sizes = new int[slots];
      frequencies = new int[slots];
      lastDocs = new int[slots];
      Arrays.fill(lastDocs, -1);
    }
    return isPaired;
  }

  /** What the word's positions in its documents must be read through. */
  PositionsWriter.Source watch(PositionsWriter.Source source, int[] docs, int[] counts) {
    text = text == null ? new CodedText(lengths) : text;
    return new Watcher(source, text, docs, counts);
  }

  /** Whether it has found all of the word's pairs. */
  boolean isPaired() {
    return isPaired;
  }

  int size(int slot) {
    return sizes[slot];
  }

  /** Those of a slot that has any. The caller may overwrite them. */
  int[] entries(int slot) {
    return requireNonNull(lists[slot]);
  }

  long mostHeapBytes() {
    return mostHeapBytes;
  }

  @Override
  public void close() {
    if (text != null) {
      text.close();
      text = null;
    }
  }

  private boolean fits() {
    long bytes = postings * POSTING_BYTES + (text == null ? 0 : text.heapBytesOfRuns());
    mostHeapBytes = Math.max(mostHeapBytes, bytes);
    return bytes <= MAX_HEAP_BYTES;
  }

  void dropLongLists() {
    for (int slot = 0; slot < sizes.length; slot++) {
      if (sizes[slot] > MAX_KEPT_LIST) {
        lists[slot] = null;
      }
    }
  }

  private void add(int doc, int slot) {
    int isNew = (lastDocs[slot] - doc) >> 31;
    int size = sizes[slot] - isNew;
    int frequency = (frequencies[slot] & ~isNew) + 1;
    int[] list = lists[slot];
    if (list == null || size > list.length) {
      list = list == null ? new int[8] : Arrays.copyOf(list, size + size / 2);
      lists[slot] = list;
    }
    list[size - 1] = maker.entryOf(doc, frequency);
    sizes[slot] = size;
    frequencies[slot] = frequency;
    lastDocs[slot] = doc;
    postings -= isNew;
  }

  private final class Watcher implements PositionsWriter.Source {
    private final PositionsWriter.Source source;
    private final CodedText coded;
    private final int[] docs;
    private final int[] counts;
    private int posting = -1;
    private int position;

    Watcher(PositionsWriter.Source source, CodedText coded, int[] docs, int[] counts) {
      this.source = source;
      this.coded = coded;
      this.docs = docs;
      this.counts = counts;
    }

    @Override
    public void readGaps(int wanted, int count, int[] into) {
      source.readGaps(wanted, count, into);
      if (!isPaired) {
        return;
      }
      firsts = ArrayUtil.growNoCopy(firsts, count);
      for (int i = 1, start = 0; i <= wanted; start += counts[posting + i++]) {
        firsts[start] = -1;
      }
      for (int done = 0; done < count && isPaired; done += PIECE) {
        int size = Math.min(PIECE, count - done);
        locate(into, done, size);
        boolean placed = coded.put(code, owners, positions, size, sides);
        for (int i = 0, found = placed ? findNeighbours(size) : 0; i < found; i++) {
          add((int) (neighbours[i] >> Integer.SIZE), (int) neighbours[i]);
        }
        isPaired = placed && fits();
        if (!isPaired) {
          dropLongLists();
        }
      }
      Arrays.fill(firsts, 0, count, (byte) 0);
    }

    /** It has no branch on where a posting ends. */
    private void locate(int[] gaps, int from, int count) {
      int at = posting;
      int last = position;
      for (int i = 0; i < count; i++) {
        at -= firsts[from + i];
        last = (last | firsts[from + i]) + gaps[from + i];
        owners[i] = docs[at];
        positions[i] = last;
      }
      posting = at;
      position = last;
    }

    /** It has no branch on the text. */
    private int findNeighbours(int count) {
      int found = 0;
      for (int i = 0; i < count; i++) {
        long high = (long) owners[i] << Integer.SIZE;
        int before = PairTable.slotOf((char) sides[i], false);
        int after = PairTable.slotOf((char) (sides[i] >> Integer.SIZE), true);
        neighbours[found] = high | before;
        found += ~before >>> 31;
        neighbours[found] = high | after;
        found += ~after >>> 31;
      }
      return found;
    }
  }
}
