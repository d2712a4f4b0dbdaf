package quillstone.search.match;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.search.account.SearchAccount;
import quillstone.search.highlight.StoredPassages;

/**
 * A further query of one search, which cuts that search's windows down to its own matches. Owned by
 * one thread at a time.
 */
@SuppressWarnings("ReferenceEquality") // A buffer compares by content, which is slow.
public final class WindowFilter {
  /** Makes the filters of a search of these shards in these segments. */
  public record Factory(
      CollectionSpec collection,
      List<SegmentView> views,
      StoredPassages.Documents documents,
      ShardSet shards,
      SearchAccount account) {
    public WindowFilter of(Query query) {
      return new WindowFilter(this, query);
    }
  }

  private final Factory search;
  private final QueryPlan plan;
  private @Nullable Segment segment;
  private @Nullable Matcher matcher;

  private WindowFilter(Factory search, Query query) {
    this.search = search;
    plan =
        new QueryPlan(
            search.collection,
            new Query.ConstantScore(query),
            Statistics.NONE,
            search.documents,
            search.account,
            () -> false);
  }

  /** The windows of a segment must come one after another, in order. */
  public void retainMatches(Segment of, DocWindow window) {
    if (of != segment) {
      segment = of;
      SegmentView view =
          search.views.stream().filter(each -> each.segment() == of).findFirst().orElseThrow();
      matcher = plan.bind(new Scope(view, of.ranges(search.shards)), 0);
    }
    search.account.poll(window.words());
    if (matcher == null) {
      window.clear();
    } else {
      matcher.retainMatches(window);
    }
  }
}
