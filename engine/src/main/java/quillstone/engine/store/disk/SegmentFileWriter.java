package quillstone.engine.store.disk;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDataOutput;
import quillstone.engine.format.DocOrder;
import quillstone.engine.format.SegmentWriter;
import quillstone.engine.io.SectionOutput;
import quillstone.model.schema.Mapping;

/**
 * Writes a {@link SegmentFile}: the index of its documents if it has any, a section of versions,
 * and the length of the index. The versions are all that is needed to build the index again.
 */
public final class SegmentFileWriter {
  private SegmentFileWriter() {}

  /** Writes a whole file, which carries this number. */
  public interface Content {
    void write(OutputStream stream, long identity) throws IOException;
  }

  /** The documents that the order takes from these sources. */
  public static Content documents(Mapping mapping, DocOrder order, List<VersionSource> sources) {
    Supplier<VersionCursor> versions =
        () ->
            VersionCursor.of(
                IntStream.range(0, order.size())
                    .mapToObj(doc -> sources.get(order.source(doc)).document(order.oldDoc(doc)))
                    .iterator());
    return (stream, identity) -> {
      var counted = new CountingStream(stream);
      SegmentWriter.write(mapping, order, counted);
      writeVersions(
          listing -> listing == Listing.ALL ? versions.get() : () -> null,
          counted.bytes,
          stream,
          identity);
    };
  }

  /**
   * Tombstones, which are read several times and never all held in the heap.
   *
   * @param versions gives a new cursor over those in a listing
   */
  public static Content tombstones(Function<Listing, VersionCursor> versions) {
    return (stream, identity) -> writeVersions(versions, 0, stream, identity);
  }

  private static void writeVersions(
      Function<Listing, VersionCursor> versions,
      long indexBytes,
      OutputStream stream,
      long identity)
      throws IOException {
    var out = new SectionOutput(stream);
    var directory = new ByteBuffersDataOutput();
    directory.writeVInt(SegmentFile.VERSION);
    directory.writeVLong(identity);
    var filter = new IdFilter.Builder(VersionTable.writeBodies(versions.apply(Listing.ALL), out));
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
    VersionTable.write(noted, indexBytes > 0, true, out, directory);
    VersionTable.write(versions.apply(Listing.TAKEDOWNS), false, false, out, directory);
    VersionTable.write(versions.apply(Listing.OPEN_TAKEDOWNS), false, false, out, directory);
    filter.write(out, directory);
    byte[] shardBits = shards.toByteArray();
    directory.writeVInt(shardBits.length);
    directory.writeBytes(shardBits);
    long root = out.position();
    directory.copyTo(out);
    out.finish(root);
    stream.write(
        ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(indexBytes).array());
  }

  private static final class CountingStream extends FilterOutputStream {
    private long bytes;

    CountingStream(OutputStream stream) {
      super(stream);
    }

    @Override
    public void write(byte[] data, int offset, int length) throws IOException {
      out.write(data, offset, length);
      bytes += length;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }
  }
}
