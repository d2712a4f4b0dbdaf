package quillstone.records.backup;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import quillstone.control.Controllers;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Restoration;
import quillstone.model.search.Answer;
import quillstone.model.search.Gate;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.records.legacy.UnboundWrites;

/**
 * Makes partial each search that begins during its collection's restore. Until it is bound to a
 * backup, a collection is merely empty. A coordinator's old news can only say that the restore has
 * not ended.
 */
public record RestoringSearches(
    Searches searches, Controllers controllers, int collection, LongSupplier nanos)
    implements Searches {
  /** The controllers get a quarter of the search's time. */
  private static final int READ_DIVISOR = 4;

  private enum Stage {
    AWAITED,
    BEGUN,
    ENDED
  }

  @Override
  public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
    if (!controllers.state().restorationOf(collection).running()) {
      return searches.search(search, fresh, deadlineNanos);
    }
    // The restore may just have ended, through another coordinator.
    return controllers
        .read(Math.max(0, deadlineNanos - nanos.getAsLong()) / READ_DIVISOR)
        .handle((state, failure) -> failure == null ? stageIn(state) : Stage.BEGUN)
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

  private Stage stageIn(ClusterState state) {
    Restoration restoration = state.restorationOf(collection);
    if (!restoration.running()) {
      return Stage.ENDED;
    }
    return restoration.restore() != null || UnboundWrites.mayBeIn(collection, state)
        ? Stage.BEGUN
        : Stage.AWAITED;
  }

  private static Answer qualified(Answer answer, Stage atStart) {
    if (atStart == Stage.ENDED || !(answer instanceof Answer.Found found)) {
      return answer;
    }
    boolean begun =
        atStart == Stage.BEGUN || found.ranked().total() > 0 || !found.ranked().hits().isEmpty();
    return found.with(found.coverage().whileRestoring(begun));
  }
}
