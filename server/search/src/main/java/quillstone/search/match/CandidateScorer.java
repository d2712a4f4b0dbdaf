package quillstone.search.match;

import com.carrotsearch.hppc.IntHashSet;
import java.util.function.Consumer;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.Segment;

/** Scores the live candidates of one segment exactly, and offers each at most once. */
final class CandidateScorer {
  private static final int MAX_REMEMBERED = 4096;
  private static final int MANY_TIES = 16;

  private final Matcher root;
  private final Segment segment;

  private final Scope scope;

  /** Those that candidates may include. */
  private final Deletions dead;

  /** Is shown each batch with its scores, or else with the bounds by which most were dropped. */
  private final Consumer<DocBatch> observer;

  CandidateScorer(Matcher root, Scope scope) {
    this(root, scope, scope.view.deletions(), _ -> {});
  }

  CandidateScorer(Matcher root, Scope scope, Deletions dead, Consumer<DocBatch> observer) {
    this.dead = dead;
    this.observer = observer;
    this.root = root;
    this.scope = scope;
    segment = scope.segment();
  }

  /** Takes a window's candidates, which some pruner may also have kept back. */
  void offer(DocBatch batch, TopScores top, boolean mayRecur) {
    batch.removeAll(dead, scope.offered);
    if (mayRecur) {
      offerOnce(batch, top);
    } else if (scope.readsText && batch.size > 1) {
      offerByBounds(batch, top);
    } else {
      score(batch, top);
      top.offer(segment, batch);
    }
  }

  /** Takes candidates with their bounds. The best raise the bar for the others. */
  void offerBestFirst(DocBatch batch, TopScores top) {
    var _ = offerUnlessTied(batch, top, DocBatch.CAPACITY);
  }

  /** The same, but it gives up and returns false if over so many of them seem to tie. */
  boolean offerUnlessTied(DocBatch batch, TopScores top, double mostTies) {
    batch.removeAll(removesDeadLast(top) ? Deletions.NONE : dead, scope.offered);
    for (long count = top.limit() + 4L; batch.size > 2 * count; count *= 3) {
      int before = top.ties();
      DocBatch best = batch.takeBest((int) count);
      int tried = best.size;
      offerOnce(best, top);
      batch.retainFrom(root.needOf(top.barScore()));
      if (top.ties() - before > MANY_TIES && tried + batch.size > mostTies) {
        return false;
      }
    }
    offerOnce(batch, top);
    return true;
  }

  /** Asking whether a document is dead misses the cache, and few of those scored reach a floor. */
  private boolean removesDeadLast(TopScores top) {
    return root.narrowsExactly && top.hasFloor();
  }

  /** An exact score is so dear that each may raise the bar for the next. */
  private void offerByBounds(DocBatch batch, TopScores top) {
    root.score(batch, Precision.LENGTHS);
    observer.accept(batch);
    batch.retainFrom(0);
    for (top.retainWanted(segment, batch); batch.size > 0; top.retainWanted(segment, batch)) {
      DocBatch best = batch.takeBest(1);
      root.score(best, Precision.EXACT);
      top.offer(segment, best);
    }
  }

  private void offerOnce(DocBatch batch, TopScores top) {
    score(batch, top);
    top.retainWanted(segment, batch);
    if (removesDeadLast(top)) {
      batch.removeAll(dead, null);
    }
    if (batch.size > 0) {
      IntHashSet seen = scope.offered == null ? new IntHashSet(4 * batch.size) : scope.offered;
      scope.offered = seen;
      for (int i = 0; i < batch.size; i++) {
        seen.add(batch.docs[i]);
      }
      top.offer(segment, batch);
      if (seen.size() > MAX_REMEMBERED && top.forgetsLosers()) {
        rememberOnlyHits(seen, top);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // A buffer compares by content, which is slow.
  private void rememberOnlyHits(IntHashSet seen, TopScores top) {
    seen.clear();
    top.hits().stream().filter(hit -> hit.segment() == segment).forEach(hit -> seen.add(hit.doc()));
  }

  private void score(DocBatch batch, TopScores top) {
    // With no bar, closer bounds would rule nothing out.
    if (batch.size > 0 && !root.narrowsExactly && (top.barScore() > 0 || top.ties() > 0)) {
      root.score(batch, Precision.LENGTHS);
      observer.accept(batch);
      top.retainWanted(segment, batch);
    }
    if (batch.size > 0) {
      root.score(batch, Precision.EXACT);
      if (root.narrowsExactly) {
        observer.accept(batch);
      }
    }
  }
}
