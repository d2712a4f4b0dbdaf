package quillstone.postings.segment;

import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import quillstone.postings.row.Row;

/** A segment's rows, end to end off the heap. */
final class PackedRows {
  private static final int UNITS_PER_LINE = 32;

  /** The hardware prefetcher takes over in a longer row. */
  private static final int MAX_TOUCHED_UNITS = 8 * UNITS_PER_LINE;

  private final int[] starts;
  private final MemorySegment units;

  PackedRows(short[][] rows, Arena arena) {
    starts = new int[rows.length + 1];
    for (int document = 0; document < rows.length; document++) {
      starts[document + 1] = Math.addExact(starts[document], rows[document].length);
    }
    units = NativeMemory.allocate(2L * starts[rows.length], arena);
    for (int document = 0; document < rows.length; document++) {
      short[] row = rows[document];
      MemorySegment.copy(row, 0, units, JAVA_SHORT, 2L * starts[document], row.length);
    }
  }

  Row read(int document, Row row) {
    int size = starts[document + 1] - starts[document];
    MemorySegment.copy(units, JAVA_SHORT, 2L * starts[document], row.buffer(size), 0, size);
    return row;
  }

  int touch(int document, int step) {
    int sum = starts[document];
    if (step > 0) {
      int end = Math.min(starts[document + 1], starts[document] + MAX_TOUCHED_UNITS);
      for (int at = starts[document]; at < end; at += UNITS_PER_LINE) {
        sum += units.getAtIndex(JAVA_SHORT, at);
      }
    }
    return sum;
  }

  long bytesUsed() {
    return units.byteSize() + 4L * starts.length;
  }
}
