package quillstone.index.disk;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Archive;
import quillstone.model.wire.Codec;

/** The commit point of all of a node's shards. A file that it does not name is garbage. */
public record Manifest(Archive archive, Map<Integer, List<Entry>> shards) {
  public static final String NAME = "manifest";
  static final String PENDING = NAME + ".pending";
  private static final Codec<Manifest> CODEC = Codec.of(Manifest.class);

  /** One segment of a shard, and the rows in it that its other segments supersede. */
  public record Entry(String file, long checksum, Mask superseded) {}

  /** The folder's manifest, or null if it has none. */
  public static @Nullable Manifest read(Directory folder) throws IOException {
    try (IndexInput in = folder.openInput(NAME, IOContext.DEFAULT)) {
      CodecUtil.checksumEntireFile(in);
      Format.MANIFEST.readHeader(in);
      return CODEC.decode(Row.readBytes(in));
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /** Durably replaces the manifest. The segments that it names must have been synced. */
  public void write(Directory folder) throws IOException {
    IOUtils.deleteFilesIgnoringExceptions(folder, PENDING);
    try (IndexOutput out = folder.createOutput(PENDING, IOContext.DEFAULT)) {
      Format.MANIFEST.writeHeader(out);
      byte[] bytes = CODEC.encode(this);
      out.writeVInt(bytes.length);
      out.writeBytes(bytes, bytes.length);
      CodecUtil.writeFooter(out);
    }
    folder.sync(List.of(PENDING));
    // The segments' names must be durable before a manifest that needs them can be.
    folder.syncMetaData();
    folder.rename(PENDING, NAME);
    folder.syncMetaData();
  }
}
