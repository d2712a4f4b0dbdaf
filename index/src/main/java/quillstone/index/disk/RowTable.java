package quillstone.index.disk;

import java.io.IOException;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import quillstone.index.disk.CheckedRange.Reader;

/**
 * A segment's rows, found by number, by id, or in order of id. Thread-safe.
 *
 * <p>The bodies come first, apart from the rest so that they stay out of the page cache. Then each
 * row: its id, its body's place and its {@link Row}. Then the directory: each row's offset, the row
 * numbers in order of id, each row's rank in that order, and an open-addressed table of (hash of
 * id, row number + 1).
 *
 * <p>Invariant: no id, version or absence comes from a damaged byte. A takedown that found its id
 * absent would leave the document unmasked.
 */
public final class RowTable {
  public static final int ABSENT = -1;

  /** Not the seed that picks the shard, or a shard's ids would share their low bits. */
  private static final int HASH_SEED = 0x51ED270B;

  /** A question about a row. Not thread-safe. */
  public interface Test {
    boolean passes(int row) throws IOException;
  }

  private final IndexInput file;
  private final CheckedRange checked;
  private final int size;
  private final long offsets;
  private final long order;
  private final long ranks;
  private final long slots;

  RowTable(IndexInput file, int size, long directory) throws IOException {
    this.file = file;
    this.size = size;
    this.offsets = directory;
    this.order = offsets + (long) size * Long.BYTES;
    this.ranks = order + (long) size * Integer.BYTES;
    this.slots = ranks + (long) size * Integer.BYTES;
    long firstRow = size == 0 ? offsets : file.randomAccessSlice(offsets, Long.BYTES).readLong(0);
    this.checked = new CheckedRange(file, firstRow, slots + (long) slotCount(size) * Long.BYTES);
  }

  public int size() {
    return size;
  }

  /** The number of the row with this id, or {@link #ABSENT}. */
  public int find(BytesRef id) throws IOException {
    Reader in = checked.at(slots);
    int hash = hash(id);
    int slotCount = slotCount(size);
    int slot = firstSlot(hash, slotCount);
    for (int probes = 0; probes < slotCount; probes++, slot = (slot + 1) % slotCount) {
      in.seek(slots + (long) slot * Long.BYTES);
      long entry = in.readLong();
      int row = (int) entry - 1;
      if (entry == 0 || ((int) (entry >>> Integer.SIZE) == hash && readId(in, row).equals(id))) {
        return row;
      }
    }
    return ABSENT;
  }

  /** How many rows have an id that is not above this one. */
  public int countThrough(BytesRef id) throws IOException {
    Reader in = checked.at(offsets);
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (readId(in, rowAtRank(middle)).compareTo(id) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Tells which rows have an id that is not above this one, without reading their ids. */
  public Test idsThrough(BytesRef id) throws IOException {
    int count = countThrough(id);
    RandomAccessInput in = file.randomAccessSlice(ranks, (long) size * Integer.BYTES);
    return count == 0 ? _ -> false : row -> in.readInt((long) row * Integer.BYTES) < count;
  }

  /** The number of the row that has {@code rank} lower ids before it. */
  public int rowAtRank(int rank) throws IOException {
    return checked.at(order + (long) rank * Integer.BYTES).readInt();
  }

  public Held get(int row) {
    return new Held() {
      @Override
      public BytesRef id() throws IOException {
        return readId(checked.at(offsets), row);
      }

      @Override
      public Row row() throws IOException {
        Reader in = afterId();
        in.readVLong();
        in.readVInt();
        return Row.read(in);
      }

      @Override
      public byte[] packedBody() throws IOException {
        Reader in = afterId();
        long offset = in.readVLong();
        byte[] body = new byte[in.readVInt()];
        IndexInput bodies = file.clone();
        bodies.seek(offset);
        bodies.readBytes(body, 0, body.length);
        return body;
      }

      private Reader afterId() throws IOException {
        Reader in = checked.at(offsets);
        seekRow(in, row);
        in.skipBytes(in.readVInt());
        return in;
      }
    };
  }

  private BytesRef readId(Reader in, int row) throws IOException {
    seekRow(in, row);
    return new BytesRef(Row.readBytes(in));
  }

  private void seekRow(Reader in, int row) throws IOException {
    in.seek(offsets + (long) row * Long.BYTES);
    in.seek(in.readLong());
  }

  static int hash(BytesRef id) {
    return StringHelper.murmurhash3_x86_32(id, HASH_SEED);
  }

  static int slotCount(int rows) {
    return rows + rows / 2 + 1;
  }

  static int firstSlot(int hash, int slotCount) {
    return (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE);
  }
}
