package quillstone.replication.message;

import java.util.List;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.wire.Codec;

/**
 * Heads as bytes, which take a quarter of the memory and are sent on as they are. They have no
 * routings, so erasure need not visit them.
 */
public record PackedHeads(int count, byte[] bytes) {
  private record Heads(List<Head> list) {}

  private static final Codec<Heads> HEADS = Codec.of(Heads.class);

  public static PackedHeads of(List<Change> changes) {
    var heads = new Heads(changes.stream().map(change -> change.head().withoutRouting()).toList());
    return new PackedHeads(changes.size(), HEADS.encode(heads));
  }

  public List<Head> unpack() {
    return HEADS.decode(bytes).list;
  }
}
