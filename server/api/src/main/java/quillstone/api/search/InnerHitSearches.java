package quillstone.api.search;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import quillstone.api.index.Indices;
import quillstone.model.search.Answer;
import quillstone.model.search.Collapse;
import quillstone.model.search.Finding;
import quillstone.model.search.Gate;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.search.Value;

/**
 * Runs a collapsed search, and then one more for each of its {@link InnerHits}, which covers all
 * the groups of the page.
 *
 * <p>Invariant: all of an answer is of the same shards.
 */
final class InnerHitSearches implements Searches {
  private final SearchPlan plan;
  private final Grouping grouping;
  private final LongSupplier nowNanos;
  private volatile List<Finding.Ranked> findings = List.of();

  private InnerHitSearches(SearchPlan plan, Grouping grouping, LongSupplier nowNanos) {
    this.plan = plan;
    this.grouping = grouping;
    this.nowNanos = nowNanos;
  }

  /** The plan for one run, which finds its inner hits too if it has any. */
  static SearchPlan addTo(SearchPlan plan, LongSupplier nowNanos) {
    Grouping grouping = plan.request().grouping();
    return grouping == null || grouping.innerHits().isEmpty()
        ? plan
        : new SearchPlan(
            plan.indices(), plan.request(), new InnerHitSearches(plan, grouping, nowNanos));
  }

  /** What the search for each of its inner hits found, once a plan has answered with any hit. */
  static List<Finding.Ranked> findingsOf(SearchPlan plan) {
    Searches searches = TopHitSearches.within(OpenEndedSearches.within(plan.searches()));
    return searches instanceof InnerHitSearches inner ? inner.findings : List.of();
  }

  @Override
  public Gate gate() {
    return plan.searches().gate();
  }

  @Override
  public CompletableFuture<Answer> search(
      Search outer, boolean freshStatistics, long deadlineNanos) {
    // A shard that is down takes all the time that it is given.
    long halfway = deadlineNanos - Math.max(0, deadlineNanos - nowNanos.getAsLong()) / 2;
    return plan.searches()
        .search(outer, freshStatistics, halfway)
        .thenComposeAsync(
            answer ->
                answer instanceof Answer.Found found
                        && found.ranked().hits().size() > plan.request().from()
                    ? expand(outer, found, freshStatistics, deadlineNanos)
                    : CompletableFuture.completedFuture(answer),
            Indices.OFF_LOOP);
  }

  private CompletableFuture<Answer> expand(
      Search outer, Answer.Found found, boolean freshStatistics, long deadlineNanos) {
    List<Value> groups =
        found.ranked().hits().stream().skip(plan.request().from()).map(Collapse::groupOf).toList();
    var answers = new ArrayList<CompletableFuture<Answer>>();
    SearchRequest request = plan.request();
    for (int i = 0; i < grouping.innerHits().size(); i++) {
      int place = i;
      Function<SearchRequest, Search> inner = own -> own.innerHits(place).search(own, groups);
      Search search = inner.apply(request);
      answers.add(
          plan.searches() instanceof JoinedSearches several
              ? several
                  .running(index -> inner.apply(request.parts().get(index)))
                  .search(search, freshStatistics, deadlineNanos)
              : plan.searches()
                  .search(
                      ScoredTerms.hasScores(outer) ? search.scoredOn(found.statistics()) : search,
                      freshStatistics,
                      deadlineNanos));
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> join(found, answers.stream().map(CompletableFuture::join).toList()));
  }

  private Answer join(Answer.Found outer, List<Answer> answers) {
    var inner = new ArrayList<Finding.Ranked>();
    for (Answer answer : answers) {
      if (!(answer instanceof Answer.Found found)) {
        return answer;
      }
      if (!found.coverage().equals(outer.coverage())) {
        return new Answer.Overloaded(
            "some shards answered in time for the groups or for their [inner_hits], but not for"
                + " both: try again, give a longer timeout, or ask for less text");
      }
      inner.add(found.ranked());
    }
    findings = inner;
    return outer;
  }
}
