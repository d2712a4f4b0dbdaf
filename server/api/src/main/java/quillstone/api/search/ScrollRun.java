package quillstone.api.search;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Indices;
import quillstone.http.Request;
import quillstone.http.Sender;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Allowance;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Gate;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/**
 * Runs one page of a scroll. The first lists the matches, and each later one goes on in that list.
 *
 * <p>Only a huge scroll that no edit can affect does without a list: one of every document, in the
 * order of ids. It is then a walk by {@code search_after}, with no total for a client to stop at.
 */
final class ScrollRun implements Searches {
  /** A longer list may take seconds, and stock scan helpers hang up after ten of silence. */
  private static final int LARGE_IDS = 100_000;

  /** A scroll that needs no list does not wait for a longer one. */
  private static final int MOST_NEEDLESS_IDS = 2_000_000;

  /** So 40,000 short ids and their sort values need no file. */
  private static final int SPOOL_HEAP_BYTES = 1 << 20;

  /** What a listing holds at most, if its ids are short. Each adds about so much until then. */
  private static final long LISTING_BYTES = 16 << 20;

  private static final long ID_BYTES = 64;

  private static final Answer TOO_MANY =
      new Answer.Rejected(
          "a scroll holds at most " + Integer.MAX_VALUE + " matches: divide it by [slice]");

  private static final Answer NEEDS_TIME =
      new Answer.Overloaded(
          "the scroll's matches were not listed in time: leave out [timeout], and ask again");

  private static final Answer NEEDS_ROOM =
      new Answer.Overloaded("too many large scrolls are opening: open fewer at once");

  private static final SecureRandom SEEDS = new SecureRandom();

  private final SearchPlan plan;
  private final ListEntries entries;
  private final ScrollLists lists;
  private final Allowance room;
  private final LongSupplier nanos;
  private final Sender sender;
  private final ListingTime time;

  private volatile @Nullable ListPlace next;

  private ScrollRun(SearchPlan plan, ScrollLists lists, Allowance room, Request request) {
    this.plan = plan;
    this.entries = new ListEntries(plan);
    this.lists = lists;
    this.room = room;
    this.nanos = request.clock()::nanos;
    this.sender = request.sender();
    this.time = new ListingTime(nanos, () -> !request.sender().hasHungUp());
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
    // A shard that is down takes all the time that it is given.
    return plan.searches()
        .search(search, fresh, takesPartials() ? afterThirds(1, deadlineNanos) : deadlineNanos)
        .thenComposeAsync(first -> open(search, first, deadlineNanos), Indices.OFF_LOOP);
  }

  private CompletableFuture<Answer> open(Search search, Answer answer, long dueNanos) {
    if (!ListedPage.isUsable(answer, takesPartials())) {
      return completedFuture(answer);
    }
    var first = (Answer.Found) answer;
    Finding.Ranked ranked = first.ranked();
    if (ranked.totalExact() && ranked.total() <= ranked.hits().size()) {
      next = ListPlace.END;
      return completedFuture(first);
    }
    if (ranked.total() > MOST_NEEDLESS_IDS && needsNoList()) {
      return completedFuture(first);
    }
    if (ranked.total() > Integer.MAX_VALUE) {
      return completedFuture(TOO_MANY);
    }
    long bytes = Math.min(ranked.total() * ID_BYTES, LISTING_BYTES);
    if (!room.tryTake(bytes, 0)) {
      return completedFuture(NEEDS_ROOM);
    }
    if (!plan.request().policy().namesTimeout()) {
      time.begin();
    }
    if (ranked.total() > LARGE_IDS) {
      sender.keepWaitingUnlessPipelined();
    }
    // Its hits may be large, and the list may begin with others.
    var counted =
        new Answer.Found(
            ranked.withHits(List.of()), first.coverage(), first.statistics(), first.cutTerms());
    return list(
            entries.hasPlaces() ? search : ScoreCursor.scoredAs(search, first.statistics()),
            counted,
            dueNanos)
        .whenComplete((_, _) -> room.release(bytes));
  }

  private CompletableFuture<Answer> list(Search search, Answer.Found counted, long dueNanos) {
    var order = new ArrayList<>(MatchLister.orderOf(search));
    if (entries.hasPlaces()) {
      order.add(new SortKey(SortKey.ID, false));
    }
    var runs = new SortedRuns(order, this::newSpool, SortedRuns.FAN_IN, time::endStepOrGiveUp);
    long listedByNanos = afterThirds(2, dueNanos);
    return (entries.hasPlaces()
            ? listFrom(0, new Coverage(0, ShardSet.EMPTY), runs, listedByNanos)
            : listOne(roundsOf(plan.searches(), listedByNanos), search, counted, runs::add))
        .thenCompose(
            listed -> {
              Answer failure = listed.failure;
              if (failure == null) {
                return keep(
                    runs,
                    search,
                    dueNanos,
                    counted,
                    listed.coverage.sharedWith(counted.coverage()));
              }
              boolean large = counted.ranked().total() > LARGE_IDS;
              boolean late = failure instanceof Answer.Found;
              return completedFuture(large && late ? NEEDS_TIME : failure);
            })
        .whenComplete((_, _) -> runs.close());
  }

  /** The shards whose matches are in the runs, unless the failure is the answer that ended that. */
  private record Listed(Coverage coverage, @Nullable Answer failure) {}

  private CompletableFuture<Listed> listOne(
      Function<Search, CompletableFuture<Answer>> rounds,
      Search search,
      Answer.Found counted,
      Consumer<List<List<Value>>> runs) {
    var lister = new MatchLister(rounds, takesPartials(), search, counted, runs);
    return lister.list().thenApply(failure -> new Listed(lister.coverage(), failure));
  }

  /** Lists the indices from this place on, each by its own count and statistics. */
  private CompletableFuture<Listed> listFrom(
      int place, Coverage before, SortedRuns runs, long byNanos) {
    if (place == plan.indices().size()) {
      return completedFuture(new Listed(before, null));
    }
    Search own = plan.request().parts().get(place).search();
    var rounds = roundsOf(plan.indices().get(place).searches(), byNanos);
    String start = entries.startOf(place);
    Consumer<List<List<Value>>> named =
        hits -> {
          hits.forEach(
              values ->
                  values.add(new Value.Text(start + ((Value.Text) values.getLast()).value())));
          runs.add(hits);
        };
    var count =
        new Search(own.query(), 1, own.sort(), null, Long.MAX_VALUE, List.of(), Fetch.NOTHING);
    return rounds
        .apply(count.within(own.slice()).refinedBy(own.refinement()))
        .thenComposeAsync(
            answer ->
                answer instanceof Answer.Found counted
                        && ListedPage.isUsable(answer, takesPartials())
                    ? listOne(
                        rounds, ScoreCursor.scoredAs(own, counted.statistics()), counted, named)
                    : completedFuture(new Listed(before, answer)),
            Indices.OFF_LOOP)
        .thenCompose(
            listed ->
                listed.failure == null
                    ? listFrom(place + 1, before.followedBy(listed.coverage), runs, byNanos)
                    : completedFuture(new Listed(before, amongAll(listed.failure, place))));
  }

  /** The answer of the index at this place, with its missing shards numbered as in the others'. */
  private Answer amongAll(Answer answer, int place) {
    if (!(answer instanceof Answer.Found found)) {
      return answer;
    }
    var all = new Coverage(0, ShardSet.EMPTY);
    for (int i = 0; i < plan.indices().size(); i++) {
      int shards = plan.indices().get(i).spec().shardCount();
      all =
          all.followedBy(
              i == place
                  ? found.coverage()
                  : new Coverage(
                      shards, takesPartials() ? ShardSet.EMPTY : ShardSet.range(0, shards)));
    }
    return new Answer.Found(Finding.Ranked.of(List.of()), all);
  }

  private Function<Search, CompletableFuture<Answer>> roundsOf(Searches index, long listedByNanos) {
    return round -> {
      long byNanos = listedByNanos + time.addedNanos();
      return index.search(round, false, takesPartials() ? afterThirds(1, byNanos) : byNanos);
    };
  }

  private Spool newSpool() {
    return new Spool(lists.workFolder(), SPOOL_HEAP_BYTES);
  }

  private CompletableFuture<Answer> keep(
      SortedRuns runs, Search search, long dueNanos, Answer.Found counted, Coverage listed) {
    if (runs.size() > Integer.MAX_VALUE) {
      return completedFuture(TOO_MANY);
    }
    int size = (int) runs.size();
    Spool pieces = newSpool();
    long seed = SEEDS.nextLong();
    return completedFuture(pieces)
        .thenAccept(runs::mergeInto)
        .whenComplete(
            (_, thrown) -> {
              runs.close();
              if (thrown != null) {
                pieces.close();
              }
            })
        .thenCompose(
            _ ->
                lists.keep(
                    requireNonNull(plan.request().scroll()).index().tokenOf(seed),
                    new SpooledPieces(pieces, pieces.size(), time),
                    afterThirds(2, dueNanos + time.addedNanos()) - nanos.getAsLong()))
        .thenComposeAsync(
            kept ->
                page(search, new ListPlace(kept, size, 0, seed), dueNanos + time.addedNanos())
                    .thenApply(page -> withCounts(page, counted, listed, size)),
            Indices.OFF_LOOP);
  }

  private record SpooledPieces(Spool spool, int count, ListingTime time)
      implements ScrollLists.Pieces {
    @Override
    public CompletableFuture<ScrollLists.Piece> get(int number) {
      return CompletableFuture.supplyAsync(
          () -> {
            time.endStep();
            return new ScrollLists.Piece(spool.get(number));
          },
          Indices.OFF_LOOP);
    }

    @Override
    public void close() {
      Indices.OFF_LOOP.execute(spool::close);
    }
  }

  private static Answer withCounts(
      Answer answer, Answer.Found counted, Coverage listed, int total) {
    if (!(answer instanceof Answer.Found page)) {
      return answer;
    }
    var ranked = new Finding.Ranked(page.ranked().hits(), total, true, counted.ranked().facets());
    return new Answer.Found(
        ranked, page.coverage().sharedWith(listed), counted.statistics(), counted.cutTerms());
  }

  private CompletableFuture<Answer> page(Search search, ListPlace place, long deadlineNanos) {
    return new ListedPage(entries, lists, search, takesPartials(), nanos, deadlineNanos)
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

  /** No edit takes a document out of its matches, or moves it. An alias's filter holds anyway. */
  private boolean needsNoList() {
    SearchRequest request = plan.request();
    Search search = request.search();
    Query own = request.unfiltered() == null ? search.query() : request.unfiltered();
    return own instanceof Query.MatchAll
        && search.refinement() == null
        && search.sort().stream()
            .map(SortKey::field)
            .takeWhile(field -> !field.equals(SortKey.ID))
            .allMatch(SortKey.SCORE::equals);
  }

  /** The moment when so many thirds of the time that is left will have passed. */
  private long afterThirds(int thirds, long deadlineNanos) {
    return deadlineNanos - (deadlineNanos - nanos.getAsLong()) / 3 * (3 - thirds);
  }
}
