package quillstone.api.status;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import quillstone.api.index.Index;
import quillstone.api.index.IndexJson;
import quillstone.api.index.IndexNames;
import quillstone.api.index.IndexSelection;
import quillstone.api.index.Indices;
import quillstone.http.Access;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Glob;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;

/** {@code _cat/indices} and {@code _cat/aliases}. */
public record IndexCatApi(Indices indices, ClusterStatus status) {
  private static final Search COUNT =
      new Search(
          new Query.MatchAll(), 0, List.of(), null, Long.MAX_VALUE, List.of(), Fetch.NOTHING);
  private static final long COUNTING_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int COUNTS_AT_ONCE = 64;

  public List<Route> routes() {
    return List.of(
        Route.of(
                "GET",
                "/_cat/indices /_cat/indices/{index}",
                Access.READ,
                request -> indices.withLatest(names -> listIndices(request, names)))
            .taking(Table.PARAMETERS)
            .taking("expand_wildcards"),
        Route.of(
                "GET",
                "/_cat/aliases /_cat/aliases/{name}",
                Access.READ,
                request ->
                    indices.withLatest(names -> completedFuture(listAliases(request, names))))
            .taking(Table.PARAMETERS)
            .taking("expand_wildcards"));
  }

  private CompletableFuture<Response> listIndices(Request request, IndexNames names) {
    List<Index> chosen = names.select(IndexSelection.of(request.parameters()), request.caller());
    var counts = new ConcurrentHashMap<String, Long>();
    long deadlineNanos = request.clock().nanos() + COUNTING_NANOS;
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
    return counted
        .thenCompose(_ -> status.snapshot())
        .thenApplyAsync(
            now -> {
              var table =
                  new Table(
                      "health",
                      "status",
                      "index",
                      "uuid",
                      "pri",
                      "rep",
                      "docs.count",
                      "lineage",
                      "shard.numbers");
              for (Index index : chosen) {
                CollectionEntry entry = index.entry();
                table.add(
                    new Health(now, List.of(entry)).colour().name().toLowerCase(Locale.ROOT),
                    entry.shut() ? "close" : entry.isOpen() ? "open" : "opening",
                    entry.name(),
                    IndexJson.uuidOf(entry),
                    Integer.toString(entry.spec().shardCount()),
                    "2",
                    Objects.toString(counts.get(entry.name()), ""),
                    Integer.toString(entry.lineage()),
                    entry.shards().toString());
              }
              return table.toResponse(request.parameters());
            },
            Indices.OFF_LOOP);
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

  private static Response listAliases(Request request, IndexNames names) {
    List<String> asked = request.parameters().list("name");
    var table = new Table("alias", "index", "filter", "is_write_index");
    for (CollectionEntry entry : names.catalog().entries()) {
      entry
          .aliases()
          .forEach(
              (name, alias) -> {
                if (IndexNames.permits(request.caller(), name)
                    && (asked.isEmpty()
                        || asked.stream().anyMatch(pattern -> Glob.matches(pattern, name)))) {
                  table.add(
                      name,
                      entry.name(),
                      alias.filter().isEmpty() ? "-" : "*",
                      Objects.toString(alias.writeIndex(), "-"));
                }
              });
    }
    return table.toResponse(request.parameters());
  }
}
