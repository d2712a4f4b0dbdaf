package quillstone.scatter;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.EvidenceSource;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.search.Answer;
import quillstone.model.search.Gate;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.scatter.census.WordTables;
import quillstone.scatter.dispatch.Dispatcher;
import quillstone.scatter.inquiry.QueryBatcher;
import quillstone.scatter.message.Level;

/** The top of the query path. */
public final class SearchCoordinator {
  private final QueryBatcher batcher;
  private final Dispatcher dispatcher;

  private SearchCoordinator(QueryBatcher batcher, Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
    this.batcher = batcher;
  }

  /** Any thread may call it. The loop polls {@code maps}, which must be cheap. */
  public static SearchCoordinator start(
      Loop loop,
      Network network,
      Supplier<ShardMap> maps,
      EvidenceSource evidence,
      ScatterSettings settings,
      MeterRegistry meters) {
    var dispatcher = Dispatcher.start(Level.COORDINATOR, loop, network, maps, settings, meters);
    var commonWords =
        new WordTables(
            loop, network, maps, dispatcher, evidence, settings.censusDocuments(), meters);
    return new SearchCoordinator(
        new QueryBatcher(loop, dispatcher, evidence, commonWords, settings, meters), dispatcher);
  }

  /** As {@link Dispatcher#outOfReach}. It may name a node that has since lost its replicas. */
  public List<NodeId> outOfReach() {
    return dispatcher.outOfReach();
  }

  /**
   * The searches of the collection that has these shards, which the supplier of maps must know of.
   * Their answers count its shards from 0.
   */
  public Searches searchesOf(ShardSet collection) {
    return new Searches() {
      @Override
      public CompletableFuture<Answer> search(
          Search search, boolean freshStatistics, long deadlineNanos) {
        return batcher.submit(
            collection, search.keptToSlice(collection.size()), freshStatistics, deadlineNanos);
      }

      @Override
      public Gate gate() {
        return batcher.gate();
      }
    };
  }

  /** One for all collections, since they share the nodes. */
  public Gate gate() {
    return batcher.gate();
  }
}
