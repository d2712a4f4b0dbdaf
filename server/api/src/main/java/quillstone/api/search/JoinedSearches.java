package quillstone.api.search;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import quillstone.api.index.Index;
import quillstone.api.index.Indices;
import quillstone.model.cluster.ShardSet;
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
    List<CompletableFuture<Answer>> answers =
        parts.stream()
            .map(part -> part.index.searches().search(part.search, freshStatistics, deadlineNanos))
            .toList();
    // Off the coordinator's loop, since there may be many hits and buckets.
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ -> join(whole, answers.stream().map(CompletableFuture::join).toList()),
            Indices.OFF_LOOP);
  }

  private Answer join(Search whole, List<Answer> answers) {
    var task = new Task.Rank(SharedIds.lookingAhead(whole), Statistics.NONE, 0);
    Finding all = Finding.empty(task);
    var coverage = new Coverage(0, ShardSet.EMPTY);
    long cutTerms = 0;
    for (int i = 0; i < answers.size(); i++) {
      if (!(answers.get(i) instanceof Answer.Found found)) {
        return answers.get(i);
      }
      all = Finding.merge(task, all, found.ranked().shifted(coverage.shardCount()));
      coverage = coverage.followedBy(found.coverage());
      cutTerms += found.cutTerms();
    }
    return all instanceof Finding.Rejected(String reason)
        ? new Answer.Rejected(reason)
        : new Answer.Found((Finding.Ranked) all, coverage, Statistics.NONE, cutTerms);
  }
}
