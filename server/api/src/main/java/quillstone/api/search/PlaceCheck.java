package quillstone.api.search;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import quillstone.api.index.Indices;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Gate;
import quillstone.model.search.HitOrder;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/**
 * Refuses a {@code search_after} that a program has made itself, if going on from it could skip
 * hits. It looks up the hits that have exactly those values: the client may have seen only one of
 * several, and a score that none has any more says nothing of where its hit stood.
 *
 * @param scoresMove whether the values hold a score, and no {@link ScoreCursor} holds that still
 */
record PlaceCheck(Searches searches, boolean scoresMove) implements Searches {
  private static final String ADVICE =
      ", so the page could skip hits: send the last hit's [sort] whole, with its extra value."
          + " To begin at a value, use a [range] query";

  /** What runs the request on so many indices. A hit's whole {@code sort} seldom needs a check. */
  static Searches around(Searches searches, SearchRequest request, int indices) {
    Sorting sorting = request.sorting();
    if (sorting.after() == null
        || request.search().limit() == 0
        || request.grouping() != null
        || request.scroll() != null) {
      return searches;
    }
    boolean scoresMove =
        sorting.scoreCursor().isEmpty() && ScoreCursor.isNeededBy(request.search());
    return scoresMove || (sorting.mayTie(indices) && !sorting.placeCursor().breaksTies())
        ? new PlaceCheck(searches, scoresMove)
        : searches;
  }

  @Override
  public Gate gate() {
    return searches.gate();
  }

  @Override
  public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
    return searches
        .search(search, fresh, deadlineNanos)
        .thenComposeAsync(
            answer ->
                answer instanceof Answer.Found page && !page.coverage().partial()
                    ? lookUp(search, page, deadlineNanos).thenApply(at -> verdict(search, page, at))
                    : completedFuture(answer),
            Indices.OFF_LOOP);
  }

  private CompletableFuture<Answer> lookUp(Search search, Answer.Found page, long deadlineNanos) {
    Searches target =
        searches instanceof JoinedSearches several
            ? several.running(i -> fromPlace(several.parts().get(i).search()))
            : searches;
    Search scored = scoresMove ? ScoreCursor.scoredAs(search, page.statistics()) : search;
    return target.search(fromPlace(scored), false, deadlineNanos);
  }

  /** Finds the first two hits that are at the search's place or after it. */
  private static Search fromPlace(Search search) {
    Search two = search.uncounted().fetching(Fetch.NOTHING).paged(search.after(), 2);
    return SharedIds.endsWithId(search)
        ? SharedIds.includingLast(two)
        : two.sortedBy(followedBy(search.sort(), new SortKey(SortKey.ID, false)))
            .paged(followedBy(requireNonNull(search.after()), new Value.Text("")), 2);
  }

  private static <T> List<T> followedBy(List<T> some, T last) {
    return Stream.concat(some.stream(), Stream.of(last)).toList();
  }

  private Answer verdict(Search search, Answer.Found page, Answer atPlace) {
    if (!(atPlace instanceof Answer.Found found)) {
      return atPlace;
    }
    if (found.coverage().partial()) {
      return page.with(found.coverage());
    }
    var order = new HitOrder(search.sort());
    List<Value> place = requireNonNull(search.after());
    long there =
        found.ranked().hits().stream()
            .filter(hit -> order.compareValues(hit.sortValues(), place) == 0)
            .count();
    if (there > 1) {
      return new Answer.Rejected("several hits have the values of [search_after]" + ADVICE);
    }
    return there == 0 && scoresMove
        ? new Answer.Rejected("writes move scores, and no hit has that of [search_after]" + ADVICE)
        : page;
  }
}
