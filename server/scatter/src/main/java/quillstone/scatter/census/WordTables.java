package quillstone.scatter.census;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.EvidenceSource;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.scatter.dispatch.Dispatcher;

/** A coordinator's {@link CommonWords} of each collection that is searched. Owned by its loop. */
public final class WordTables {
  private final Map<ShardSet, CommonWords> tables = new HashMap<>();
  private final AtomicInteger words = new AtomicInteger();
  private final Supplier<ShardMap> maps;
  private final Function<ShardSet, CommonWords> newTable;

  /** Any thread may call it. */
  public WordTables(
      Loop loop,
      Network network,
      Supplier<ShardMap> maps,
      Dispatcher dispatcher,
      EvidenceSource evidence,
      MeterRegistry meters) {
    this.maps = maps;
    newTable =
        collection -> new CommonWords(collection, loop, network, maps, dispatcher, evidence, words);
    var _ = meters.gauge("quillstone.search.common.words", words);
    network.listen(
        CensusMessage.PROTOCOL,
        loop,
        (from, message) -> of(message.collection()).receive(from, message));
  }

  /** The table of the collection that has these shards. */
  public CommonWords of(ShardSet collection) {
    if (!tables.containsKey(collection)) {
      // That of a deleted collection empties by itself, as any does that is not renewed.
      ShardSet live = maps.get().allShards();
      tables.keySet().removeIf(shards -> !live.intersects(shards));
    }
    return tables.computeIfAbsent(collection, newTable);
  }
}
