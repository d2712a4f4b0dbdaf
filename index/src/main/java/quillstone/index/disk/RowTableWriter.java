package quillstone.index.disk;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.Counter;

/** Writes a {@link RowTable}, a section at a time. */
final class RowTableWriter {
  private final List<Held> rows;
  private final IndexOutput out;
  private final BytesRefArray ids = new BytesRefArray(Counter.newCounter());
  private final long[] bodies;
  private final long[] offsets;
  private final long[] slots;

  /** The rows must have distinct ids. */
  RowTableWriter(List<Held> rows, IndexOutput out) {
    this.rows = rows;
    this.out = out;
    bodies = new long[rows.size() + 1];
    offsets = new long[rows.size()];
    slots = new long[RowTable.slotCount(rows.size())];
  }

  /** Returns where the directory starts. */
  long write() throws IOException {
    writeBodies();
    writeRows();
    long directory = out.alignFilePointer(Long.BYTES);
    writeLongs(offsets);
    writeInts(writeOrder());
    writeLongs(slots);
    return directory;
  }

  private void writeBodies() throws IOException {
    bodies[0] = out.getFilePointer();
    for (int row = 0; row < rows.size(); row++) {
      byte[] body = rows.get(row).packedBody();
      out.writeBytes(body, body.length);
      bodies[row + 1] = out.getFilePointer();
    }
  }

  private void writeRows() throws IOException {
    for (int row = 0; row < rows.size(); row++) {
      BytesRef id = rows.get(row).id();
      ids.append(id);
      place(RowTable.hash(id), row);
      offsets[row] = out.getFilePointer();
      out.writeVInt(id.length);
      out.writeBytes(id.bytes, id.offset, id.length);
      out.writeVLong(bodies[row]);
      out.writeVInt((int) (bodies[row + 1] - bodies[row]));
      rows.get(row).row().write(out);
    }
  }

  private void place(int hash, int row) {
    int slot = RowTable.firstSlot(hash, slots.length);
    while (slots[slot] != 0) {
      slot = (slot + 1) % slots.length;
    }
    slots[slot] = (long) hash << Integer.SIZE | (row + 1);
  }

  /** Returns each row's rank. */
  private int[] writeOrder() throws IOException {
    var inOrder = ids.iterator(ids.sort(Comparator.naturalOrder(), false));
    int[] ranks = new int[rows.size()];
    for (int rank = 0; inOrder.next() != null; rank++) {
      out.writeInt(inOrder.ord());
      ranks[inOrder.ord()] = rank;
    }
    return ranks;
  }

  private void writeInts(int[] values) throws IOException {
    for (int value : values) {
      out.writeInt(value);
    }
  }

  private void writeLongs(long[] values) throws IOException {
    for (long value : values) {
      out.writeLong(value);
    }
  }
}
