package quillstone.store.disk;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.jspecify.annotations.Nullable;
import quillstone.index.format.DocOrder;
import quillstone.index.format.SegmentWriter;
import quillstone.index.io.SectionOutput;
import quillstone.model.schema.Mapping;
import quillstone.store.SummaryPacker;
import quillstone.store.legacy.LostRepeats;

/**
 * Writes a {@link SegmentFile}: the index of its documents if it has any, a section of versions,
 * and the length of the index. The versions are all that is needed to build the index again.
 */
public final class SegmentFileWriter {
  /** So many summaries at most, and one in so many, show which members are common. */
  private static final int MAX_SAMPLE = 4096;

  private static final int SAMPLED_ONE_IN = 4;

  private SegmentFileWriter() {}

  /** The bodies that are at the start of a section, and what the rows need to know of them. */
  private record Written(
      int count, VersionTable.Places places, SummaryPacker summaries, byte[] dictionary) {}

  /** Writes a whole file, which carries this number. */
  public interface Content {
    void write(OutputStream stream, long identity) throws IOException;

    /** The same, which tells of each so many bytes that it has written. */
    default Content reportingTo(LongConsumer onWritten) {
      return (stream, identity) -> write(new CountingStream(stream, onWritten), identity);
    }
  }

  /** The documents that the order takes from these sources. */
  public static Content documents(
      Mapping mapping, DocOrder numbering, List<VersionSource> sources) {
    DocOrder order = numbering.byKey();
    IntFunction<StoredVersion> document =
        row -> sources.get(order.source(row)).document(order.oldDoc(row));
    return (stream, identity) -> {
      var indexBytes = new AtomicLong();
      var counted = new CountingStream(stream, indexBytes::addAndGet);
      SegmentWriter.write(
          mapping, numbering, LostRepeats.find(mapping, order, sources, stream), counted);
      var out = new SectionOutput(stream);
      int sampled = Math.min(MAX_SAMPLE, order.size() / SAMPLED_ONE_IN);
      List<byte[]> sample =
          IntStream.range(0, sampled)
              .mapToObj(i -> document.apply(i * (order.size() / sampled)).summary())
              .toList();
      var bodies = SourceWriter.write(order, sources, out);
      var written =
          new Written(order.size(), bodies::placeOf, SummaryPacker.of(sample), bodies.dictionary());
      VersionCursor all =
          VersionCursor.of(IntStream.range(0, order.size()).mapToObj(document).iterator());
      writeTables(
          listing -> listing == Listing.ALL ? all : () -> null,
          written,
          numbering::docOfKey,
          identity,
          out);
      writeEnd(indexBytes.get(), stream);
    };
  }

  /**
   * Tombstones, which are read several times and never all held in the heap.
   *
   * @param versions gives a new cursor over those in a listing
   */
  public static Content tombstones(Function<Listing, VersionCursor> versions) {
    return (stream, identity) -> {
      var out = new SectionOutput(stream);
      writeTables(versions, writeReceipts(versions.apply(Listing.ALL), out), null, identity, out);
      writeEnd(0, stream);
    };
  }

  private static Written writeReceipts(VersionCursor versions, SectionOutput out)
      throws IOException {
    int count = 0;
    for (StoredVersion version; (version = versions.next()) != null; count++) {
      byte[] receipt = version.body();
      if (receipt.length > 0) {
        CheckedBytes.write(out, receipt, receipt.length, out.position());
      }
    }
    var end = new AtomicLong();
    VersionTable.Places places =
        (_, length) ->
            length == 0
                ? BodyPlace.NONE
                : new BodyPlace(end.getAndAdd(length + CheckedBytes.SUM_BYTES), 0, length);
    return new Written(count, places, SummaryPacker.of(List.of()), new byte[0]);
  }

  private static void writeTables(
      Function<Listing, VersionCursor> versions,
      Written written,
      @Nullable IntUnaryOperator docsByRow,
      long identity,
      SectionOutput out)
      throws IOException {
    var directory = new ByteBuffersDataOutput();
    directory.writeVInt(SegmentFile.VERSION);
    directory.writeVLong(identity);
    written.summaries.write(directory);
    directory.writeVInt(written.dictionary.length);
    directory.writeBytes(written.dictionary);
    var filter = new IdFilter.Builder(written.count);
    var shards = new BitSet();
    VersionCursor all = versions.apply(Listing.ALL);
    VersionCursor noted =
        () -> {
          StoredVersion version = all.next();
          if (version != null) {
            filter.add(version.key().id());
            shards.set(version.key().shard());
          }
          return version;
        };
    SummaryPacker.Packing summaries = written.summaries.packing();
    VersionTable.write(noted, docsByRow, written.places, summaries, out, directory);
    for (Listing listing : List.of(Listing.TAKEDOWNS, Listing.OPEN_TAKEDOWNS)) {
      VersionTable.write(
          versions.apply(listing), null, (_, _) -> BodyPlace.NONE, summaries, out, directory);
    }
    filter.write(out, directory);
    byte[] shardBits = shards.toByteArray();
    directory.writeVInt(shardBits.length);
    directory.writeBytes(shardBits);
    long root = out.position();
    directory.copyTo(out);
    out.finish(root);
  }

  private static void writeEnd(long indexBytes, OutputStream stream) throws IOException {
    stream.write(
        ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(indexBytes).array());
  }

  private static final class CountingStream extends FilterOutputStream {
    private final LongConsumer onWritten;

    CountingStream(OutputStream stream, LongConsumer onWritten) {
      super(stream);
      this.onWritten = onWritten;
    }

    @Override
    public void write(byte[] data, int offset, int length) throws IOException {
      out.write(data, offset, length);
      onWritten.accept(length);
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }
  }
}
