package quillstone.search.match;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;

/**
 * A further query of one search, which scores those of a window's documents that it matches. Owned
 * by one thread at a time.
 */
public final class WindowScorer {
  private final WindowFilter.Factory search;
  private final QueryPlan plan;
  private final DocWindow matches = new DocWindow(0, DocWindow.MAX_DOCS);
  private @Nullable Matcher matcher;

  public WindowScorer(WindowFilter.Factory search, Query query, Statistics statistics) {
    this.search = search;
    search.account().charge(4 * DocWindow.bytesOf(DocWindow.MAX_DOCS));
    plan =
        new QueryPlan(
            search.collection(),
            query,
            statistics,
            search.documents(),
            search.account(),
            () -> false);
  }

  @SuppressWarnings("ReferenceEquality") // A buffer compares by content, which is slow.
  public void startSegment(Segment segment) {
    SegmentView view =
        search.views().stream().filter(each -> each.segment() == segment).findFirst().orElseThrow();
    matcher = plan.bind(new Scope(view, segment.ranges(search.shards())), 0);
  }

  public void startWindow(DocWindow among) {
    search.account().poll(among.words());
    matches.cover(among.from(), among.to());
    matches.clear();
    if (matcher != null) {
      matches.addAll(among);
      matcher.retainMatches(matches);
    }
  }

  public boolean matches(int doc) {
    return matches.contains(doc);
  }

  /** The document must match. */
  public float score(int doc) {
    return requireNonNull(matcher).score(doc, Precision.EXACT);
  }
}
