package quillstone.api.search;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import quillstone.api.index.Index;
import quillstone.model.search.Answer;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;

/**
 * How a scroll's list names documents. With one index an entry is an id. With several, it begins
 * with the place of its index, since two may have the same id.
 */
record ListEntries(SearchPlan plan) {
  private static final int PLACE_DIGITS = 3;

  boolean hasPlaces() {
    return plan.indices().size() > 1;
  }

  /** What the entries of the index at this place begin with. */
  String startOf(int place) {
    return hasPlaces() ? String.format(Locale.ROOT, "%03d", place) : "";
  }

  String of(Hit hit) {
    return hasPlaces() ? startOf(plan.placeOf(hit.shard())) + hit.id() : hit.id();
  }

  /**
   * Searches among some entries' documents. Even with none it searches, which shows whether the
   * names still stand for the indices.
   *
   * @param change makes the search that is wanted of the scroll's own, and of each index's
   */
  CompletableFuture<Answer> find(
      Search search, UnaryOperator<Search> change, List<String> entries, long deadlineNanos) {
    Search whole = among(change.apply(search), entries);
    if (!hasPlaces()) {
      return plan.searches().search(whole, false, deadlineNanos);
    }
    Map<String, List<String>> ids =
        entries.stream()
            .collect(
                Collectors.groupingBy(
                    entry -> entry.substring(0, PLACE_DIGITS),
                    Collectors.mapping(
                        entry -> entry.substring(PLACE_DIGITS), Collectors.toList())));
    var parts = new ArrayList<JoinedSearches.Part>();
    for (Index index : plan.indices()) {
      Search own = change.apply(plan.request().parts().get(parts.size()).search());
      parts.add(
          new JoinedSearches.Part(
              index, among(own, ids.getOrDefault(startOf(parts.size()), List.of()))));
    }
    return new JoinedSearches(parts, plan.searches().gate()).search(whole, false, deadlineNanos);
  }

  private static Search among(Search search, List<String> ids) {
    Query listed = ids.isEmpty() ? new Query.MatchNone() : new Query.Ids(ids);
    Query query = new Query.Bool(List.of(search.query()), List.of(), List.of(listed), List.of(), 0);
    return search
        .uncounted()
        .withForgivingScores()
        .matching(query)
        .paged(null, Math.max(1, ids.size()));
  }
}
