package quillstone.api.search;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Index;
import quillstone.api.index.Indices;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Finding;
import quillstone.model.search.Gate;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;

/**
 * Runs one request on several indices, each with a search and statistics of its own, and joins the
 * answers.
 */
record JoinedSearches(List<Part> parts, Gate gate) implements Searches {
  /** For the hits' text that waits for other indices. It is of the heap, so a process has one. */
  private static final Allowance ROOM = Allowance.of(HeapShare.JOINED_FINDINGS);

  /** The request as one index's mapping reads it. */
  record Part(Index index, Search search) {}

  /** The same indices, each with the search at its place. */
  JoinedSearches running(IntFunction<Search> searches) {
    return new JoinedSearches(
        IntStream.range(0, parts.size())
            .mapToObj(i -> new Part(parts.get(i).index, searches.apply(i)))
            .toList(),
        gate);
  }

  @Override
  public CompletableFuture<Answer> search(
      Search whole, boolean freshStatistics, long deadlineNanos) {
    var join = new Join(new Task.Rank(whole, Statistics.NONE, 0));
    var merged = new CompletableFuture<?>[parts.size()];
    int shards = 0;
    for (int i = 0; i < merged.length; i++) {
      Part part = parts.get(i);
      int place = i;
      int firstShard = shards;
      merged[i] =
          CompletableFuture.completedFuture(part.index.searches())
              .thenCompose(index -> index.search(part.search, freshStatistics, deadlineNanos))
              .thenAccept(answer -> join.add(place, firstShard, answer));
      shards += part.index.spec().shardCount();
    }
    return CompletableFuture.allOf(merged)
        .thenApplyAsync(_ -> join.answer(), Indices.OFF_LOOP)
        .whenComplete((_, _) -> join.release());
  }

  /**
   * Merges each answer as it arrives, since all of them together may not fit the heap. The thread
   * that brings one does it, so that none waits uncounted.
   */
  private final class Join {
    private final Task.Rank task;
    private final Coverage[] coverages = new Coverage[parts.size()];
    private final HeldFinding rest = new HeldFinding();
    private Finding.Ranked all;
    private @Nullable Answer refusal;
    private long cutTerms;
    private long heldBytes;

    Join(Task.Rank task) {
      this.task = task;
      all = nothing();
    }

    synchronized void add(int place, int firstShard, Answer answer) {
      if (!(answer instanceof Answer.Found found)) {
        refuse(answer);
      } else if (refusal == null) {
        coverages[place] = found.coverage();
        cutTerms += found.cutTerms();
        keep(Finding.merge(task, all, found.ranked().shifted(firstShard)));
      }
    }

    private void keep(Finding merged) {
      releaseText();
      long bytes = merged.textBytes() > Finding.SMALL_BYTES ? merged.textBytes() : 0;
      if (merged instanceof Finding.Rejected(String reason)) {
        refuse(new Answer.Rejected(reason));
      } else if (merged.textBytes() > Finding.MAX_TEXT_BYTES) {
        refuse(new Answer.Rejected(Finding.Rejected.TOO_MUCH_TEXT.reason()));
      } else if (!rest.tryHold(merged.heapBytes() - bytes)) {
        refuse(HeldFinding.NO_ROOM);
      } else if (bytes > 0 && !ROOM.tryTake(bytes, 0)) {
        refuse(
            new Answer.Overloaded("too many large results are being joined: send fewer at once"));
      } else {
        heldBytes = bytes;
        all = (Finding.Ranked) merged;
      }
    }

    /** A fault of the request counts before a passing one. */
    private void refuse(Answer answer) {
      refusal = refusal instanceof Answer.Rejected ? refusal : answer;
      all = nothing();
      release();
    }

    private Finding.Ranked nothing() {
      return (Finding.Ranked) Finding.empty(task);
    }

    synchronized void release() {
      releaseText();
      rest.release();
    }

    private void releaseText() {
      ROOM.release(heldBytes);
      heldBytes = 0;
    }

    synchronized Answer answer() {
      if (refusal != null) {
        return refusal;
      }
      var coverage = new Coverage(0, ShardSet.EMPTY);
      for (Coverage each : coverages) {
        coverage = coverage.followedBy(each);
      }
      return new Answer.Found(all, coverage, Statistics.NONE, cutTerms);
    }
  }
}
