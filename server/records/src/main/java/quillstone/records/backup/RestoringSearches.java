package quillstone.records.backup;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import quillstone.control.Controllers;
import quillstone.model.search.Answer;
import quillstone.model.search.Gate;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;

/**
 * Makes partial each search that begins before its collection's restore has ended. A coordinator's
 * old news can only say that it has not.
 */
public record RestoringSearches(
    Searches searches, Controllers controllers, int collection, LongSupplier nanos)
    implements Searches {
  /** The controllers get a quarter of the search's time. */
  private static final int READ_DIVISOR = 4;

  @Override
  public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
    if (!isRestoring()) {
      return searches.search(search, fresh, deadlineNanos);
    }
    // The restore may just have ended, through another coordinator.
    return controllers
        .read(Math.max(0, deadlineNanos - nanos.getAsLong()) / READ_DIVISOR)
        .handle((_, _) -> isRestoring())
        .thenCompose(
            restoring ->
                searches
                    .search(search, fresh, deadlineNanos)
                    .thenApply(answer -> restoring ? unfinished(answer) : answer));
  }

  @Override
  public Gate gate() {
    return searches.gate();
  }

  private boolean isRestoring() {
    return controllers.state().restorationOf(collection).running();
  }

  private static Answer unfinished(Answer answer) {
    return answer instanceof Answer.Found found
        ? new Answer.Found(
            found.ranked(), found.coverage().whileRestoring(), found.statistics(), found.cutTerms())
        : answer;
  }
}
