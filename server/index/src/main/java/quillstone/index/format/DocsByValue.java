package quillstone.index.format;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataOutput;
import quillstone.index.io.PackedArray;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.index.io.SectionOutput;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.Column;
import quillstone.index.segment.DocWindow;

/**
 * A number column in order of value, within each block of 65,536 documents. An entry is an ordinal
 * above a document's place in its block, so the documents of a short range are read as one run.
 */
final class DocsByValue {
  private static final int BLOCK_BITS = 16;
  private static final int BLOCK_DOCS = 1 << BLOCK_BITS;

  private static final int FIRST_STEP = 64;

  private final PackedArray entries;
  private final int documents;

  DocsByValue(Section section, int documents, SectionInput directory) {
    this.documents = documents;
    entries = PackedArray.read(section, directory);
  }

  /** Takes where each document's ordinals start, and then their end. */
  static void write(int[] starts, int[] ordinals, SectionOutput out, DataOutput directory)
      throws IOException {
    long[] entries = new long[ordinals.length];
    for (int first = 0; first < starts.length - 1; first += BLOCK_DOCS) {
      int end = Math.min(first + BLOCK_DOCS, starts.length - 1);
      for (int doc = first; doc < end; doc++) {
        for (int i = starts[doc]; i < starts[doc + 1]; i++) {
          entries[i] = ((long) ordinals[i] << BLOCK_BITS) | (doc - first);
        }
      }
      Arrays.sort(entries, starts[first], starts[end]);
    }
    PackedArray.write(entries.length, i -> entries[i], out, directory);
  }

  /**
   * Adds the documents in the window's stretch that have an ordinal from one up to another. Returns
   * false, having added only some, rather than read more than so many entries of a block.
   *
   * @param shareBelow about how many of all values are lower than the first
   */
  boolean addTo(
      DocWindow found, int from, int to, Column column, double shareBelow, int mostEntries) {
    int end = from < to ? Math.min(found.to(), documents) : 0;
    for (int first = found.from() & -BLOCK_DOCS; first < end; first += BLOCK_DOCS) {
      int blockEnd = column.start(Math.min(documents, first + BLOCK_DOCS));
      int start = find(from, column.start(first), blockEnd, shareBelow);
      if (blockEnd - start > mostEntries && ordinalAt(start + mostEntries) < to) {
        return false;
      }
      addRun(found, first, start, blockEnd, (long) to << BLOCK_BITS);
    }
    return true;
  }

  /** Blocks of small shards are alike. Each step of a bisection would miss the cache. */
  private int find(int ordinal, int start, int end, double shareBelow) {
    int guess = start + (int) (shareBelow * (end - start));
    int low = guess;
    int high = guess;
    for (int step = FIRST_STEP; low > start && ordinalAt(low - 1) >= ordinal; step *= 2) {
      high = low;
      low = Math.max(start, low - step);
    }
    for (int step = FIRST_STEP; high < end && ordinalAt(high) < ordinal; step *= 2) {
      low = high;
      high = Math.min(end, high + step);
    }
    return Bisection.first(low, high, i -> ordinalAt(i) >= ordinal);
  }

  private void addRun(DocWindow found, int firstDoc, int start, int end, long limit) {
    long[] bits = found.bits();
    int words = found.words();
    int offset = firstDoc - found.from();
    for (int i = start; i < end; i++) {
      long entry = entries.get(i);
      if (entry >= limit) {
        break;
      }
      int bit = offset + (int) (entry & (BLOCK_DOCS - 1));
      if (bit >>> 6 < words) {
        bits[bit >>> 6] |= 1L << bit;
      }
    }
  }

  private int ordinalAt(int index) {
    return (int) (entries.get(index) >>> BLOCK_BITS);
  }
}
