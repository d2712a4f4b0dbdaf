package quillstone.api.search;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Indices;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;

/**
 * One page of a scroll's list: the next of its documents that are live, in the list's order.
 *
 * <p>Invariant: the list only names documents. All that a page shows comes from one ordinary search
 * of those ids, so it reflects every acknowledged write, and any alias's filter.
 *
 * @param search has the page's size, and matches each document that may be shown
 * @param takesPartials whether to go on without the shards that are late
 */
record ListedPage(
    ListEntries entries,
    ScrollLists lists,
    Search search,
    boolean takesPartials,
    LongSupplier nanos,
    long deadlineNanos) {
  /** What was found, and where the next page begins if that is shown. */
  record Filled(Answer answer, ListPlace next) {}

  /** Some ids, and the place after the last of them. */
  private record Taken(List<String> ids, ListPlace next) {
    Taken with(List<String> more, int passed) {
      return new Taken(Stream.concat(ids.stream(), more.stream()).toList(), next.after(passed));
    }
  }

  CompletableFuture<Filled> from(ListPlace place) {
    long lastTryNanos = halfway();
    return take(new Taken(List.of(), place), search.limit())
        .thenCompose(taken -> show(taken, null, lastTryNanos));
  }

  private CompletableFuture<Taken> take(Taken taken, int count) {
    ListPlace place = taken.next;
    int lacking = Math.min(count - taken.ids.size(), place.size() - place.next());
    if (lacking == 0 || place.isAtEnd()) {
      return completedFuture(taken);
    }
    return lists
        .read(
            requireNonNull(place.list()), place.next(), lacking, deadlineNanos - nanos.getAsLong())
        .thenComposeAsync(ids -> take(taken.with(ids, ids.size()), count), Indices.OFF_LOOP);
  }

  /**
   * Fetches these, and fills the page up if some are gone, since clients stop at a short one.
   *
   * @param gap the coverage of an earlier round of this page that was partial
   */
  private CompletableFuture<Filled> show(Taken taken, @Nullable Coverage gap, long lastTryNanos) {
    return find(UnaryOperator.identity(), taken.ids)
        .thenComposeAsync(
            answer -> {
              if (!isUsable(answer, takesPartials)) {
                return completedFuture(new Filled(answer, taken.next));
              }
              var found = (Answer.Found) answer;
              Coverage coverage = gap == null ? found.coverage() : gap;
              Map<String, Hit> byId = byId(found);
              List<String> live = taken.ids.stream().filter(byId::containsKey).toList();
              // Only a page that says it is partial may be short, since clients stop at one.
              boolean late =
                  coverage.partial() && !live.isEmpty() && nanos.getAsLong() - lastTryNanos > 0;
              if (live.size() < search.limit() && !taken.next.isAtEnd() && !late) {
                return fillUp(
                    new Taken(live, taken.next),
                    search.limit(),
                    coverage.partial() ? coverage : null,
                    lastTryNanos);
              }
              var hits = Finding.Ranked.of(live.stream().map(byId::get).toList());
              var page = new Answer.Found(hits, coverage, found.statistics(), found.cutTerms());
              return completedFuture(new Filled(page, taken.next));
            },
            Indices.OFF_LOOP);
  }

  /** Looks for live ids, with no text and in ever longer strides, as a long run may be gone. */
  private CompletableFuture<Filled> fillUp(
      Taken live, int stride, @Nullable Coverage gap, long lastTryNanos) {
    if (live.ids.size() == search.limit() || live.next.isAtEnd()) {
      return show(live, gap, lastTryNanos);
    }
    UnaryOperator<Search> textless =
        own -> own.fetching(Fetch.NOTHING).sortedBy(List.of(own.sort().getLast()));
    return take(new Taken(List.of(), live.next), stride)
        .thenCompose(
            tried ->
                find(textless, tried.ids)
                    .thenComposeAsync(
                        answer -> {
                          if (!isUsable(answer, takesPartials)) {
                            return completedFuture(new Filled(answer, live.next));
                          }
                          var found = (Answer.Found) answer;
                          return fillUp(
                              extended(live, tried.ids, byId(found).keySet()),
                              Math.min(4 * stride, SearchParser.MAX_WINDOW),
                              found.coverage().partial() ? found.coverage() : gap,
                              lastTryNanos);
                        },
                        Indices.OFF_LOOP));
  }

  /** With as many of the live ones among the next ids as the page has room for. */
  private Taken extended(Taken taken, List<String> next, Set<String> live) {
    var more = new ArrayList<String>();
    int passed = 0;
    while (passed < next.size() && taken.ids.size() + more.size() < search.limit()) {
      String id = next.get(passed++);
      if (live.contains(id)) {
        more.add(id);
      }
    }
    return taken.with(more, passed);
  }

  private CompletableFuture<Answer> find(UnaryOperator<Search> change, List<String> ids) {
    // A shard that is down takes all the time that it is given.
    return entries.find(search, change, ids, takesPartials ? halfway() : deadlineNanos);
  }

  static boolean isUsable(Answer answer, boolean takesPartials) {
    return answer instanceof Answer.Found found
        && (!found.coverage().partial() || (takesPartials && found.coverage().anyAnswered()));
  }

  private Map<String, Hit> byId(Answer.Found found) {
    return found.ranked().hits().stream().collect(Collectors.toMap(entries::of, hit -> hit));
  }

  private long halfway() {
    return deadlineNanos - (deadlineNanos - nanos.getAsLong()) / 2;
  }
}
