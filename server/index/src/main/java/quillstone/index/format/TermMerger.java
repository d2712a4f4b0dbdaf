package quillstone.index.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Positions;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;

/** The terms of several segments. */
final class TermMerger implements TermSource {
  private static final int DOC_SHIFT = 40;
  private static final int SOURCE_SHIFT = 24;

  /** For a term in more than one document of so many, a pass over a bitmap beats a sort. */
  private static final int BITMAP_SORT_FROM = 512;

  private record Source(int number, FieldIndex field, TermCursor terms) {}

  private final DocOrder order;
  private final PriorityQueue<Source> ahead =
      new PriorityQueue<>(Comparator.comparing(source -> source.terms.term()));
  private final List<Source> current = new ArrayList<>();
  private final Postings[] postings;
  private final @Nullable Positions[] positions;

  /** For each posting: the new document, the source, and the rank there. */
  private final long[] keys;

  private final long[] keysByDoc;
  private final DocWindow present;
  private final int[] oldDocs;
  private final int[] docs;
  private final int[] frequencies;
  private int size;
  private int nextPosting;

  TermMerger(DocOrder order, @Nullable FieldIndex[] fields) {
    this.order = order;
    int largest = 0;
    for (int i = 0; i < fields.length; i++) {
      FieldIndex field = fields[i];
      if (field != null) {
        current.add(new Source(i, field, field.sortedTerms()));
        largest = Math.max(largest, order.segments().get(i).size());
      }
    }
    postings = new Postings[fields.length];
    positions = new Positions[fields.length];
    keys = new long[order.size()];
    keysByDoc = new long[order.size()];
    present = new DocWindow(0, order.size());
    oldDocs = new int[largest];
    docs = new int[order.size()];
    frequencies = new int[order.size()];
  }

  @Override
  public boolean next() {
    size = 0;
    while (size == 0) {
      for (Source source : current) {
        var _ = WrittenField.trim(source.field);
        if (source.terms.next()) {
          ahead.add(source);
        }
      }
      current.clear();
      if (ahead.isEmpty()) {
        return false;
      }
      do {
        current.add(ahead.remove());
        gather(current.getLast());
      } while (!ahead.isEmpty() && ahead.element().terms.term().bytesEquals(term()));
    }
    sortKeys();
    nextPosting = 0;
    return true;
  }

  @Override
  public BytesRef term() {
    return current.getFirst().terms.term();
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int[] docs() {
    for (int i = 0; i < size; i++) {
      docs[i] = doc(i);
    }
    return docs;
  }

  @Override
  public int[] frequencies() {
    for (int i = 0; i < size; i++) {
      frequencies[i] = positions(i).seek(rank(i));
    }
    return frequencies;
  }

  @Override
  public void readPositions(int count, int[] into) {
    for (int at = 0; at < count; nextPosting++) {
      Positions source = positions(nextPosting);
      int frequency = source.seek(rank(nextPosting));
      source.read(frequency, into, at);
      at += frequency;
    }
  }

  private int doc(int index) {
    return (int) (keys[index] >>> DOC_SHIFT);
  }

  /** The rank of a posting in the segment that it comes from. */
  private int rank(int index) {
    return (int) keys[index] & ((1 << SOURCE_SHIFT) - 1);
  }

  /** The term's positions in the segment that a posting comes from. */
  private Positions positions(int index) {
    int source = (char) (keys[index] >>> SOURCE_SHIFT);
    Positions reader = positions[source];
    if (reader == null) {
      reader = postings[source].positions();
      positions[source] = reader;
    }
    return reader;
  }

  private void gather(Source source) {
    Postings list = source.terms.postings();
    postings[source.number] = list;
    positions[source.number] = null;
    list.readDocs(oldDocs);
    for (int rank = 0; rank < list.size(); rank++) {
      long doc = order.newDoc(source.number, oldDocs[rank]);
      if (doc != DocOrder.DROPPED) {
        keys[size++] = doc << DOC_SHIFT | (long) source.number << SOURCE_SHIFT | rank;
      }
    }
  }

  private void sortKeys() {
    if (size <= order.size() / BITMAP_SORT_FROM) {
      Arrays.sort(keys, 0, size);
      return;
    }
    for (int i = 0; i < size; i++) {
      keysByDoc[doc(i)] = keys[i];
      present.add(doc(i));
    }
    size = 0;
    present.forEach(doc -> keys[size++] = keysByDoc[doc]);
    present.clear();
  }
}
