package quillstone.api.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import quillstone.api.index.Indices;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;
import quillstone.model.search.Answer;
import quillstone.model.search.Finding;
import quillstone.model.search.Gate;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;

/**
 * Fills a scroll's {@linkplain ScrollId#isLastCounted last counted page} by as many searches as its
 * hits need, while one response can hold them and half of its time is left.
 *
 * @param room for the hits that wait for the next search
 */
record RestOfScroll(Searches index, Allowance room, LongSupplier nanos) implements Searches {
  private static final long MAX_BYTES =
      Math.min(Finding.MAX_TEXT_BYTES, HeapShare.RESPONSES.bytes() / 2);

  /** What runs the plan's search. */
  static Searches of(SearchPlan plan, Allowance room, LongSupplier nanos) {
    ScrollId scroll = plan.request().scroll();
    return scroll != null && scroll.isLastCounted()
        ? new RestOfScroll(plan.searches(), room, nanos)
        : plan.searches();
  }

  @Override
  public Gate gate() {
    return index.gate();
  }

  @Override
  public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
    long halfwayNanos = deadlineNanos - (deadlineNanos - nanos.getAsLong()) / 2;
    return index
        .search(search, fresh, deadlineNanos)
        .thenCompose(first -> readOn(search, first, halfwayNanos, deadlineNanos));
  }

  private CompletableFuture<Answer> readOn(
      Search search, Answer answer, long halfwayNanos, long deadlineNanos) {
    if (!(answer instanceof Answer.Found found) || found.coverage().partial()) {
      return completedFuture(answer);
    }
    List<Hit> hits = found.ranked().hits();
    long bytes = found.ranked().heapBytes();
    if (hits.isEmpty()
        || hits.size() % search.limit() != 0
        || bytes > MAX_BYTES
        || nanos.getAsLong() - halfwayNanos > 0) {
      return completedFuture(found);
    }
    if (!room.tryTake(bytes, 0)) {
      return completedFuture(
          new Answer.Overloaded("too many large pages are under way: ask again"));
    }
    return completedFuture(search.paged(hits.getLast().sortValues(), search.limit()))
        .thenCompose(next -> index.search(next, false, deadlineNanos))
        .whenComplete((_, _) -> room.release(bytes))
        .thenComposeAsync(
            next -> {
              if (next instanceof Answer.Found more && !more.coverage().partial()) {
                boolean ends =
                    more.ranked().hits().isEmpty() || bytes + more.ranked().heapBytes() > MAX_BYTES;
                return ends
                    ? completedFuture(found)
                    : readOn(search, joined(found, more), halfwayNanos, deadlineNanos);
              }
              // Hits that are too large for one answer must not end the walk of one who reads on.
              boolean tooLarge =
                  next instanceof Answer.Rejected(String reason)
                      && !reason.equals(Finding.Rejected.BUSY.reason());
              return completedFuture(tooLarge ? found : next);
            },
            Indices.OFF_LOOP);
  }

  private static Answer joined(Answer.Found found, Answer.Found more) {
    if (more.cutTerms() != found.cutTerms()) {
      return new Answer.Overloaded("the query's terms changed during the page: ask again");
    }
    List<Hit> hits =
        Stream.concat(found.ranked().hits().stream(), more.ranked().hits().stream()).toList();
    return new Answer.Found(
        Finding.Ranked.of(hits), found.coverage(), found.statistics(), found.cutTerms());
  }
}
