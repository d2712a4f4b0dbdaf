package quillstone.postings.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import quillstone.postings.row.Row;

/** A segment's documents, end to end off the heap: the size of the label, the label, the row. */
final class PackedRows {
  private static final int LINE_BYTES = 64;

  /** The hardware prefetcher takes over in a longer row. */
  private static final int MAX_TOUCHED_BYTES = 16 * LINE_BYTES;

  /** Where each document starts, in a row's units of two bytes. */
  private final int[] starts;

  private final MemorySegment memory;

  PackedRows(short[][] rows, Label[] labels, Arena arena) {
    starts = new int[rows.length + 1];
    for (int document = 0; document < rows.length; document++) {
      int units = unitsBeforeRow(labels[document].bytes().length) + rows[document].length;
      starts[document + 1] = Math.addExact(starts[document], units);
    }
    memory = NativeMemory.allocate(start(rows.length), arena);
    for (int document = 0; document < rows.length; document++) {
      byte[] label = labels[document].bytes();
      short[] row = rows[document];
      memory.set(JAVA_INT_UNALIGNED, start(document), label.length);
      MemorySegment.copy(
          label, 0, memory, JAVA_BYTE, start(document) + Integer.BYTES, label.length);
      MemorySegment.copy(
          row, 0, memory, JAVA_SHORT, start(document + 1) - 2L * row.length, row.length);
    }
  }

  Row read(int document, Row row) {
    int start = starts[document] + unitsBeforeRow(labelSize(document));
    int size = starts[document + 1] - start;
    MemorySegment.copy(memory, JAVA_SHORT, 2L * start, row.buffer(size), 0, size);
    return row;
  }

  Label label(int document) {
    byte[] label = new byte[labelSize(document)];
    MemorySegment.copy(memory, JAVA_BYTE, start(document) + Integer.BYTES, label, 0, label.length);
    return new Label(label);
  }

  int touch(int document, int step) {
    int sum = starts[document];
    if (step > 0) {
      long end = Math.min(start(document + 1), start(document) + MAX_TOUCHED_BYTES);
      for (long at = start(document) & -LINE_BYTES; at < end; at += LINE_BYTES) {
        sum += memory.get(JAVA_BYTE, at);
      }
    }
    return sum;
  }

  long bytesUsed() {
    return memory.byteSize() + 4L * starts.length;
  }

  private long start(int document) {
    return 2L * starts[document];
  }

  private int labelSize(int document) {
    return memory.get(JAVA_INT_UNALIGNED, start(document));
  }

  private static int unitsBeforeRow(int labelSize) {
    return Math.ceilDiv(Integer.BYTES + labelSize, 2);
  }
}
