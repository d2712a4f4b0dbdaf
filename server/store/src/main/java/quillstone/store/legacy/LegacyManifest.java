package quillstone.store.legacy;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.wire.Codec;
import quillstone.store.disk.Manifest;

/** A manifest of version 1. */
record LegacyManifest(CollectionSpec collection, Map<Integer, List<Entry>> shards) {
  static final int VERSION = 1;

  private static final Codec<LegacyManifest> CODEC = Codec.of(LegacyManifest.class);

  /**
   * One segment of a shard.
   *
   * @param superseded the gaps between the rows that the shard's other segments supersede
   */
  record Entry(String file, long checksum, List<Integer> superseded) {
    /** Its checksum serves as its identity. */
    Manifest.Entry inShard(int shard) {
      var rows = new BitSet();
      int row = 0;
      for (int gap : superseded) {
        row += gap;
        rows.set(row);
      }
      return new Manifest.Entry(file, checksum, ShardSet.of(shard), rows.toByteArray(), 0);
    }
  }

  List<Manifest.Entry> entriesOf(ShardSet wanted) {
    return wanted.stream()
        .boxed()
        .flatMap(
            shard ->
                shards.getOrDefault(shard, List.of()).stream().map(entry -> entry.inShard(shard)))
        .toList();
  }

  ShardSet held() {
    return ShardSet.of(shards.keySet(), shard -> shard);
  }

  static LegacyManifest of(Manifest.Frame frame) {
    ByteBuffer content = frame.content();
    // Its length comes first, at seven bits to the byte.
    while (content.get() < 0) {}
    return CODEC.decode(content);
  }
}
