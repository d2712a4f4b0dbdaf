package quillstone.engine.format;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.engine.io.PackedArray;
import quillstone.engine.io.Section;
import quillstone.engine.io.SectionInput;
import quillstone.engine.io.SectionOutput;
import quillstone.engine.segment.DocumentRows;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.NeighbourSketch;

/**
 * Each document's filter is some ints, as many as its length calls for, and a key has two bits in
 * one of them. Nothing in it depends on the segment, so a merge copies it.
 */
final class MappedSketch implements NeighbourSketch {
  private static final int WORDS_PER_INT = Integer.getInteger("wpi", 12);

  private final Section section;
  private final long offset;
  private final PackedArray starts;

  MappedSketch(Section section, SectionInput directory) {
    this.section = section;
    offset = directory.readVLong();
    starts = PackedArray.read(section, directory);
  }

  /** Takes each new document's length, or none if the field is no text. */
  static void write(
      DocOrder order,
      @Nullable FieldIndex[] sources,
      int[] lengths,
      SectionOutput out,
      DataOutput directory)
      throws IOException {
    directory.writeVLong(out.position());
    long[] starts = new long[lengths.length + 1];
    var rows = new DocumentRows[sources.length];
    int[][] hashes = new int[sources.length][];
    int[] ints = new int[0];
    for (int doc = 0; doc < lengths.length; doc++) {
      int count = lengths[doc] <= 0 ? 0 : Math.ceilDiv(lengths[doc], WORDS_PER_INT);
      starts[doc + 1] = starts[doc] + count;
      ints = ArrayUtil.growNoCopy(ints, count);
      int source = order.source(doc);
      FieldIndex field = sources[source];
      if (count == 0 || field == null) {
        continue;
      }
      if (field.sketch() instanceof MappedSketch old) {
        old.copy(order.oldDoc(doc), ints, count);
      } else {
        if (rows[source] == null) {
          rows[source] = java.util.Objects.requireNonNull(field.rows());
          hashes[source] = new int[rows[source].terms().list().size()];
          var list = rows[source].terms().list();
          Arrays.setAll(hashes[source], term -> NeighbourSketch.hash(list.textOf(term, new BytesRef())));
        }
        build(rows[source].rows().apply(order.oldDoc(doc)), hashes[source], ints, count);
      }
      for (int i = 0; i < count; i++) {
        out.writeInt(ints[i]);
      }
    }
    PackedArray.write(starts.length, doc -> starts[doc], out, directory);
  }

  @Override
  public int retain(long key, int[] docs, int[] indexes, int[] impacts, int count) {
    int bits = bitsOf(key);
    int kept = 0;
    for (int from = 0; from < count; from += Long.SIZE) {
      long likely = 0;
      for (int i = Math.min(count, from + Long.SIZE) - 1; i >= from; i--) {
        int doc = docs[indexes[i]];
        long start = starts.get(doc);
        long place = start + placeOf(key, (int) (starts.get(doc + 1) - start));
        int missing = bits & ~section.getInt(offset + place * Integer.BYTES);
        likely = 2 * likely + ((Integer.bitCount(missing) - 1) >>> 31);
      }
      for (; likely != 0; likely &= likely - 1) {
        int i = from + Long.numberOfTrailingZeros(likely);
        indexes[kept] = indexes[i];
        impacts[kept++] = impacts[i];
      }
    }
    return kept;
  }

  private void copy(int doc, int[] ints, int count) {
    long start = offset + starts.get(doc) * Integer.BYTES;
    for (int i = 0; i < count; i++) {
      ints[i] = section.getInt(start + (long) i * Integer.BYTES);
    }
  }

  private static void build(int[] row, int[] hashes, int[] ints, int count) {
    Arrays.fill(ints, 0, count, 0);
    for (int i = 1; i < row.length; i++) {
      if ((row[i - 1] | row[i]) >= 0) {
        long key = NeighbourSketch.key(hashes[row[i - 1]], hashes[row[i]]);
        ints[placeOf(key, count)] |= bitsOf(key);
      }
    }
  }

  private static int placeOf(long key, int count) {
    return (int) (((key >>> Integer.SIZE) * count) >>> Integer.SIZE);
  }

  private static int bitsOf(long key) {
    return 1 << (int) (key >>> 27) | 1 << (int) (key >>> 22);
  }
}
