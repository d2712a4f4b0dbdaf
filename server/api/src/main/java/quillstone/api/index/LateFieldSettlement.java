package quillstone.api.index;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import quillstone.http.ApiException;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;

/** Takes off the record the {@link LateFields} that no document is older than. */
public final class LateFieldSettlement {
  /** For all of one request's. An index that is not reached keeps its late fields. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private LateFieldSettlement() {}

  /** Every document has been indexed since the collection was as given. */
  public static CompletableFuture<Void> settle(
      Indices indices, CollectionEntry since, long timeoutNanos) {
    // An edit runs again if the entry changes before it holds.
    UnaryOperator<Mapping> edit =
        mapping -> LateFields.settled(since, indices.known().latestOf(since).entry().with(mapping));
    return indices.access().remap(since.id(), edit, timeoutNanos);
  }

  /** After a change of mappings, since many clients create an index and then map it. It blocks. */
  static void settleEmpty(Indices indices, List<CollectionEntry> changed) {
    long deadlineNanos = System.nanoTime() + PATIENCE_NANOS;
    for (CollectionEntry entry : changed) {
      try {
        Index index = indices.known().latestOf(entry);
        // One replica answers a search, and any other may have an earlier write.
        if (deadlineNanos - System.nanoTime() > 0
            && !LateFields.of(index.spec().mapping()).equals(LateFields.NONE)
            && seemsEmpty(index, deadlineNanos)
            && index.documents().levelAll(deadlineNanos - System.nanoTime()).join().complete()
            && seemsEmpty(index, deadlineNanos)) {
          settle(indices, index.entry(), PATIENCE_NANOS).join();
        }
      } catch (ApiException | CompletionException _) {
        // The change itself has been made.
      }
    }
  }

  private static boolean seemsEmpty(Index index, long deadlineNanos) {
    Search any = Search.top(new Query.MatchAll(), 1, Fetch.NOTHING);
    return index.searches().search(any, false, deadlineNanos).join() instanceof Answer.Found found
        && !found.coverage().partial()
        && found.coverage().restoring().isEmpty()
        && found.ranked().hits().isEmpty();
  }
}
