package quillstone.api.search;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quillstone.api.index.Index;
import quillstone.http.AnswerRoom;
import quillstone.http.ApiException;
import quillstone.model.search.Answer;
import quillstone.model.search.Gate;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;

/**
 * What one run of a search holds of its request's {@link AnswerRoom}: findings that wait for inner
 * hits, its buckets, and at last its result. Thread-safe.
 */
final class SearchRoom {
  private final AnswerRoom.Part part;
  private boolean ended;

  /** Without inner hits, a charge would refuse plain pages for the hits that they do not show. */
  private volatile boolean gathers;

  SearchRoom(AnswerRoom room) {
    part = room.newPart();
  }

  /** Runs the search, and gives all back if it fails. */
  CompletableFuture<Result> during(Supplier<CompletableFuture<Result>> search) {
    try {
      return search
          .get()
          .whenComplete(
              (result, failure) -> {
                if (failure != null || result.status() != 200) {
                  endAt(0);
                }
              });
    } catch (RuntimeException failure) {
      endAt(0);
      throw failure;
    }
  }

  /** The same indices, whose findings take room as they arrive. */
  List<Index> charging(List<Index> chosen) {
    return chosen.stream().map(it -> it.searchedBy(new Charged(it.searches()))).toList();
  }

  void expect(SearchRequest parsed) {
    gathers =
        parsed.grouping() instanceof Grouping(_, _, List<InnerHits> inner) && !inner.isEmpty();
  }

  /** Holds the result in place of what it was made of. */
  synchronized Result keep(Result result) {
    endAt(result.expectedBytes());
    return result;
  }

  /** A finding may come after the search has given up on it, and is then dropped. */
  synchronized void add(long bytes) {
    if (!ended && bytes > 0) {
      part.add(bytes);
    }
  }

  private synchronized void endAt(long bytes) {
    ended = true;
    part.resize(bytes);
  }

  private final class Charged implements Searches {
    private final Searches index;

    Charged(Searches index) {
      this.index = index;
    }

    @Override
    public Gate gate() {
      return index.gate();
    }

    @Override
    public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
      CompletableFuture<Answer> answer = index.search(search, fresh, deadlineNanos);
      return gathers ? answer.thenApply(this::ifThereIsRoom) : answer;
    }

    private Answer ifThereIsRoom(Answer answer) {
      try {
        add(answer instanceof Answer.Found found ? found.ranked().heapBytes() : 0);
        return answer;
      } catch (ApiException refusal) {
        String reason = String.valueOf(refusal.getMessage());
        return refusal.status() == 400
            ? new Answer.Rejected(reason)
            : new Answer.Overloaded(reason);
      }
    }
  }
}
