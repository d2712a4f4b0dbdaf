package quillstone.engine;

import static quillstone.engine.TestIndex.await;

import java.util.ArrayList;
import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.store.ShardExport;
import quillstone.model.store.ShardImport;

/** Takes exports to imports, as replication does. */
final class Copies {
  private Copies() {}

  static ShardExport export(TestIndex index, int... shards) {
    return await(
        index.store().export(ShardSet.of(shards), new ShardExport.Limits(1 << 20, Long.MAX_VALUE)));
  }

  static List<byte[]> pieces(ShardExport export) {
    var pieces = new ArrayList<byte[]>();
    ShardExport.Piece piece;
    do {
      piece = await(export.next());
      pieces.add(piece.bytes());
    } while (!piece.last());
    return pieces;
  }

  /** Leaves the import unfinished. */
  static ShardImport deliver(ShardExport export, TestIndex to) {
    return deliver(export.contents().shards(), pieces(export), to);
  }

  static ShardImport deliver(ShardSet shards, List<byte[]> pieces, TestIndex to) {
    ShardImport incoming = to.store().receive(shards);
    pieces.forEach(piece -> await(incoming.write(piece).exceptionally(_ -> null)));
    return incoming;
  }
}
