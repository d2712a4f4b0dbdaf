package quillstone.engine.format;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataOutput;
import quillstone.engine.io.Section;
import quillstone.engine.io.SectionInput;
import quillstone.engine.io.SectionOutput;
import quillstone.engine.segment.Column;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.NumberRange;

/**
 * Finds the documents in any range of a number column by reading two bitmaps.
 *
 * <p>Up to 64 <em>edges</em> cut the ordinals into parts with about as many documents each. An
 * edge's bitmap has the documents whose one value is below it. Only those in the parts at the ends
 * of a range, and those with several values, which have a bitmap too, are looked up in the column.
 */
final class RangeBitmaps {
  private static final int MAX_PARTS = 64;

  private final Section section;
  private final int documents;
  private final int[] edges;
  private final long bitmaps;

  RangeBitmaps(Section section, int documents, SectionInput directory) {
    this.section = section;
    this.documents = documents;
    edges = new int[directory.readVInt()];
    Arrays.setAll(edges, _ -> directory.readVInt());
    bitmaps = directory.readVLong();
  }

  static void write(
      int[] starts, int[] ordinals, int numberCount, SectionOutput out, DataOutput directory)
      throws IOException {
    int[] edges = numberCount == 0 ? new int[0] : edges(ordinals, numberCount);
    directory.writeVInt(edges.length);
    for (int edge : edges) {
      directory.writeVInt(edge);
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
  NumberRange between(int from, int to, Column column) {
    return new Range(from, to, column);
  }

  private static int[] edges(int[] ordinals, int numberCount) {
    int[] counts = new int[numberCount];
    for (int ordinal : ordinals) {
      counts[ordinal]++;
    }
    var edges = IntArrayList.from(0);
    for (int ordinal = 0, inPart = 0; ordinal < numberCount; ordinal++) {
      inPart += counts[ordinal];
      if (inPart > ordinals.length / MAX_PARTS || ordinal == numberCount - 1) {
        edges.add(ordinal + 1);
        inPart = 0;
      }
    }
    return edges.toArray();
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
    private final Column column;

    Range(int from, int to, Column column) {
      this.from = from;
      this.to = to;
      this.column = column;
    }

    @Override
    public int estimate() {
      long parts = (long) edgeAtOrAbove(edges, to) - edgeAtOrBelow(edges, from);
      return from >= to ? 0 : (int) Math.ceilDiv(parts * documents, edges.length - 1);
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
    public void narrow(DocWindow window) {
      int low = edgeAtOrBelow(edges, from);
      int high = edgeAtOrAbove(edges, to);
      long[] bits = window.bits();
      for (int i = 0, first = window.firstWord(); i < window.words(); i++) {
        bits[i] &= (word(high, first + i) & ~word(low, first + i)) | word(edges.length, first + i);
      }
    }

    @Override
    public void retain(DocWindow window) {
      narrow(window);
      int low = edgeAtOrAbove(edges, from);
      int high = edgeAtOrBelow(edges, to);
      DocWindow unsure = window.spareCopyOf(window);
      long[] bits = unsure.bits();
      for (int i = 0, first = window.firstWord(); i < window.words(); i++) {
        bits[i] &= ~word(high, first + i) | word(low, first + i);
      }
      unsure.retainIf(doc -> !contains(doc));
      window.removeAll(unsure);
    }
  }
}
