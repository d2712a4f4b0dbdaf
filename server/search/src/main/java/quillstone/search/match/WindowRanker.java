package quillstone.search.match;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.Segment;
import quillstone.model.cluster.ShardSet;

/** Offers the documents of a segment's windows that may be hits, and scores as few as it can. */
final class WindowRanker {
  /** So many matches are scored sooner than they are pruned. */
  private static final int FEW_MATCHES = 64;

  /** A slice is this many times as long as all that was searched before it. */
  private static final int SLICE_GROWTH = 3;

  /** So many pruners may keep documents back, which takes each up to 90 KB. */
  private static final int MAX_AWAITED = 4;

  private static final int FIRST_BATCH = 48;

  private final Matcher root;
  private final Scope scope;
  private final Workspace space;
  private final Segment segment;
  private final ShardSet shards;
  private final CandidateScorer scorer;
  private final TiePruner ties;

  private final List<SumPruner> awaited = new ArrayList<>();

  /** What those were given. */
  private @Nullable Bar lastBar;

  WindowRanker(Matcher root, Scope scope, ShardSet shards, Workspace space) {
    this.space = space;
    this.root = root;
    this.scope = scope;
    this.shards = shards;
    segment = scope.segment();
    ties = new TiePruner(root);
    scorer = new CandidateScorer(root, scope, Deletions.NONE, ties::study);
  }

  /** Nothing is pruned until the bar has risen, so a search for many hits starts with slices. */
  void rank(DocWindow window, TopScores top) {
    long firstSlice = FEW_MATCHES * (segment.size() / Math.max(1, root.estimate) + 1);
    for (int done = 0; done < window.words() && root.maxScore >= top.barScore(); ) {
      long docs =
          top.hasFloor() || takesBestFirst(top)
              ? DocWindow.MAX_DOCS
              : Math.max(firstSlice, SLICE_GROWTH * top.searched);
      int words = (int) Math.min(window.words() - done, docs / Long.SIZE);
      rankSlice(words == window.words() ? window : window.spareSlice(done, words), top);
      top.searched += (long) words * Long.SIZE;
      done += words;
    }
  }

  /** Offers what pruning has kept back of all windows so far. */
  void finish() {
    for (SumPruner pruner : awaited) {
      pruner.finish(requireNonNull(lastBar));
    }
  }

  /** Like {@link #rank}, for a window that has only matches of the wanted shards. */
  void rankMatches(DocWindow matches, TopScores top) {
    if (matches.count() <= FEW_MATCHES) {
      offer(matches, top);
    } else {
      rank(matches, top);
    }
  }

  /** Scores those of a window's matches that may pass the bar, which the sink may raise. */
  void score(DocWindow matches, TieBar bar, SegmentSearch.ScoreSink sink) {
    ties.prune(matches, bar);
    forEachBatch(
        matches,
        bar,
        batch -> {
          root.score(batch, Precision.EXACT);
          ties.study(batch);
          batch.retainFrom(bar.score());
          for (int i = 0; i < batch.size; i++) {
            sink.accept(batch.docs[i], (float) batch.scores[i]);
          }
        });
  }

  /** Removes documents that surely do not match with this score or more. */
  void narrow(DocWindow window, float bar) {
    if (root.needOf(bar) > 0) {
      root.prune(window, () -> root.needOf(bar), segment.size());
    } else {
      root.narrow(window, 0);
    }
  }

  /** Whether pruning finds likely hits by itself, and so needs no bar to start with. */
  private static boolean takesBestFirst(TopScores top) {
    return top.wantsFew() && top.forgetsLosers();
  }

  private void rankSlice(DocWindow slice, TopScores top) {
    segment.retainShards(slice, shards);
    var bar = new RisingBar(top);
    lastBar = bar;
    if (root.maxScore == top.barScore()) {
      root.narrow(slice, bar.need());
    } else {
      if (takesBestFirst(top) || bar.need() > 0) {
        root.prune(slice, bar, segment.size());
      }
      if (bar.need() <= 0 && !slice.isEmpty()) {
        root.narrow(slice, 0);
      }
    }
    if (!bar.hasRemovedTies) {
      ties.prune(slice, bar);
    }
    offer(slice, top);
  }

  private void offer(DocWindow window, TopScores top) {
    forEachBatch(window, new RisingBar(top), batch -> scorer.offer(batch, top, !awaited.isEmpty()));
  }

  /** The first batch is small, since it may show that most of the others need no score. */
  private void forEachBatch(DocWindow window, TieBar bar, Consumer<DocBatch> action) {
    DocBatch batch = DocBatch.ofThread();
    boolean many = window.count() > FIRST_BATCH + TiePruner.MIN_CANDIDATES;
    int enough = many ? FIRST_BATCH : DocBatch.CAPACITY;
    for (batch.start(); batch.takeNext(window, enough); ) {
      action.accept(batch);
      ties.pruneByLatest(window, bar);
      enough = Math.min(DocBatch.CAPACITY, 2 * enough);
    }
  }

  private final class RisingBar implements Bar, TieBar {
    private final TopScores top;
    boolean hasRemovedTies;

    RisingBar(TopScores top) {
      this.top = top;
    }

    @Override
    public double need() {
      return root.needOf(top.barScore());
    }

    @Override
    public float score() {
      return top.barScore();
    }

    @Override
    public void retainWinners(DocWindow window) {
      top.retainTieWinners(scope, window, space);
    }

    @Override
    public TieBar ties() {
      return this;
    }

    @Override
    public boolean meetsTies() {
      return ties.hasModels() || top.ties() > TiePruner.MIN_CANDIDATES;
    }

    @Override
    public boolean isFloor() {
      return top.isAtFloor();
    }

    @Override
    public int limit() {
      return takesBestFirst(top) ? top.limit() : 0;
    }

    @Override
    public void offer(DocBatch likely) {
      scorer.offerBestFirst(likely, top);
    }

    @Override
    public boolean awaits(SumPruner pruner) {
      return awaited.contains(pruner)
          || (takesBestFirst(top)
              && !top.isAtFloor()
              && awaited.size() < MAX_AWAITED
              && awaited.add(pruner));
    }

    @Override
    public void removeTies(DocWindow window) {
      hasRemovedTies = true;
      ties.prune(window, this);
    }
  }
}
