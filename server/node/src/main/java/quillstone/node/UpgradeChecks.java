package quillstone.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.DraftResolver;
import quillstone.model.search.Fetch;
import quillstone.model.search.NewFields;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.search.WordPattern;

/**
 * A node of 0.6 cannot tell that a search lacks a field or a term of the snapshot that it ranks. So
 * these look again after the answer, and give {@link Answer.Rejected#OUTDATED} in its place.
 *
 * @param latest gives the collection's mapping from the controllers, in so many nanoseconds
 */
record UpgradeChecks(
    Searches searches, LongFunction<CompletableFuture<Mapping>> latest, LongSupplier nanos) {
  private static final Answer UNCONFIRMED =
      new Answer.Overloaded(
          "until the upgrade has ended, an alias that excludes by a pattern of fields is read only while the controllers answer: try again");

  /**
   * A field is added at the controllers before any document has it.
   *
   * @param hides whether an alias's filter excludes by any of them
   */
  CompletableFuture<Answer> ofFields(
      Answer answer, List<NewFields> fields, boolean hides, long deadlineNanos) {
    if (fields.isEmpty() || !(answer instanceof Answer.Found)) {
      return completedFuture(answer);
    }
    return latest
        .apply(halfOfTimeTo(deadlineNanos))
        .handle(
            (mapping, failure) -> {
              if (failure != null) {
                return hides ? UNCONFIRMED : answer;
              }
              return fields.stream().allMatch(each -> each.in(mapping).isEmpty())
                  ? answer
                  : Answer.Rejected.OUTDATED;
            });
  }

  /** Lists the terms of its fuzzy words and open phrases again, by a search that ranks nothing. */
  CompletableFuture<Answer> ofTerms(Answer answer, Search sent, long deadlineNanos) {
    List<QueryDraft> drafts = DraftResolver.draftsOf(sent);
    List<WordPattern> patterns = DraftResolver.patternsOf(drafts);
    if (patterns.isEmpty() || !(answer instanceof Answer.Found first)) {
      return completedFuture(answer);
    }
    List<Query> clauses = drafts.stream().<Query>map(Query.Draft::new).toList();
    var none = new Query.Bool(List.of(new Query.MatchNone()), List.of(), clauses, List.of(), 0);
    return searches
        .search(
            Search.top(none, 1, Fetch.NOTHING).withClosedLists(),
            false,
            nanos.getAsLong() + halfOfTimeTo(deadlineNanos))
        .thenApply(
            again ->
                again instanceof Answer.Found second && gainsTerms(first, second, patterns)
                    ? Answer.Rejected.OUTDATED
                    : answer);
  }

  /** A list of only some shards may have terms that the limit keeps out of the whole one. */
  private static boolean gainsTerms(
      Answer.Found first, Answer.Found second, List<WordPattern> patterns) {
    if (first.coverage().partial() || second.coverage().partial()) {
      return false;
    }
    var gained = new HashSet<>(second.statistics().documentFrequencies().keySet());
    gained.removeAll(first.statistics().documentFrequencies().keySet());
    return patterns.stream().anyMatch(pattern -> !pattern.choose(gained).isEmpty());
  }

  private long halfOfTimeTo(long deadlineNanos) {
    return Math.max(0, deadlineNanos - nanos.getAsLong()) / 2;
  }
}
