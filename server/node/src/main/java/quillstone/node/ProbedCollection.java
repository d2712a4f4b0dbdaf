package quillstone.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Outcome;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Finding;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.store.CollectionAccess;

/**
 * The collection by which a coordinator tells whether it reaches the data nodes: whichever has most
 * shards just now. With none there is nothing to reach, and so no search is partial.
 */
record ProbedCollection(CollectionAccess access) implements Searches {
  Mapping mapping() {
    return widest().map(entry -> entry.spec().mapping()).orElse(Mapping.DEFAULT);
  }

  @Override
  public CompletableFuture<Answer> search(
      Search search, boolean freshStatistics, long deadlineNanos) {
    return widest()
        .map(entry -> access.searchesOf(entry).search(search, freshStatistics, deadlineNanos))
        .orElseGet(
            () ->
                completedFuture(
                    new Answer.Found(
                        Finding.Ranked.of(List.of()), new Coverage(0, ShardSet.EMPTY))));
  }

  CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
    return widest()
        .map(entry -> access.documentsOf(entry).get(ids, timeoutNanos))
        .orElseGet(() -> completedFuture(List.of()));
  }

  private Optional<CollectionEntry> widest() {
    return access.catalog().entries().stream()
        .filter(CollectionEntry::isOpen)
        .max(Comparator.comparingInt(entry -> entry.spec().shardCount()));
  }
}
