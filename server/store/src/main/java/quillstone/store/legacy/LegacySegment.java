package quillstone.store.legacy;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.zip.CRC32;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.util.IOConsumer;
import quillstone.index.io.CorruptSectionException;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.wire.WireReader;
import quillstone.store.disk.Bodies;
import quillstone.store.disk.IndexFolder;
import quillstone.store.disk.Manifest;
import quillstone.store.disk.SegmentRemains.Found;
import quillstone.store.disk.VersionKey;

/**
 * A segment of version 1: a header, the bodies, the rows, each row's offset, parts that are not
 * needed, a table of contents with its length, and a footer with a CRC-32. Owned by one thread.
 */
public final class LegacySegment implements Closeable {
  private static final int FOOTER_BYTES = 2 * Long.BYTES;
  private static final int CHUNK_BYTES = 1 << 16;
  private static final int TAKEN_DOWN = 2;

  private final Manifest.Entry entry;
  private final IndexInput file;
  private final int rows;
  private final long offsets;

  /** Verifies every byte. Throws {@link CorruptSectionException} if the file has changed. */
  LegacySegment(Directory folder, Manifest.Entry entry) throws IOException {
    this.entry = entry;
    file = folder.openInput(entry.file(), IOContext.DEFAULT);
    try {
      verify();
      long end = file.length() - FOOTER_BYTES - Integer.BYTES;
      file.seek(end);
      int length = file.readInt();
      file.seek(end - length);
      var contents = new WireReader(ByteBuffer.wrap(read(length)));
      rows = contents.intNumber();
      offsets = contents.number();
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Gives the current versions, unless any of the file is damaged: only the whole has a sum. */
  public static Found readIfSound(
      IndexFolder folder, Manifest.Entry entry, IOConsumer<Change> action) throws IOException {
    try (var directory = new NIOFSDirectory(folder.path())) {
      LegacySegment segment;
      try {
        segment = new LegacySegment(directory, entry);
      } catch (CorruptSectionException _) {
        return Found.SOME;
      } catch (IOException _) {
        return Found.ALL_THAT_COULD_BE_READ;
      }
      try (segment) {
        segment.forEachCurrent(action);
      }
      return Found.ALL;
    }
  }

  void forEachCurrent(IOConsumer<Change> action) throws IOException {
    BitSet dead = BitSet.valueOf(entry.dead());
    int shard = entry.shards().next(0);
    for (int row = dead.nextClearBit(0); row < rows; row = dead.nextClearBit(row + 1)) {
      action.accept(change(shard, row));
    }
  }

  private Change change(int shard, int row) throws IOException {
    file.seek(offsets + (long) row * Long.BYTES);
    file.seek(file.readLong());
    Key key = new VersionKey(shard, read(file.readVInt())).toKey();
    long bodyOffset = file.readVLong();
    int bodyBytes = file.readVInt();
    var version =
        new Version(
            (file.readVInt() & TAKEN_DOWN) != 0,
            file.readZLong(),
            new Stamp(file.readZLong(), file.readZLong(), file.readZLong()));
    file.seek(bodyOffset);
    return new Change(key, version, Bodies.unpack(read(bodyBytes)));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void verify() throws IOException {
    var crc = new CRC32();
    for (long left = file.length() - Long.BYTES; left > 0; left -= CHUNK_BYTES) {
      crc.update(read((int) Math.min(left, CHUNK_BYTES)));
    }
    if (file.length() < FOOTER_BYTES || crc.getValue() != expectedSum()) {
      throw new CorruptSectionException("it fails its checksum");
    }
  }

  /** Without a manifest to say, it is the one at the file's end. */
  private long expectedSum() throws IOException {
    return entry.identity() == Manifest.Entry.UNKNOWN
        ? ByteBuffer.wrap(read(Long.BYTES)).getLong()
        : entry.identity();
  }

  private byte[] read(int length) throws IOException {
    byte[] bytes = new byte[length];
    file.readBytes(bytes, 0, length);
    return bytes;
  }
}
