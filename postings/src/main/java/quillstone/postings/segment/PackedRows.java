package quillstone.postings.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.ArrayUtil;
import quillstone.postings.row.Row;

/**
 * A segment's documents, end to end off the heap: the size of the label, the label, the row. One
 * thread adds them all before any other reads. On the heap, each collection meanwhile would copy
 * them.
 */
final class PackedRows implements AutoCloseable {
  private static final int LINE_BYTES = 64;

  /** The hardware prefetcher takes over in a longer row. */
  private static final int MAX_TOUCHED_BYTES = 16 * LINE_BYTES;

  /** Where each document starts, in a row's units of two bytes. */
  private int[] starts = new int[1];

  private int size;
  private Arena arena = Arena.ofShared();
  private MemorySegment memory;
  private long capacity;

  PackedRows(long expectedBytes) {
    capacity = expectedBytes;
    memory = NativeMemory.allocate(capacity, arena);
  }

  void add(Label label, short[] row) {
    byte[] bytes = label.bytes();
    starts = ArrayUtil.grow(starts, size + 2);
    starts[size + 1] = Math.addExact(starts[size], unitsBeforeRow(bytes.length) + row.length);
    long end = start(size + 1);
    if (end > capacity) {
      grow(2 * end);
    }
    memory.set(JAVA_INT_UNALIGNED, start(size), bytes.length);
    MemorySegment.copy(bytes, 0, memory, JAVA_BYTE, start(size) + Integer.BYTES, bytes.length);
    MemorySegment.copy(row, 0, memory, JAVA_SHORT, end - 2L * row.length, row.length);
    size++;
  }

  int size() {
    return size;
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
    return NativeMemory.resident(memory, start(size)) + 4L * starts.length;
  }

  @Override
  public void close() {
    arena.close();
  }

  private void grow(long bytes) {
    var next = Arena.ofShared();
    memory = NativeMemory.allocate(bytes, next).copyFrom(memory.asSlice(0, start(size)));
    capacity = bytes;
    arena.close();
    arena = next;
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
