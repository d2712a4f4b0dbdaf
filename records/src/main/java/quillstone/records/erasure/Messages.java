package quillstone.records.erasure;

import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.runtime.Protocol;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.model.wire.Codec;

/** What a {@link Registrar} and an {@link Eraser} say to each other. */
final class Messages {
  /**
   * Asks for a pass. It is repeated, with the same id, until it is answered.
   *
   * @param takenDown ids whose takedowns the node should hold
   * @param foreign shards that it should not hold at all
   */
  record Order(long id, List<Key> takenDown, ShardSet foreign) {}

  /**
   * The pass is over.
   *
   * @param doubtful the shards that were not as the order expected, and may still have such text
   */
  record Report(long id, ShardSet doubtful) {}

  static final Protocol<Order> ORDER = new Protocol<>(62, Traffic.BULK, Codec.of(Order.class));
  static final Protocol<Report> REPORT =
      new Protocol<>(63, Traffic.CONTROL, Codec.of(Report.class));

  private Messages() {}
}
