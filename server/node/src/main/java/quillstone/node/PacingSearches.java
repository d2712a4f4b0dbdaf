package quillstone.node;

import java.util.concurrent.CompletableFuture;
import quillstone.model.search.Answer;
import quillstone.model.search.Gate;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.replication.coordinator.Coordinator;

/**
 * A client's searches. It tells the coordinator of writes how they fare, so that loads make way for
 * them.
 */
record PacingSearches(Searches searches, SearchContact contact, Coordinator writes)
    implements Searches {
  /** A search is slow if it takes over a fifth of its time: 45 ms by default. */
  private static final int SLOW_DIVISOR = 5;

  @Override
  public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
    long startNanos = System.nanoTime();
    long slowFromNanos = startNanos + (deadlineNanos - startNanos) / SLOW_DIVISOR;
    return contact
        .noting(searches.search(search, fresh, deadlineNanos))
        .whenComplete(
            (answer, _) ->
                writes.noteSearch(
                    answer instanceof Answer.Overloaded || System.nanoTime() - slowFromNanos > 0));
  }

  @Override
  public Gate gate() {
    return searches.gate();
  }
}
