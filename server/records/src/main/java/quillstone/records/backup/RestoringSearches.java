package quillstone.records.backup;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import quillstone.control.Controllers;
import quillstone.model.search.Answer;
import quillstone.model.search.Gate;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;

/**
 * Makes partial each search that begins during its collection's restore. Until it is bound to a
 * backup, a collection is merely empty. A coordinator's old news can only say that the restore has
 * not ended.
 */
public record RestoringSearches(
    Searches searches, Controllers controllers, int collection, LongSupplier nanos)
    implements Searches {
  @Override
  public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
    if (!controllers.state().restorationOf(collection).running()) {
      return searches.search(search, fresh, deadlineNanos);
    }
    return RestoreStage.of(collection, controllers, deadlineNanos - nanos.getAsLong())
        .thenCompose(
            stage ->
                searches
                    .search(search, fresh, deadlineNanos)
                    .thenApply(answer -> qualified(answer, stage)));
  }

  @Override
  public Gate gate() {
    return searches.gate();
  }

  private static Answer qualified(Answer answer, RestoreStage atStart) {
    if (atStart == RestoreStage.ENDED || !(answer instanceof Answer.Found found)) {
      return answer;
    }
    boolean begun =
        atStart == RestoreStage.BEGUN
            || found.ranked().total() > 0
            || !found.ranked().hits().isEmpty();
    return found.with(found.coverage().whileRestoring(begun));
  }
}
