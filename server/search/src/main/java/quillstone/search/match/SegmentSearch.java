package quillstone.search.match;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.IdOrder;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;

/**
 * One query over the live documents of some shards in one segment, a window at a time.
 *
 * <p>A window belongs to the thread that called {@link #nextWindow}, until that thread next calls
 * it on any search. Between those steps the search may wait, or move to another thread.
 */
public final class SegmentSearch {

  /** A gap between ranges that costs more to carry along than a new window does. */
  private static final int MAX_GAP_DOCS = 24_576;

  private static final ThreadLocal<DocWindow> WINDOWS =
      ThreadLocal.withInitial(() -> new DocWindow(0, DocWindow.MAX_DOCS));

  private static final DocWindow NO_WINDOW = new DocWindow(0, 0);

  private final QueryPlan plan;
  private final Scope scope;
  private final SegmentView view;
  private final Segment segment;
  private final ShardSet shards;
  private final int[] ranges;

  /** Null if nothing can match, and there is then no window. */
  private final @Nullable Matcher matcher;

  private @Nullable WindowRanker ranker;
  private DocWindow window = NO_WINDOW;
  private boolean holdsOnlyMatches;
  private int range;
  private int nextDoc;
  private boolean goesBackward;

  public SegmentSearch(QueryPlan plan, SegmentView view, ShardSet shards) {
    this(plan, view, shards, 0);
  }

  /** A search that may miss, or score too low, any match whose score is below the bar. */
  public SegmentSearch(QueryPlan plan, SegmentView view, ShardSet shards, float bar) {
    this(plan, plan.zones.scopeOf(view, shards), null, shards, bar);
  }

  /** With a binding, it finds only what the passes that gave that have not. */
  SegmentSearch(
      QueryPlan plan, Scope scope, @Nullable Binding afterPasses, ShardSet shards, float bar) {
    this.plan = plan;
    this.scope = scope;
    this.shards = shards;
    view = scope.view;
    segment = view.segment();
    ranges = scope.ranges;
    matcher = scope.docs == 0 ? null : plan.bind(afterPasses == null ? scope : afterPasses, bar);
  }

  /** Passes that take over the documents that no window has covered yet, if there are any. */
  public @Nullable PassRanker turnToPasses(TopScores top) {
    finish();
    if (matcher == null || range == ranges.length) {
      return null;
    }
    int[] left = Arrays.copyOfRange(ranges, range, ranges.length);
    left[0] = Math.max(left[0], nextDoc);
    range = ranges.length;
    return new PassRanker(plan, shards, top, List.of(new Scope(view, left, scope.isFiltered)));
  }

  /** Makes the windows come from the last to the first. None may have been taken yet. */
  public void goBackward() {
    goesBackward = true;
    nextDoc = segment.size();
  }

  public boolean goesBackward() {
    return goesBackward;
  }

  /** Moves to the next window, which then has its live documents. False if none can match. */
  public boolean nextWindow() {
    return nextWindow(DocWindow.MAX_DOCS);
  }

  /** The same with a window of at most so many documents, from 64 to {@link DocWindow#MAX_DOCS}. */
  public boolean nextWindow(int maxDocs) {
    if (matcher == null || range == ranges.length) {
      finish();
      return false;
    }
    window = WINDOWS.get();
    holdsOnlyMatches = false;
    if (goesBackward) {
      coverEarlier(maxDocs);
    } else {
      coverLater(maxDocs);
    }
    view.deletions().removeFrom(window);
    return true;
  }

  /** Ranges are then counted from the end. */
  private void coverEarlier(int maxDocs) {
    int start = ranges[ranges.length - range - 2];
    int to = Math.min(nextDoc, ranges[ranges.length - range - 1]);
    nextDoc = Math.max(start, Math.ceilDiv(to, Long.SIZE) * Long.SIZE - maxDocs);
    window.cover(nextDoc, to);
    window.clear();
    window.addRange(nextDoc, to);
    range += nextDoc == start ? 2 : 0;
  }

  private void coverLater(int maxDocs) {
    int from = Math.max(nextDoc, ranges[range]);
    int limit = (from & -Long.SIZE) + maxDocs;
    int last = range;
    while (last + 2 < ranges.length
        && ranges[last + 2] < Math.min(limit, ranges[last + 1] + MAX_GAP_DOCS)) {
      last += 2;
    }
    nextDoc = Math.min(limit, ranges[last + 1]);
    window.cover(from, nextDoc);
    window.clear();
    for (int i = range; i <= last; i += 2) {
      window.addRange(Math.max(from, ranges[i]), Math.min(nextDoc, ranges[i + 1]));
    }
    range = nextDoc == ranges[last + 1] ? last + 2 : last;
  }

  /** The share of the segment's documents that match, or more. */
  public double density() {
    return matcher == null
        ? 1
        : Math.clamp(matcher.estimate, 1, segment.size()) / (double) segment.size();
  }

  /** The window. The caller may remove documents from it, and so narrow the other calls. */
  public DocWindow window() {
    return window;
  }

  /** Leaves exactly the matches in the window, and returns it. */
  public DocWindow retainMatches() {
    requireNonNull(matcher).retainMatches(window);
    segment.retainShards(window, shards);
    holdsOnlyMatches = true;
    return window;
  }

  /** The score of a document that matches. */
  public float score(int doc) {
    return requireNonNull(matcher).score(doc, Precision.EXACT);
  }

  /** Takes a document and its score. */
  public interface ScoreSink {
    void accept(int doc, float score);
  }

  /** Scores the window's documents, which must all match, and leaves the window undefined. */
  public void scoreWindow(ScoreSink sink) {
    DocBatch batch = DocBatch.ofThread();
    for (batch.start(); batch.takeNext(window); ) {
      requireNonNull(matcher).score(batch, Precision.EXACT);
      for (int i = 0; i < batch.size; i++) {
        sink.accept(batch.docs[i], (float) batch.scores[i]);
      }
    }
  }

  /** The same for those that may pass the bar. */
  public void scoreWindow(TieBar bar, ScoreSink sink) {
    ranker().score(window, bar, sink);
  }

  /** Removes from the window documents that surely do not match with this score or more. */
  public void narrowToScore(float bar) {
    ranker().narrow(window, bar);
  }

  /** How many documents match in the windows that are left. */
  public long count() {
    long count = 0;
    while (nextWindow()) {
      count += retainMatches().count();
    }
    return count;
  }

  /**
   * Offers all of the segment's hits without any window, if its matches are many and all tie.
   * Otherwise it offers nothing, and returns false.
   */
  public boolean rankInIdOrder(TopScores top) {
    IdOrder order = segment.idOrder();
    if (matcher == null || order == null) {
      return false;
    }
    IntPredicate isSearched = doc -> scope.contains(doc) && !view.deletions().contains(doc);
    return new IdOrderRanker(matcher, segment, order, isSearched).rank(top, scope.docs);
  }

  /**
   * Offers the window's documents that may be hits, and leaves the window undefined. Some are
   * offered only when there is no next window, or the search turns to passes.
   */
  public void rankWindow(TopScores top) {
    if (holdsOnlyMatches) {
      ranker().rankMatches(window, top);
    } else {
      ranker().rank(window, top);
    }
  }

  private void finish() {
    if (ranker != null) {
      ranker.finish();
    }
  }

  private WindowRanker ranker() {
    if (ranker == null) {
      ranker = new WindowRanker(requireNonNull(matcher), scope, shards, plan.space);
    }
    return ranker;
  }
}
