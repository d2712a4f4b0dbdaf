package quillstone.index.format;

import com.carrotsearch.hppc.LongIntHashMap;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.ArrayUtil;
import quillstone.index.io.PoolScratch;
import quillstone.index.io.Section;

/**
 * A field's text while it is written: the code of the common word at each position of each
 * document, or 0. It takes two bytes for each word, outside the heap.
 *
 * <p>Stop words and several values leave gaps, which put positions past a document's length. Those
 * lie on the heap, in short runs.
 */
final class CodedText implements AutoCloseable {
  private static final int RUN_BITS = 4;
  private static final int RUN_CODES = 1 << RUN_BITS;

  /** With its place in the table, and room to grow. */
  private static final int RUN_BYTES = 96;

  private final long[] starts;
  private final PoolScratch scratch;
  private final MemorySegment codes;
  private final LongIntHashMap runStarts = new LongIntHashMap();

  /** The first run stays empty, and stands for all that are absent. */
  private char[] runs = new char[RUN_CODES];

  CodedText(int[] lengths) {
    starts = new long[lengths.length + 1];
    for (int doc = 0; doc < lengths.length; doc++) {
      // There is a place before its first word, and one after its last.
      starts[doc + 1] = starts[doc] + (lengths[doc] > 0 ? lengths[doc] + 2 : 0);
    }
    scratch = new PoolScratch(starts[lengths.length] * Character.BYTES + Long.BYTES);
    codes = scratch.memory();
  }

  long heapBytesOfRuns() {
    return (long) runStarts.size() * RUN_BYTES;
  }

  /**
   * Puts a code at so many positions in turn, and tells what each then has beside it.
   *
   * @param sides gets for each, in the low 16 bits of each half: the code before it, and the code
   *     after it
   * @return false if another code has one of the positions. Then it has put none
   */
  boolean put(int code, int[] docs, int[] positions, int count, long[] sides) {
    long room = 0;
    for (int i = 0; i < count; i++) {
      sides[i] = starts[docs[i]] + positions[i];
      room |= starts[docs[i] + 1] - sides[i] - 3;
    }
    if (room >= 0) {
      return putWithin(code, count, sides);
    }
    for (int i = 0; i < count; i++) {
      if (get(docs[i], positions[i]) != 0) {
        return false;
      }
    }
    for (int i = 0; i < count; i++) {
      sides[i] =
          get(docs[i], positions[i] - 1) | (long) get(docs[i], positions[i] + 1) << Integer.SIZE;
      set(docs[i], positions[i], code);
    }
    return true;
  }

  /** In the first loop the cache misses overlap. */
  private boolean putWithin(int code, int count, long[] placesBefore) {
    int taken = 0;
    for (int i = 0; i < count; i++) {
      taken |= codes.get(Section.CHAR, (placesBefore[i] + 1) * Character.BYTES);
    }
    if (taken != 0) {
      return false;
    }
    for (int i = 0; i < count; i++) {
      long offset = placesBefore[i] * Character.BYTES;
      placesBefore[i] = codes.get(Section.LONG, offset);
      codes.set(Section.CHAR, offset + Character.BYTES, (char) code);
    }
    return true;
  }

  /** The position may be -1. */
  private int get(int doc, int position) {
    long place = starts[doc] + position + 1;
    return place < starts[doc + 1]
        ? codes.get(Section.CHAR, place * Character.BYTES)
        : runs[runStarts.get(runOf(doc, position)) + position % RUN_CODES];
  }

  private void set(int doc, int position, int code) {
    long place = starts[doc] + position + 1;
    if (place < starts[doc + 1]) {
      codes.set(Section.CHAR, place * Character.BYTES, (char) code);
      return;
    }
    int start = runStarts.get(runOf(doc, position));
    if (start == 0) {
      start = (runStarts.size() + 1) * RUN_CODES;
      runStarts.put(runOf(doc, position), start);
      runs = ArrayUtil.grow(runs, start + RUN_CODES);
    }
    runs[start + position % RUN_CODES] = (char) code;
  }

  @Override
  public void close() {
    scratch.close();
  }

  private static long runOf(int doc, int position) {
    return (long) doc << Integer.SIZE | position >> RUN_BITS;
  }
}
