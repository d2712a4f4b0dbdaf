package quillstone.index.format;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataOutput;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.index.io.SectionOutput;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.NumberRange;

/**
 * Finds the documents in any range of a number column by reading two bitmaps.
 *
 * <p><em>Edges</em> cut the ordinals into about 32 parts with as many documents each, and a value
 * that fills a part has it alone. An edge's bitmap has the documents whose one value is below it.
 * Those with several values have a bitmap too, and are looked up in the column. The ends of a
 * range, and all of a short one, come from {@link DocsByValue}.
 */
final class RangeBitmaps {
  private static final int PARTS = 32;

  /** So many entries in order of value are read in the time of one word of the bitmaps. */
  private static final int ENTRIES_PER_WORD = 3;

  /** And so many in the time of looking up one document. */
  private static final int ENTRIES_PER_LOOKUP = 4;

  /** Finding where a run of entries starts costs about as much as this many lookups. */
  private static final int FEW_LOOKUPS = 48;

  private final Section section;
  private final int documents;
  private final int[] edges;

  /** How many values lie below each edge. */
  private final int[] valuesBelow;

  private final long bitmaps;
  private final DocsByValue byValue;

  RangeBitmaps(Section section, int documents, SectionInput directory) {
    this.section = section;
    this.documents = documents;
    byValue = new DocsByValue(section, documents, directory);
    edges = new int[directory.readVInt()];
    valuesBelow = new int[edges.length];
    for (int i = 0; i < edges.length; i++) {
      edges[i] = directory.readVInt();
      valuesBelow[i] = directory.readVInt();
    }
    bitmaps = directory.readVLong();
  }

  static void write(
      int[] starts, int[] ordinals, int numberCount, SectionOutput out, DataOutput directory)
      throws IOException {
    DocsByValue.write(
        numberCount == 0 ? new int[1] : starts,
        numberCount == 0 ? new int[0] : ordinals,
        out,
        directory);
    int[] below = numberCount == 0 ? new int[0] : valuesBelow(ordinals, numberCount);
    int[] edges = edges(below);
    directory.writeVInt(edges.length);
    for (int edge : edges) {
      directory.writeVInt(edge);
      directory.writeVInt(below[edge]);
    }
    directory.writeVLong(out.position());
    if (numberCount == 0) {
      return;
    }
    int documents = starts.length - 1;
    var sets = new DocWindow[edges.length + 1];
    Arrays.setAll(sets, _ -> new DocWindow(0, documents));
    for (int doc = 0; doc < documents; doc++) {
      int values = starts[doc + 1] - starts[doc];
      if (values > 0) {
        sets[values == 1 ? edgeAtOrBelow(edges, ordinals[starts[doc]]) + 1 : edges.length].add(doc);
      }
    }
    for (int i = 0; i < sets.length; i++) {
      if (i > 0 && i < edges.length) {
        sets[i].addAll(sets[i - 1]);
      }
      for (long word : sets[i].bits()) {
        out.writeLong(word);
      }
    }
  }

  /** The documents with an ordinal from one up to another. */
  NumberRange between(int from, int to, WrittenColumn column) {
    return new Range(from, to, column);
  }

  /** For each ordinal and for their end, how many values are lower. */
  private static int[] valuesBelow(int[] ordinals, int numberCount) {
    int[] below = new int[numberCount + 1];
    for (int ordinal : ordinals) {
      below[ordinal + 1]++;
    }
    for (int ordinal = 0; ordinal < numberCount; ordinal++) {
      below[ordinal + 1] += below[ordinal];
    }
    return below;
  }

  private static int[] edges(int[] below) {
    var edges = new IntArrayList();
    int end = below.length - 1;
    for (int ordinal = 0, last = 0; ordinal <= end; ordinal++) {
      if (ordinal == 0
          || ordinal == end
          || below[ordinal] - below[last] > below[end] / PARTS
          || below[ordinal + 1] - below[ordinal] > below[end] / PARTS) {
        edges.add(ordinal);
        last = ordinal;
      }
    }
    return edges.toArray();
  }

  /** About how many values are lower, taking those of a part to be evenly spread. */
  private double estimateBelow(int ordinal) {
    int edge = edgeAtOrBelow(edges, ordinal);
    if (edges[edge] == ordinal) {
      return valuesBelow[edge];
    }
    double share = (ordinal - edges[edge]) / (double) (edges[edge + 1] - edges[edge]);
    return valuesBelow[edge] + share * (valuesBelow[edge + 1] - valuesBelow[edge]);
  }

  private static int edgeAtOrBelow(int[] edges, int ordinal) {
    int found = Arrays.binarySearch(edges, ordinal);
    return found >= 0 ? found : -found - 2;
  }

  private static int edgeAtOrAbove(int[] edges, int ordinal) {
    int found = Arrays.binarySearch(edges, ordinal);
    return found >= 0 ? found : -found - 1;
  }

  private long word(int bitmap, int word) {
    return section.getLong(
        bitmaps + ((long) bitmap * Math.ceilDiv(documents, Long.SIZE) + word) * Long.BYTES);
  }

  private final class Range implements NumberRange {
    private final int from;
    private final int to;
    private final WrittenColumn column;
    private final int estimate;

    Range(int from, int to, WrittenColumn column) {
      this.from = from;
      this.to = to;
      this.column = column;
      double values = from >= to ? 0 : estimateBelow(to) - estimateBelow(from);
      estimate = (int) Math.min(documents, Math.ceil(values));
    }

    @Override
    public int estimate() {
      return estimate;
    }

    @Override
    public boolean isShort() {
      return (long) estimate * Long.SIZE <= (long) documents * ENTRIES_PER_WORD;
    }

    @Override
    public boolean contains(int doc) {
      for (int i = column.start(doc), end = column.start(doc + 1); i < end; i++) {
        int ordinal = column.ordinal(i);
        if (from <= ordinal && ordinal < to) {
          return true;
        }
      }
      return false;
    }

    @Override
    public void mark(int[] docs, int count, int[] marks) {
      column.touch(docs, count);
      for (int i = 0; i < count; i++) {
        int start = column.start(docs[i]);
        int others = column.start(docs[i] + 1) - start - 1;
        int ordinal = column.ordinal(start);
        boolean several = others > 0;
        marks[i] =
            several && contains(docs[i]) ? 0 : (ordinal - from) | (to - 1 - ordinal) | others;
      }
    }

    @Override
    public void narrow(DocWindow window) {
      if (!retainListed(window)) {
        retainParts(window);
      }
    }

    @Override
    public void retain(DocWindow window) {
      if (retainListed(window)) {
        return;
      }
      retainParts(window);
      int low = edgeAtOrAbove(edges, from);
      int high = edgeAtOrBelow(edges, to);
      DocWindow unsure = window.spareCopyOf(window);
      long[] bits = unsure.bits();
      for (int i = 0, first = window.firstWord(); i < window.words(); i++) {
        bits[i] &= ~word(high, first + i) | word(low, first + i);
      }
      int lookups = unsure.count();
      if (lookups < FEW_LOOKUPS || !removeListedEnds(unsure, edges[low], edges[high], lookups)) {
        unsure.retainIf(doc -> !contains(doc));
      }
      window.removeAll(unsure);
    }

    @Override
    public void collect(DocWindow among, DocWindow found) {
      if (!addListed(found)) {
        NumberRange.super.collect(among, found);
      }
    }

    private boolean retainListed(DocWindow window) {
      if (!isShortFor(window)) {
        return false;
      }
      DocWindow found = window.emptySpare();
      if (!addListed(found)) {
        return false;
      }
      window.retainAll(found);
      return true;
    }

    private boolean addListed(DocWindow found) {
      return isShortFor(found) && addRun(found, from, to, 2 * mostEntries(found));
    }

    private boolean addRun(DocWindow found, int first, int end, int mostEntries) {
      double share = first < end ? estimateBelow(first) / valuesBelow[edges.length - 1] : 0;
      return byValue.addTo(found, first, end, column, share, mostEntries);
    }

    private boolean isShortFor(DocWindow window) {
      return (long) estimate * Math.min(documents, DocWindow.MAX_DOCS)
          <= (long) documents * mostEntries(window);
    }

    private static int mostEntries(DocWindow window) {
      return ENTRIES_PER_WORD * window.words();
    }

    private void retainParts(DocWindow window) {
      int low = edgeAtOrBelow(edges, from);
      int high = edgeAtOrAbove(edges, to);
      long[] bits = window.bits();
      for (int i = 0, first = window.firstWord(); i < window.words(); i++) {
        bits[i] &= (word(high, first + i) & ~word(low, first + i)) | word(edges.length, first + i);
      }
    }

    /**
     * Leaves those that are not in the range, of documents that are in none of its whole parts or
     * have several values. False, with none removed, if the lookups would be cheaper.
     */
    private boolean removeListedEnds(DocWindow unsure, int low, int high, int lookups) {
      DocWindow found = unsure.emptySpare();
      int most = ENTRIES_PER_LOOKUP * lookups;
      int lowEnd = Math.min(low, to);
      if (!addRun(found, from, lowEnd, most) || !addRun(found, Math.max(high, lowEnd), to, most)) {
        return false;
      }
      unsure.removeAll(found);
      long[] bits = found.bits();
      for (int i = 0, first = unsure.firstWord(); i < unsure.words(); i++) {
        bits[i] = unsure.bits()[i] & word(edges.length, first + i);
      }
      found.retainIf(this::contains);
      unsure.removeAll(found);
      return true;
    }
  }
}
