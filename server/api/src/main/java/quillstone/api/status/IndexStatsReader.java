package quillstone.api.status;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.index.IndexSelection;
import quillstone.api.index.Indices;
import quillstone.api.status.ClusterStatus.Node;
import quillstone.http.Request;
import quillstone.model.cluster.NodeId;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;

/** Measures the indices that a request names, as far as its caller may see them. */
public record IndexStatsReader(ClusterStatus status, NodeUsage.Source usages) {
  private static final Search COUNT =
      new Search(
          new Query.MatchAll(), 0, List.of(), null, Long.MAX_VALUE, List.of(), Fetch.NOTHING);
  private static final long COUNTING_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int COUNTS_AT_ONCE = 64;

  CompletableFuture<List<IndexStats>> read(Request request, IndexNames names) {
    List<Index> chosen = names.select(IndexSelection.of(request.parameters()), request.caller());
    var counted = countAll(chosen, request.clock().nanos() + COUNTING_NANOS);
    return status
        .snapshot()
        .thenCompose(
            cluster ->
                usages
                    .ask(holdersIn(cluster))
                    .thenCombineAsync(
                        counted,
                        (reports, counts) ->
                            chosen.stream()
                                .map(
                                    each ->
                                        IndexStats.of(
                                            each, cluster, reports, counts.get(each.name())))
                                .toList(),
                        Indices.OFF_LOOP));
  }

  private static List<NodeId> holdersIn(ClusterStatus.Snapshot cluster) {
    return cluster.nodes().stream()
        .filter(node -> node.up() && !node.assigned().isEmpty())
        .map(Node::id)
        .toList();
  }

  private static CompletableFuture<Map<String, Long>> countAll(
      List<Index> chosen, long deadlineNanos) {
    var counts = new ConcurrentHashMap<String, Long>();
    CompletableFuture<Void> counted = completedFuture(null);
    for (List<Index> some :
        chosen.stream().gather(Gatherers.windowFixed(COUNTS_AT_ONCE)).toList()) {
      counted =
          counted.thenCompose(
              _ ->
                  CompletableFuture.allOf(
                      some.stream()
                          .map(index -> count(index, deadlineNanos, counts))
                          .toArray(CompletableFuture<?>[]::new)));
    }
    return counted.thenApply(_ -> counts);
  }

  /** An index that cannot be counted whole, or is seen through a filter, gets no count. */
  private static CompletableFuture<Void> count(
      Index index, long deadlineNanos, Map<String, Long> counts) {
    if (!index.entry().isOpen() || !index.filter().isEmpty()) {
      return completedFuture(null);
    }
    return index
        .searches()
        .search(COUNT, false, deadlineNanos)
        .thenAccept(
            answer -> {
              if (answer instanceof Answer.Found found && !found.coverage().partial()) {
                counts.put(index.name(), found.ranked().total());
              }
            });
  }
}
