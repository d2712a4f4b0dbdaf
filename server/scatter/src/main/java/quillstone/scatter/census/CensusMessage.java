package quillstone.scatter.census;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Protocol;
import quillstone.model.search.Statistics;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/** What coordinators say to each other about a slice's census. */
sealed interface CensusMessage {
  Protocol<CensusMessage> PROTOCOL =
      new Protocol<>(44, Protocol.Traffic.BULK, Codec.of(CensusMessage.class));

  /** The shards of the collection that is counted. */
  ShardSet collection();

  /** Asks for a census that is not due for a collection with these totals. */
  @Tag(1)
  record Request(long id, ShardSet collection, int slice, Map<String, Statistics.Field> totals)
      implements CensusMessage {}

  /**
   * Answers a request.
   *
   * @param census with its times counted from the reply, or null if it is being taken
   */
  @Tag(2)
  record Reply(long id, ShardSet collection, int slice, @Nullable Census census)
      implements CensusMessage {}
}
