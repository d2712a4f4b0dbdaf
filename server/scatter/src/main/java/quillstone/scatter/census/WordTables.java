package quillstone.scatter.census;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.EvidenceSource;
import quillstone.model.runtime.HeapShare;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.scatter.dispatch.Dispatcher;

/** A coordinator's {@link WordTable} of each collection that is searched. Owned by its loop. */
public final class WordTables {
  private final Map<ShardSet, WordTable> tables = new HashMap<>();
  private final Supplier<ShardMap> maps;
  private final Function<ShardSet, WordTable> newTable;

  /** Any thread may call it. */
  public WordTables(
      Loop loop,
      Network network,
      Supplier<ShardMap> maps,
      Dispatcher dispatcher,
      EvidenceSource evidence,
      long leastDocuments,
      MeterRegistry meters) {
    // The words of 2 billion standard documents, about 400 MB, then fit a heap of 8 GB.
    var room = new TableRoom(HeapShare.WORD_TABLES.bytes() / 4 * 3);
    this.maps = maps;
    newTable =
        collection ->
            new WordTable(
                collection, loop, network, maps, dispatcher, evidence, room, leastDocuments);
    var _ = meters.gauge("quillstone.search.common.words", room, TableRoom::words);
    network.listen(
        CensusMessage.PROTOCOL,
        loop,
        (from, message) -> of(message.collection()).receive(from, message));
  }

  /** The table of the collection that has these shards. */
  public WordTable of(ShardSet collection) {
    if (!tables.containsKey(collection)) {
      // That of a deleted collection empties by itself, as any does that is not renewed.
      ShardSet live = maps.get().allShards();
      tables.keySet().removeIf(shards -> !live.intersects(shards));
    }
    return tables.computeIfAbsent(collection, newTable);
  }
}
