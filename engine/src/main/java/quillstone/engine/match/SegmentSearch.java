package quillstone.engine.match;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.Segment;
import quillstone.engine.segment.SegmentView;
import quillstone.model.cluster.ShardSet;

/**
 * One query over the live documents of some shards in one segment, a window at a time.
 *
 * <p>A window belongs to the thread that called {@link #nextWindow}, until that thread next calls
 * it on any search. Between windows the search may wait, or move to another thread.
 */
public final class SegmentSearch {
  /**
   * By this share of the highest score, a need is lower than the bar. It outweighs all rounding.
   */
  private static final double ROUNDING = 1e-4;

  /** A gap between ranges that costs more to carry along than a new window does. */
  private static final int MAX_GAP_DOCS = 2048;

  /** So many matches are scored sooner than they are pruned. */
  private static final int FEW_MATCHES = 64;

  private static final int FIRST_SLICE_MATCHES = 64;
  private static final int SLICE_GROWTH = 3;

  private static final ThreadLocal<DocWindow> WINDOWS =
      ThreadLocal.withInitial(() -> new DocWindow(0, DocWindow.MAX_DOCS));

  private final SegmentView view;
  private final Segment segment;
  private final ShardSet shards;
  private final int[] ranges;
  private final @Nullable Matcher matcher;

  private DocWindow window = WINDOWS.get();
  private @Nullable TiePruner ties;
  private boolean holdsOnlyMatches;
  private int range;
  private int nextDoc;

  public SegmentSearch(QueryPlan plan, SegmentView view, ShardSet shards) {
    this.view = view;
    this.shards = shards;
    segment = view.segment();
    ranges = segment.ranges(shards);
    matcher =
        ranges.length == 0
            ? null
            : plan.bind(new Clause.Scope(segment, ranges[0], ranges[ranges.length - 1]));
  }

  /** The window. The caller may remove documents from it, and so narrow the other calls. */
  public DocWindow window() {
    return window;
  }

  /** Leaves exactly the matches in the window, and returns it. */
  public DocWindow retainMatches() {
    if (matcher != null) {
      matcher.retainMatches(window);
      segment.retainShards(window, shards);
      holdsOnlyMatches = true;
    }
    return window;
  }

  /** The score of a document that matches. */
  public float score(int doc) {
    DocBatch batch = DocBatch.ofThread();
    batch.docs[0] = doc;
    batch.size = 1;
    requireNonNull(matcher).score(batch, Precision.EXACT);
    return (float) batch.scores[0];
  }

  /** Removes from the window documents that surely do not match with this score or more. */
  public void narrowToScore(float bar) {
    narrow(requireNonNull(matcher), window, bar);
  }

  /** How many documents match in the windows that are left. */
  public long count() {
    long count = 0;
    while (nextWindow()) {
      count += retainMatches().count();
    }
    return count;
  }

  /** Ranks one more window. False if nothing was left that could be a hit. */
  public boolean rankNextWindow(TopScores top) {
    boolean found = matcher != null && matcher.maxScore >= top.barScore() && nextWindow();
    if (found) {
      rankWindow(top);
    }
    return found;
  }

  /** Offers the window's documents that may be hits, and leaves the window undefined. */
  public void rankWindow(TopScores top) {
    if (matcher != null && holdsOnlyMatches && window.count() <= FEW_MATCHES) {
      offer(matcher, window, top);
      return;
    }
    int done = 0;
    while (matcher != null && matcher.maxScore >= top.barScore() && done < window.words()) {
      // Nothing is pruned until the bar has risen, so a search starts with short slices.
      long first = FIRST_SLICE_MATCHES * (segment.size() / Math.max(1, matcher.estimate) + 1);
      long docs =
          top.hasFloor() ? DocWindow.MAX_DOCS : Math.max(first, SLICE_GROWTH * top.searched);
      int words = (int) Math.min(window.words() - done, docs / Long.SIZE);
      rank(matcher, words == window.words() ? window : window.spareSlice(done, words), top);
      top.searched += (long) words * Long.SIZE;
      done += words;
    }
  }

  /** Moves to the next window, which then has its live documents. False if none can match. */
  public boolean nextWindow() {
    return nextWindow(DocWindow.MAX_DOCS);
  }

  /** The same with a window of at most so many documents, from 64 to {@link DocWindow#MAX_DOCS}. */
  public boolean nextWindow(int maxDocs) {
    if (matcher == null || range == ranges.length) {
      return false;
    }
    int from = Math.max(nextDoc, ranges[range]);
    int limit = (from & -Long.SIZE) + maxDocs;
    int last = range;
    while (last + 2 < ranges.length
        && ranges[last + 2] < Math.min(limit, ranges[last + 1] + MAX_GAP_DOCS)) {
      last += 2;
    }
    nextDoc = Math.min(limit, ranges[last + 1]);
    window = WINDOWS.get();
    window.cover(from, nextDoc);
    holdsOnlyMatches = false;
    window.clear();
    for (int i = range; i <= last; i += 2) {
      window.addRange(Math.max(from, ranges[i]), Math.min(nextDoc, ranges[i + 1]));
    }
    range = nextDoc == ranges[last + 1] ? last + 2 : last;
    view.deletions().removeFrom(window);
    return true;
  }

  private static double need(Matcher root, float bar) {
    return bar - ROUNDING * root.maxScore;
  }

  private void narrow(Matcher root, DocWindow docs, float bar) {
    double need = need(root, bar);
    if (need > 0) {
      root.prune(docs, need, segment.size());
    } else {
      root.narrow(docs, 0);
    }
  }

  private void rank(Matcher root, DocWindow slice, TopScores top) {
    if (ties == null) {
      ties = new TiePruner(root, segment);
    }
    Matcher tying = ties.tyingClause(top);
    // Most of such a clause's documents reach the bar, so it is no use to add up their bounds.
    if (tying == null) {
      narrow(root, slice, top.barScore());
    } else {
      root.narrow(slice, need(root, top.barScore()));
    }
    segment.retainShards(slice, shards);
    if (tying != null) {
      ties.prune(slice, tying, top);
    }
    offer(root, slice, top);
  }

  private void offer(Matcher root, DocWindow docs, TopScores top) {
    DocBatch batch = DocBatch.ofThread();
    for (batch.start(); batch.takeNext(docs); ) {
      if (!root.narrowsExactly) {
        root.score(batch, Precision.LENGTHS);
        top.retainWanted(segment, batch);
      }
      if (batch.size > 0) {
        root.score(batch, Precision.EXACT);
        top.offer(segment, batch);
      }
    }
  }
}
