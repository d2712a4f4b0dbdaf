package quillstone.microbench;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Search;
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

  /** Returns the number of matches, if the task counts them. */
  private long rank(Task.Rank task, ShardSet shards, TopScores top) {
    Search search = task.search();
    var plan = new QueryPlan(archive, search.query(), task.statistics());
    plan.prefetch(views);
    long total = 0;
    if (search.countUpTo() == 0) {
      new PassRanker(plan, views, shards, top).rankAll();
    } else {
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
