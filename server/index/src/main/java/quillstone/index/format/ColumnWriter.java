package quillstone.index.format;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.io.PackedArray;
import quillstone.index.io.SectionOutput;
import quillstone.index.segment.Column;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Zones;

/** Gathers a {@link WrittenColumn} on the heap, and then writes it. */
final class ColumnWriter {
  /** In smaller shards, a filter would leave too many ranges to be worth seeking. */
  private static final int MIN_ZONED_SHARD_DOCS = 4096;

  private static final int MIN_ZONE_DOCS = 128;
  private static final int ZONES_PER_SHARD = 256;

  private final int[] starts;
  private final int[] ends;
  private final int[] ordinals;
  private final boolean oneEach;
  private long[] numbers = new long[0];

  /** Takes how many values each document has. */
  ColumnWriter(int[] lengths) {
    starts = new int[lengths.length + 1];
    for (int doc = 0; doc < lengths.length; doc++) {
      starts[doc + 1] = Math.addExact(starts[doc], Math.max(0, lengths[doc]));
    }
    ends = starts.clone();
    ordinals = new int[starts[lengths.length]];
    oneEach = Arrays.stream(lengths).allMatch(length -> length == 1);
  }

  void addKeyword(int doc, int ordinal) {
    ordinals[ends[doc]++] = ordinal;
  }

  void addNumbers(DocOrder order, @Nullable FieldIndex[] sources, NumberCopies copies, int field) {
    long[] values = new long[ordinals.length];
    for (int doc = 0; doc < order.size(); doc++) {
      FieldIndex source = sources[order.source(doc)];
      if (source != null) {
        Column column = source.column();
        int[] counts = copies.of(order.source(doc), field);
        for (int i = starts[doc], from = column.start(order.oldDoc(doc));
            i < starts[doc + 1];
            from++) {
          long value = column.number(column.ordinal(from));
          for (int left = counts == null ? 1 : counts[from]; left > 0; left--) {
            values[i++] = value;
          }
        }
      }
    }
    numbers = DocumentAnalyzer.sortedDistinct(values.clone());
    Arrays.setAll(ordinals, i -> Arrays.binarySearch(numbers, values[i]));
  }

  void write(SectionOutput out, DataOutput directory) throws IOException {
    directory.writeVInt(oneEach ? 1 : 0);
    PackedArray.write(oneEach ? 0 : starts.length, doc -> starts[doc], out, directory);
    PackedArray.write(ordinals.length, i -> ordinals[i], out, directory);
    directory.writeVInt(numbers.length);
    directory.writeVLong(out.position());
    for (long number : numbers) {
      out.writeLong(number);
    }
    RangeBitmaps.write(starts, ordinals, numbers.length, out, directory);
  }

  /** For a column that orders shards of about so many documents. */
  void writeZones(int docsPerShard, DataOutput directory) throws IOException {
    if (docsPerShard >= MIN_ZONED_SHARD_DOCS) {
      int zoneDocs = Math.max(MIN_ZONE_DOCS, docsPerShard / ZONES_PER_SHARD & -Long.SIZE);
      IntToLongFunction values = i -> numbers.length == 0 ? ordinals[i] : numbers[ordinals[i]];
      OptionalParts.write(
          OptionalParts.Kind.ZONES, part -> Zones.write(starts, values, zoneDocs, part), directory);
    }
  }
}
