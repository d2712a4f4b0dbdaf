package quillstone.model.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.lucene.util.StringHelper;

/** A document's id, and the shard that it belongs to. */
public record Key(int shard, String id) {
  /** Stored data depends on this function: it must never change. */
  public static Key of(String id, int shardCount) {
    return new Key(Math.floorMod(hashOf(id.getBytes(UTF_8)), shardCount), id);
  }

  /** Of an id in UTF-8. Its remainder by the number of shards is the id's shard. */
  public static int hashOf(byte[] id) {
    return StringHelper.murmurhash3_x86_32(id, 0, id.length, 0);
  }

  /** The same id, with this added to its shard's number. */
  public Key shifted(int by) {
    return new Key(shard + by, id);
  }
}
