package quillstone.api.status;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.IndexJson;
import quillstone.api.index.IndexSelection;
import quillstone.api.index.Indices;
import quillstone.api.index.TreeResponse;
import quillstone.http.Access;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.StoreSize;

/** {@code _stats}. */
public record IndexStatsApi(Indices indices, IndexStatsReader reader) {
  public List<Route> routes() {
    String paths = "/_stats /_stats/{metric} /{index}/_stats /{index}/_stats/{metric}";
    return List.of(
        Route.of("GET", paths, Access.READ, this::answer)
            .taking(IndexSelection.PARAMETERS)
            .taking("level"));
  }

  private CompletableFuture<Response> answer(Request request) {
    List<String> sections = SizeJson.choose(request.parameters().list("metric"), SizeJson.SECTIONS);
    boolean each = request.parameters().choice("level", "indices", "cluster").equals("indices");
    return indices.withLatest(
        names ->
            reader
                .read(request, names)
                .thenApply(all -> TreeResponse.of(describe(all, sections, each))));
  }

  private static ObjectNode describe(List<IndexStats> all, List<String> sections, boolean each) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    int replicas = IndexStats.COPIES * all.stream().mapToInt(IndexStats::shards).sum();
    int reporting = Math.min(replicas, all.stream().mapToInt(IndexStats::reporting).sum());
    body.putObject("_shards")
        .put("total", replicas)
        .put("successful", reporting)
        .put("failed", replicas - reporting);
    addUp(all, sections, body.putObject("_all"));
    if (each) {
      ObjectNode byName = body.putObject("indices");
      for (IndexStats index : all) {
        CollectionEntry entry = index.entry();
        addUp(
            List.of(index),
            sections,
            byName.putObject(entry.name()).put("uuid", IndexJson.uuidOf(entry)));
      }
    }
    return body;
  }

  private static void addUp(List<IndexStats> some, List<String> sections, ObjectNode into) {
    Long documents = sum(some, IndexStats::documents, 0L, Long::sum);
    StoreSize primaries = sum(some, IndexStats::primaries, StoreSize.NONE, StoreSize::plus);
    StoreSize total = sum(some, IndexStats::total, StoreSize.NONE, StoreSize::plus);
    into.set("primaries", SizeJson.of(primaries, documents, sections));
    into.set("total", SizeJson.of(total, total == null ? null : total.documents(), sections));
  }

  /** Unknown if any part is. */
  private static <T> @Nullable T sum(
      List<IndexStats> some,
      Function<IndexStats, @Nullable T> figure,
      T zero,
      BinaryOperator<T> plus) {
    T sum = zero;
    for (IndexStats index : some) {
      T part = figure.apply(index);
      if (part == null) {
        return null;
      }
      sum = plus.apply(sum, part);
    }
    return sum;
  }
}
