package quillstone.api.status;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.IndexJson;
import quillstone.api.index.IndexNames;
import quillstone.api.index.IndexSelection;
import quillstone.api.index.Indices;
import quillstone.api.index.NameList;
import quillstone.http.Access;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.StoreSize;

/** {@code _cat/indices} and {@code _cat/aliases}. */
public record IndexCatApi(Indices indices, IndexStatsReader reader) {
  public List<Route> routes() {
    return List.of(
        Route.of(
                "GET",
                "/_cat/indices /_cat/indices/{index}",
                Access.READ,
                request -> indices.withLatest(names -> listIndices(request, names)))
            .taking(Table.PARAMETERS)
            .taking("expand_wildcards health"),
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
    String wanted = request.parameters().choice("health", "any", "green", "yellow", "red");
    var table =
        new Table(
            "health",
            "status",
            "index",
            "uuid",
            "pri",
            "rep",
            "docs.count",
            "docs.deleted",
            "store.size",
            "pri.store.size",
            "lineage",
            "shard.numbers");
    return reader
        .read(request, names)
        .thenApply(
            all -> {
              all.stream()
                  .filter(
                      index ->
                          wanted.equals("any") || wanted.equalsIgnoreCase(index.health().name()))
                  .forEach(index -> addRow(table, index));
              return table.toResponse(request.parameters());
            });
  }

  private static void addRow(Table table, IndexStats index) {
    CollectionEntry entry = index.entry();
    table.add(
        index.health().name().toLowerCase(Locale.ROOT),
        entry.shut() ? "close" : entry.isOpen() ? "open" : "opening",
        entry.name(),
        IndexJson.uuidOf(entry),
        Integer.toString(index.shards()),
        Integer.toString(IndexStats.COPIES - 1),
        Objects.toString(index.documents(), ""),
        cell(index.primaries(), StoreSize::deleted),
        cell(index.total(), StoreSize::bytes),
        cell(index.primaries(), StoreSize::bytes),
        Integer.toString(entry.lineage()),
        entry.shards().toString());
  }

  private static String cell(@Nullable StoreSize size, ToLongFunction<StoreSize> figure) {
    return size == null ? "" : Long.toString(figure.applyAsLong(size));
  }

  private static Response listAliases(Request request, IndexNames names) {
    NameList asked = NameList.of(request.parameters().list("name"));
    var table = new Table("alias", "index", "filter", "is_write_index");
    for (CollectionEntry entry :
        IndexSelection.of(request.parameters()).entriesIn(names.catalog(), request.caller())) {
      entry
          .aliases()
          .forEach(
              (name, alias) -> {
                if (IndexNames.permits(request.caller(), name) && asked.takes(name)) {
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
