package quillstone.model.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.lucene.util.StringHelper;

/** A document's id, and the shard that it belongs to. */
public record Key(int shard, String id) {
  /** Stored data depends on this function: it must never change. */
  public static Key of(String id, int shardCount) {
    byte[] bytes = id.getBytes(UTF_8);
    return new Key(
        Math.floorMod(StringHelper.murmurhash3_x86_32(bytes, 0, bytes.length, 0), shardCount), id);
  }

  /** The same id, with this added to its shard's number. */
  public Key shifted(int by) {
    return new Key(shard + by, id);
  }
}
