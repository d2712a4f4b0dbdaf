package quillstone.engine.buffer;

import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.util.ArrayUtil;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.ListPostings;
import quillstone.engine.segment.Postings;

/** Keeps {@link GrowingPostings} for each term, which a search reads as they are. */
final class TermLists implements PostingsBuffer {
  private static final int MAX_EXPECTED_TERMS = 2048;

  private final ImpactScale scale;
  private final IntArrayList repeats = new IntArrayList();
  private long[] firsts = new long[0];
  private int[][] lists = new int[0][];
  private int knownTerms;
  private long listBytes;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  TermLists(ImpactScale scale) {
    this.scale = scale;
  }

  @Override
  public void add(int doc, int[] row, int norm, int termCount) {
    firsts = ArrayUtil.grow(firsts, termCount);
    lists = ArrayUtil.grow(lists, termCount);
    int[] terms = renumber(row);
    touched = GrowingPostings.touch(lists, terms, knownTerms);
    int[] frequencies = new int[terms.length];
    for (int entry : row) {
      if (entry >= 0) {
        frequencies[entry]++;
      }
    }
    int[] positions = placePositions(row, frequencies);
    for (int i = 0; i < terms.length; i++) {
      int entry = ListPostings.entryOf(doc, scale.impact(frequencies[i], norm));
      if (terms[i] >= knownTerms) {
        firsts[terms[i]] = GrowingPostings.first(entry, positions[i]);
      } else {
        listBytes += GrowingPostings.append(firsts, lists, terms[i], entry, positions[i]);
      }
    }
    knownTerms = termCount;
  }

  @Override
  public long heapBytes() {
    return listBytes + 8L * (firsts.length + lists.length) + 4L * repeats.buffer.length;
  }

  @Override
  public TermPostings snapshot(int docs, int termCount) {
    return new Snapshot(firsts, lists, repeats.buffer, docs);
  }

  private record Snapshot(long[] firsts, int[][] lists, int[] repeats, int docs)
      implements TermPostings {
    @Override
    public Postings of(int term) {
      return GrowingPostings.of(firsts, lists, term, docs, repeats);
    }

    @Override
    public int touch(int term) {
      int[] list = lists[term];
      return list == null ? (int) firsts[term] : list.length;
    }
  }

  /** Returns the row's different terms, and changes the row to hold their places among those. */
  private static int[] renumber(int[] row) {
    int expected = Math.min(row.length, MAX_EXPECTED_TERMS);
    var places = new IntIntHashMap(expected);
    var terms = new IntArrayList(expected);
    for (int i = 0; i < row.length; i++) {
      if (row[i] >= 0) {
        int slot = places.indexOf(row[i]);
        if (places.indexExists(slot)) {
          row[i] = places.indexGet(slot);
        } else {
          places.indexInsert(slot, row[i], terms.size());
          terms.add(row[i]);
          row[i] = terms.size() - 1;
        }
      }
    }
    return terms.toArray();
  }

  /** For each term: its one position, or the complement of the place of its repeats. */
  private int[] placePositions(int[] row, int[] frequencies) {
    int[] positions = new int[frequencies.length];
    int end = repeats.size();
    for (int i = 0; i < frequencies.length; i++) {
      positions[i] = frequencies[i] > 1 ? ~end : 0;
      end += frequencies[i] > 1 ? 1 + frequencies[i] : 0;
    }
    repeats.resize(end);
    int position = 0;
    for (int entry : row) {
      if (entry < 0) {
        position -= entry;
      } else if (positions[entry] < 0) {
        int start = ~positions[entry];
        repeats.buffer[start + ++repeats.buffer[start]] = position++;
      } else {
        positions[entry] = position++;
      }
    }
    return positions;
  }
}
