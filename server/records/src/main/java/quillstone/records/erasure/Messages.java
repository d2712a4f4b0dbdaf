package quillstone.records.erasure;

import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.runtime.Protocol;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.model.wire.Codec;

/** What a {@link ReplicaPoll} and an {@link Eraser} say to each other. */
final class Messages {
  /**
   * Asks which open takedowns a replica has erased. It is repeated until it is answered.
   *
   * @param view only a node of an earlier release goes by it
   */
  record Ask(long id, long view, ShardSet shards) {}

  /**
   * The answer about the first of the shards.
   *
   * @param erased by passes over the copies that serve now
   * @param open how many open takedowns the latest passes found, those that are not named included
   */
  record Report(long id, ShardSet shards, List<Key> erased, long open) {}

  static final Protocol<Ask> ASK = new Protocol<>(62, Traffic.CONTROL, Codec.of(Ask.class));
  static final Protocol<Report> REPORT = new Protocol<>(63, Traffic.BULK, Codec.of(Report.class));

  private Messages() {}
}
