package quillstone.api.search;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import quillstone.model.search.Answer;
import quillstone.model.search.Gate;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;

/**
 * Searches whose names may take in an index that this node has not heard of. The replicas of the
 * others cannot tell, so an answer is partial unless the controllers have answered meanwhile.
 *
 * @param namesBy brings this node's names up to date by a deadline, and gives whether it did
 */
record OpenEndedSearches(Searches searches, LongFunction<CompletableFuture<Boolean>> namesBy)
    implements Searches {
  /** Those that they wrap, if they are of this kind. */
  static Searches within(Searches searches) {
    return searches instanceof OpenEndedSearches(Searches inner, _) ? inner : searches;
  }

  @Override
  public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
    CompletableFuture<Answer> answer = searches.search(search, fresh, deadlineNanos);
    if (answer.getNow(null) instanceof Answer.Overloaded) {
      return answer;
    }
    return answer.thenCombine(
        namesBy.apply(deadlineNanos),
        (given, confirmed) ->
            !confirmed && given instanceof Answer.Found found
                ? found.with(found.coverage().byUnconfirmedNames())
                : given);
  }

  @Override
  public Gate gate() {
    return searches.gate();
  }
}
