package quillstone.scatter.census;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Protocol;
import quillstone.model.search.Statistics;
import quillstone.model.wire.Added;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/** What coordinators say to each other about a slice's census. */
sealed interface CensusMessage {
  Protocol<CensusMessage> PROTOCOL =
      new Protocol<>(44, Protocol.Traffic.BULK, Codec.of(CensusMessage.class));

  /** The shards of the collection that is counted. */
  ShardSet collection();

  /**
   * Asks for a census that is not due for a collection with these totals.
   *
   * @param copyOnly whether the asker is taking it itself, and only wants one meanwhile
   */
  @Tag(1)
  record Request(
      long id,
      ShardSet collection,
      int slice,
      Map<String, Statistics.Field> totals,
      @Added(1) boolean copyOnly)
      implements CensusMessage {}

  /**
   * Answers a request.
   *
   * @param census with its times counted from the reply, or null if it is being taken
   */
  @Tag(3)
  record Reply(long id, ShardSet collection, int slice, @Nullable Census census)
      implements CensusMessage {}
}
