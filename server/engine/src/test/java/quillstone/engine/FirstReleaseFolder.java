package quillstone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32;
import org.apache.lucene.store.ByteBuffersDataOutput;
import quillstone.model.document.Change;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireWriter;

/** Writes an index of format 1, with just the parts that a migration reads. */
final class FirstReleaseFolder {
  record Manifest(CollectionSpec collection, Map<Integer, List<Entry>> shards) {}

  record Entry(String file, long checksum, List<Integer> superseded) {}

  private FirstReleaseFolder() {}

  static void write(Path folder, CollectionSpec collection, Collection<Change> changes)
      throws IOException {
    Files.createDirectories(folder);
    var shards = new TreeMap<Integer, List<Entry>>();
    for (int shard : collection.shards()) {
      String name = "shard-" + shard + "-1.segment";
      byte[] file = segment(changes.stream().filter(c -> c.key().shard() == shard).toList());
      shards.put(shard, List.of(new Entry(name, seal(file), List.of())));
      Files.write(folder.resolve(name), file);
    }
    var out = new ByteBuffersDataOutput();
    out.writeBytes(HexFormat.of().parseHex("3fd76c1712"));
    out.writeBytes("QuillstoneManifest".getBytes(UTF_8));
    out.writeBytes(new byte[] {0, 0, 0, 1});
    byte[] content = Codec.of(Manifest.class).encode(new Manifest(collection, shards));
    out.writeVInt(content.length);
    out.writeBytes(content);
    out.writeBytes(new byte[2 * Long.BYTES]);
    byte[] file = out.toArrayCopy();
    var _ = seal(file);
    Files.write(folder.resolve("manifest"), file);
  }

  private static byte[] segment(List<Change> changes) throws IOException {
    var out = new ByteBuffersDataOutput();
    var rows = new ArrayList<Long>();
    for (Change change : changes) {
      long bodyOffset = out.size();
      byte[] body = change.body().length == 0 ? new byte[0] : Zstd.compress(change.body());
      out.writeBytes(body);
      rows.add(out.size());
      out.writeString(change.key().id());
      out.writeVLong(bodyOffset);
      out.writeVInt(body.length);
      out.writeVInt(change.version().takenDown() ? 2 : 0);
      out.writeZLong(change.version().external());
      out.writeZLong(change.version().stamp().view());
      out.writeZLong(change.version().stamp().clock());
      out.writeZLong(change.version().stamp().unique());
    }
    var contents = new WireWriter();
    contents.number(rows.size());
    contents.number(out.size());
    rows.forEach(out::writeLong);
    int length = contents.asBuffer().remaining();
    out.writeBytes(contents.asBuffer());
    out.writeInt(length);
    out.writeBytes(new byte[2 * Long.BYTES]);
    return out.toArrayCopy();
  }

  /** Puts the file's checksum in its last bytes, and returns it. */
  private static long seal(byte[] file) {
    var crc = new CRC32();
    crc.update(file, 0, file.length - Long.BYTES);
    ByteBuffer.wrap(file).putLong(file.length - Long.BYTES, crc.getValue());
    return crc.getValue();
  }
}
