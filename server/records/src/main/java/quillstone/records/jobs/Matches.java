package quillstone.records.jobs;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Index;
import quillstone.api.query.QueryParser;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Slice;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/**
 * The documents of one index that a query matches. It goes by no answer that lacks a shard, and it
 * blocks.
 */
public record Matches(Index index, Query query) {
  private static final List<SortKey> BY_ID = List.of(new SortKey(SortKey.ID, false));
  private static final int MAX_SLICES = 8;

  /**
   * Reads a query for each index, within the filter of its alias. One of them must know all its
   * fields.
   */
  public static List<Matches> in(List<Index> indices, Function<QueryParser, Query> read) {
    long nowMillis = System.currentTimeMillis();
    for (int i = 0; i < indices.size(); i++) {
      try {
        var _ = read.apply(new QueryParser(indices.get(i).spec().mapping(), nowMillis));
        break;
      } catch (ApiException refusal) {
        if (i == indices.size() - 1) {
          throw refusal;
        }
      }
    }
    return indices.stream()
        .map(
            index -> {
              Mapping mapping = index.spec().mapping();
              Query query =
                  read.apply(
                      new QueryParser(
                          indices.size() == 1 ? mapping : mapping.allowingUnmapped(), nowMillis));
              return new Matches(
                  index, new QueryParser(mapping, nowMillis).limited(query, index.filter()));
            })
        .toList();
  }

  public long count() {
    return search(new Search(query, 0, List.of(), null, Long.MAX_VALUE, List.of(), Fetch.NOTHING))
        .total();
  }

  /** In order of id. */
  public List<String> first(int count) {
    return page(query, count, null, null);
  }

  /** Those of the ids that match now. */
  Set<String> among(List<String> ids) {
    var both =
        new Query.Bool(List.of(), List.of(), List.of(new Query.Ids(ids), query), List.of(), 0);
    return new HashSet<>(page(both, ids.size(), null, null));
  }

  /** Gives each match once, in batches, on several threads, for as long as the job goes on. */
  public void walk(int batchSize, JobProgress job, Consumer<List<String>> action) {
    int slices = Math.min(MAX_SLICES, index.spec().shardCount());
    JobProgress.inParallel(
        slices,
        slice -> {
          for (String after = null; !job.isOver(); ) {
            List<String> ids = page(query, batchSize, after, new Slice(slice, slices));
            action.accept(job.admit(ids));
            if (ids.size() < batchSize) {
              return;
            }
            after = ids.getLast();
          }
        });
  }

  private List<String> page(Query wanted, int size, @Nullable String after, @Nullable Slice slice) {
    List<Value> cursor = after == null ? null : List.of(new Value.Text(after));
    return search(
            new Search(wanted, size, BY_ID, cursor, 0, List.of(), Fetch.NOTHING).within(slice))
        .hits()
        .stream()
        .map(Hit::id)
        .toList();
  }

  private Finding.Ranked search(Search search) {
    var retries = new Retries();
    while (true) {
      switch (index
          .searches()
          .search(search, false, System.nanoTime() + retries.leftNanos())
          .join()) {
        case Answer.Found found when found.coverage().partial() ->
            retries.pause(
                new ApiException(
                    503,
                    "search_phase_execution_exception",
                    "shards [%s] of [%s] did not answer"
                        .formatted(found.coverage().missing(), index.name())));
        case Answer.Found found when found.cutTerms() != 0 ->
            throw ApiException.badRequest(
                "a fuzzy word or an open phrase has reached [max_expansions], so its terms would change on the way: raise that, or narrow the word");
        case Answer.Found found -> {
          return found.ranked();
        }
        case Answer.Overloaded(String detail) -> retries.pause(ApiException.overloaded(detail));
        case Answer.Rejected(String reason) when reason.equals(Finding.Rejected.BUSY.reason()) ->
            retries.pause(ApiException.overloaded(reason));
        case Answer.Rejected(String reason) -> throw ApiException.badRequest(reason);
      }
    }
  }
}
