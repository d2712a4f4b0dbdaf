package quillstone.search.sieve;

import static java.nio.ByteOrder.nativeOrder;
import static quillstone.index.segment.Vectors.INTS;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import quillstone.index.analysis.TokenList;
import quillstone.index.segment.Occurrences;
import quillstone.index.segment.Positions;
import quillstone.search.account.SearchAccount;
import quillstone.search.table.IntMemory;
import quillstone.search.table.KeyLists;
import quillstone.search.table.WordField;

/** Finds a word's positions by reading rows. A posting's rank is the address of its row. */
final class RowOccurrences implements Occurrences, Positions {
  private final IntMemory memory;
  private final SearchAccount account;
  private final WordField field;
  private final int handle;
  private final int size;
  private int[] positions = new int[16];
  private int frequency;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  RowOccurrences(TableSearch search, WordField field, int handle) {
    this.field = field;
    this.handle = handle;
    memory = search.memory();
    account = search.account();
    size = KeyLists.countOf(search.table().lists.head(handle));
  }

  @Override
  public int size() {
    return size;
  }

  /** The documents must all hold the word, and may come in any order. */
  @Override
  public int find(int[] docs, int count, int[] indexes, int[] ranks) {
    for (int i = 0; i < count; i++) {
      indexes[i] = i;
      ranks[i] = field.row(docs[i]);
    }
    return count;
  }

  @Override
  public Positions positions() {
    return this;
  }

  @Override
  public void prefetch(int[] rows, int count) {
    int loaded = 0;
    for (int i = 0; i < count; i++) {
      loaded += field.lengthOf(rows[i]);
    }
    touched = loaded;
  }

  @Override
  public int seek(int row) {
    int length = field.lengthOf(row);
    account.poll(length / INTS.length());
    frequency = 0;
    int shift = 0;
    for (int at = 0; at < length; at += Long.SIZE) {
      long found = findAmong64(row + at, length - at, 0);
      if (frequency + Long.bitCount(found) > positions.length) {
        account.charge((long) Integer.BYTES * (positions.length + Long.SIZE));
        positions = Arrays.copyOf(positions, 2 * positions.length + Long.SIZE);
      }
      for (; found != 0; found &= found - 1) {
        int index = at + Long.numberOfTrailingZeros(found);
        int entry = memory.get(row + index);
        if (entry < 0) {
          shift += TokenList.shiftOf(entry) - 1;
        } else {
          positions[frequency++] = index + shift;
        }
      }
    }
    return frequency;
  }

  /** The word's frequency in a row. */
  int countIn(int row) {
    int length = field.lengthOf(row);
    account.poll(length / INTS.length());
    int count = 0;
    for (int at = 0; at < length; at += Long.SIZE) {
      count += Long.bitCount(findAmong64(row + at, length - at, Integer.MIN_VALUE));
    }
    return count;
  }

  @Override
  public void read(int count, int[] into, int at) {
    System.arraycopy(positions, 0, into, at, count);
  }

  @Override
  public int retain(int[] starts, int from, int to, int offset, int target) {
    int end = target;
    for (int i = from; i < to; i++) {
      if (Arrays.binarySearch(positions, 0, frequency, starts[i] + offset) >= 0) {
        starts[end++] = starts[i];
      }
    }
    return end;
  }

  /** A bit for each of the first entries, up to 64, that is the word or below a number. */
  private long findAmong64(int from, int count, int below) {
    long found = 0;
    for (int i = 0; i < Long.SIZE; i += INTS.length()) {
      var entries =
          IntVector.fromMemorySegment(
              INTS, memory.segment(), IntMemory.offsetOf(from + i), nativeOrder());
      found |= entries.eq(handle).or(entries.lt(below)).toLong() << i;
    }
    return found & (-1L >>> Math.max(0, Long.SIZE - count));
  }
}
