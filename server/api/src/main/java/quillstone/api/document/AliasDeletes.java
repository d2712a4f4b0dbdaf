package quillstone.api.document;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;

/**
 * Refuses a delete through an alias that would go on showing the document from another of its
 * indices. The delete reaches the write index alone, since the others may be unrelated.
 *
 * @param others the alias's other indices, with its filters
 */
record AliasDeletes(String alias, List<Index> others, LongSupplier clock) {
  private static final int READS_PER_ROUND = 2000;

  /** For the deletes that the name leads to the index. */
  static AliasDeletes of(IndexNames names, String name, Index index, LongSupplier clock) {
    return new AliasDeletes(name, names.besides(name, index), clock);
  }

  /**
   * By their places, the answers to those of the deletes that must not be sent.
   *
   * @param timeouts gives the time for each round of reads
   */
  CompletableFuture<Map<Integer, WriteResult>> refusalsOf(
      List<Write> deletes, LongSupplier timeouts) {
    if (others.isEmpty()) {
      return completedFuture(Map.of());
    }
    var refusals = new HashMap<Integer, WriteResult>();
    int size = Math.max(1, READS_PER_ROUND / others.size());
    CompletableFuture<Void> rounds = CompletableFuture.allOf();
    for (int from = 0; from < deletes.size(); from += size) {
      int first = from;
      List<Write> some = deletes.subList(from, Math.min(deletes.size(), from + size));
      rounds =
          rounds.thenComposeAsync(
              _ ->
                  check(some, timeouts.getAsLong(), (place, no) -> refusals.put(first + place, no)),
              Indices.OFF_LOOP);
    }
    return rounds.thenApply(_ -> refusals);
  }

  private CompletableFuture<Void> check(
      List<Write> deletes, long timeoutNanos, BiConsumer<Integer, WriteResult> refuse) {
    List<String> ids = deletes.stream().map(Write::id).toList();
    List<CompletableFuture<List<Outcome>>> reads;
    try {
      reads = others.stream().map(other -> read(other, ids, timeoutNanos)).toList();
    } catch (ApiException unusableFilter) {
      IntStream.range(0, ids.size())
          .forEach(place -> refuse.accept(place, new WriteResult.Failed(unusableFilter)));
      return CompletableFuture.allOf();
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenRunAsync(
            () -> {
              for (int i = 0; i < others.size(); i++) {
                List<Outcome> outcomes = reads.get(i).join();
                for (int place = 0; place < ids.size(); place++) {
                  if (!(outcomes.get(place) instanceof Outcome.Found(Change held))) {
                    refuse.accept(place, WriteResult.failure(outcomes.get(place)));
                  } else if (held.action() == Action.PUT
                      && held.version().answersTo(deletes.get(place).routing())) {
                    refuse.accept(place, stillShown(ids.get(place), others.get(i)));
                  }
                }
              }
            },
            Indices.OFF_LOOP);
  }

  private CompletableFuture<List<Outcome>> read(Index other, List<String> ids, long timeoutNanos) {
    return other.filter().isEmpty()
        ? other.documents().getWithoutSources(ids, timeoutNanos)
        : FilteredReads.get(other, ids, clock, timeoutNanos);
  }

  private WriteResult stillShown(String id, Index other) {
    return new WriteResult.Failed(
        ApiException.badRequest(
            "alias [%s] would go on showing [%s] from [%s], which is not its write index: delete it there first, or use _delete_by_query"
                .formatted(alias, id, other.name())));
  }
}
