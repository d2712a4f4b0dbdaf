package quillstone.microbench;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Postings;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Answer;
import quillstone.model.search.Query;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.search.match.PassRanker;
import quillstone.search.match.QueryPlan;
import quillstone.search.match.ScoredDoc;
import quillstone.search.match.SegmentSearch;
import quillstone.search.match.TopScores;

/** Our own segments, searched on the calling thread. */
record EngineIndex(CollectionSpec archive, List<SegmentView> views) implements Contender {
  @Override
  public String name() {
    return "Quillstone";
  }

  @Override
  public Supplier<@Nullable Answer> prepare(Task.Rank task, ShardSet shards) {
    // A node has just decoded its task, so that is in the cache.
    var _ = task.hashCode();
    return () -> search(task, shards);
  }

  /** What a coordinator would send with each query, if no document were dead. */
  Function<Search, Statistics> statistics() {
    var totals = new HashMap<String, Statistics.Field>();
    return search -> {
      var fields = new HashMap<String, Statistics.Field>();
      var frequencies = new HashMap<Query.Term, Long>();
      for (Query.Term term : ScoredTerms.of(search)) {
        fields.put(term.field(), totals.computeIfAbsent(term.field(), this::totals));
        Stream<@Nullable Postings> lists =
            inAllViews(term.field()).map(field -> field.postings(new BytesRef(term.text())));
        frequencies.put(term, lists.mapToLong(list -> list == null ? 0 : list.size()).sum());
      }
      return new Statistics(fields, frequencies);
    };
  }

  Answer search(Task.Rank task, ShardSet shards) {
    var top = new TopScores(task.search().limit(), task.floor());
    long total = rank(task, shards, top);
    return new Answer(top.hits().stream().map(ScoredDoc::score).toList(), total);
  }

  List<ScoredDoc> hits(Task.Rank task, ShardSet shards) {
    var top = new TopScores(task.search().limit(), task.floor());
    var _ = rank(task, shards, top);
    return top.hits();
  }

  private Statistics.Field totals(String name) {
    LongSummaryStatistics lengths =
        views.stream()
            .flatMapToInt(
                view -> IntStream.range(0, view.segment().size()).map(field(view, name)::length))
            .filter(length -> length > 0)
            .asLongStream()
            .summaryStatistics();
    return new Statistics.Field(lengths.getCount(), lengths.getSum());
  }

  private Stream<FieldIndex> inAllViews(String name) {
    return views.stream().map(view -> field(view, name));
  }

  private FieldIndex field(SegmentView view, String name) {
    return requireNonNull(view.segment().field(archive.mapping().numberOf(name)));
  }

  /** Returns the number of matches, if the task counts them. */
  private long rank(Task.Rank task, ShardSet shards, TopScores top) {
    Search search = task.search();
    var plan = new QueryPlan(archive, search.query(), task.statistics());
    long total = 0;
    if (search.countUpTo() == 0) {
      new PassRanker(plan, views, shards, top).rankAll();
    } else {
      plan.prefetch(views, shards);
      for (SegmentView view : views) {
        var segment = new SegmentSearch(plan, view, shards);
        while (segment.nextWindow()) {
          total += segment.retainMatches().count();
          segment.rankWindow(top);
        }
      }
    }
    return total;
  }
}
