package quillstone.api.search;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Indices;
import quillstone.http.Request;
import quillstone.http.Sender;
import quillstone.model.runtime.Allowance;
import quillstone.model.search.Answer;
import quillstone.model.search.EqualScores;
import quillstone.model.search.Finding;
import quillstone.model.search.Gate;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.search.SortKey;

/**
 * Runs one page of a scroll. The first lists the matches, and each later one goes on in that list.
 *
 * <p>A scroll that gets no list is a walk by {@code search_after}, with no total for a client to
 * stop at. That is allowed only in an order that no edit changes, or if the client wants no total.
 */
final class ScrollRun implements Searches {
  /** A smaller list fails only for a passing reason, so its client should ask again. */
  private static final int LARGE_IDS = 100_000;

  private static final String ADVICE =
      "sort by [_doc], divide it by [slice], or set [track_total_hits] to false to accept that an"
          + " edit may move a match past it unseen";

  private static final Answer NEEDS_LIST =
      new Answer.Rejected("the scroll has too many matches to list: " + ADVICE);

  private static final Answer NEEDS_TIME =
      new Answer.Overloaded(
          "the scroll's matches were not listed in time: give a longer [timeout], " + ADVICE);

  private final SearchPlan plan;
  private final ScrollLists lists;
  private final Allowance room;
  private final LongSupplier nanos;
  private final ListingTime time;

  private volatile @Nullable ListPlace next;

  private ScrollRun(SearchPlan plan, ScrollLists lists, Allowance room, Request request) {
    this.plan = plan;
    this.lists = lists;
    this.room = room;
    this.nanos = request.clock()::nanos;
    Sender sender = request.sender();
    this.time = new ListingTime(nanos, () -> !sender.hasHungUp());
  }

  /** The plan for one run, which keeps to its scroll's list if it has or may get one. */
  static SearchPlan addTo(SearchPlan plan, ScrollLists lists, Allowance room, Request request) {
    ScrollId scroll = plan.request().scroll();
    return scroll == null || (!scroll.isOpening() && scroll.place() == null)
        ? plan
        : new SearchPlan(plan.indices(), plan.request(), new ScrollRun(plan, lists, room, request));
  }

  /** Where the page after this one begins, or null if the scroll has no list. */
  static @Nullable ListPlace placeAfter(SearchPlan plan, Answer.Found page) {
    // An answer of no shard may be the deadline's own, and a page that came later was not shown.
    return plan.searches() instanceof ScrollRun run && page.coverage().anyAnswered()
        ? run.next
        : requireNonNull(plan.request().scroll()).place();
  }

  /** How much later than its timeout this search may end, as far as is known by now. */
  static long addedNanos(Searches searches) {
    return searches instanceof ScrollRun run ? run.time.addedNanos() : 0;
  }

  @Override
  public Gate gate() {
    return plan.searches().gate();
  }

  @Override
  public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
    ListPlace place = requireNonNull(plan.request().scroll()).place();
    if (place != null) {
      return page(search, place, deadlineNanos);
    }
    return plan.searches()
        .search(search, fresh, deadlineNanos)
        .thenComposeAsync(first -> open(search, first, deadlineNanos), Indices.OFF_LOOP);
  }

  private CompletableFuture<Answer> open(Search search, Answer answer, long deadlineNanos) {
    if (!(answer instanceof Answer.Found first) || first.coverage().partial()) {
      return completedFuture(answer);
    }
    Finding.Ranked ranked = first.ranked();
    if (ranked.totalExact() && ranked.total() <= ranked.hits().size()) {
      next = ListPlace.END;
      return completedFuture(first);
    }
    if (ranked.total() > MatchLister.MAX_IDS) {
      return completedFuture(mayGoUnlisted() ? first : NEEDS_LIST);
    }
    // Its hits may be large, and the list may begin with others.
    var counted =
        new Answer.Found(
            ranked.withHits(List.of()), first.coverage(), first.statistics(), first.cutTerms());
    return list(ScoreCursor.scoredAs(search, first.statistics()), counted, deadlineNanos);
  }

  private CompletableFuture<Answer> list(Search search, Answer.Found counted, long dueNanos) {
    long matches = counted.ranked().total();
    // Stock scan helpers hang up after 10 s, and a walk with no list serves them.
    boolean onTime =
        plan.request().policy().namesTimeout() || (matches > LARGE_IDS && mayGoUnlisted());
    Runnable onProgress = onTime ? () -> {} : time.begin();
    long listedByNanos = earlier(dueNanos);
    var lister =
        new MatchLister(
            plan.searches(),
            plan.shardCount(),
            search,
            matches,
            room,
            () -> listedByNanos + time.addedNanos(),
            onProgress);
    return lister
        .list()
        .thenCompose(
            failure -> {
              if (failure == null) {
                return keep(lister.runs(), search, counted, dueNanos, onProgress);
              }
              boolean lasting = failure.equals(MatchLister.TOO_LARGE);
              boolean late = failure instanceof Answer.Found;
              boolean large = lasting || matches > LARGE_IDS;
              if ((late && takesPartials()) || (large && mayGoUnlisted())) {
                return plan.searches().search(search, false, dueNanos + time.addedNanos());
              }
              return completedFuture(lasting ? NEEDS_LIST : large && late ? NEEDS_TIME : failure);
            })
        .whenComplete((_, _) -> lister.close());
  }

  private CompletableFuture<Answer> keep(
      SortedRuns runs, Search search, Answer.Found counted, long dueNanos, Runnable onProgress) {
    int size = runs.size();
    List<ScrollLists.Piece> pieces = runs.merge(onProgress);
    long deadlineNanos = dueNanos + time.addedNanos();
    return lists
        .keep(pieces, earlier(deadlineNanos) - nanos.getAsLong())
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty())
        .thenComposeAsync(
            kept -> {
              if (kept.isPresent()) {
                return page(search, new ListPlace(kept.get(), size, 0), deadlineNanos)
                    .thenApply(page -> withCounts(page, counted, size));
              }
              return mayGoUnlisted()
                  ? plan.searches().search(search, false, deadlineNanos)
                  : CompletableFuture.failedFuture(ScrollLists.notKept());
            },
            Indices.OFF_LOOP);
  }

  private static Answer withCounts(Answer answer, Answer.Found counted, int total) {
    if (!(answer instanceof Answer.Found page)) {
      return answer;
    }
    var ranked = new Finding.Ranked(page.ranked().hits(), total, true, counted.ranked().facets());
    return new Answer.Found(ranked, page.coverage(), counted.statistics(), counted.cutTerms());
  }

  private CompletableFuture<Answer> page(Search search, ListPlace place, long deadlineNanos) {
    return new ListedPage(plan.searches(), lists, search, takesPartials(), nanos, deadlineNanos)
        .from(place)
        .thenApply(
            filled -> {
              next = filled.next();
              return filled.answer();
            });
  }

  private boolean takesPartials() {
    return plan.request().policy().partials() == SearchPolicy.Partials.ALL;
  }

  private boolean mayGoUnlisted() {
    SearchRequest request = plan.request();
    Search search = request.search();
    Query own = request.unfiltered() == null ? search.query() : request.unfiltered();
    boolean scoresTie =
        search.rescoring() == null
            && EqualScores.in(own, plan.indices().getFirst().spec().mapping());
    return !request.showTotal()
        || search.sort().stream()
            .map(SortKey::field)
            .takeWhile(field -> !field.equals(SortKey.ID))
            .allMatch(field -> scoresTie && field.equals(SortKey.SCORE));
  }

  /** Leaves a third of the remaining time for what follows. */
  private long earlier(long deadlineNanos) {
    return deadlineNanos - (deadlineNanos - nanos.getAsLong()) / 3;
  }
}
