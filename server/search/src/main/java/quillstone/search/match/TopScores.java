package quillstone.search.match;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.IdOrder;
import quillstone.index.segment.Segment;
import quillstone.model.search.ScoreFloor;

/**
 * The best hits so far, by score and then by id. Its <em>bar</em> is the floor, or the last of the
 * hits once there are enough. Owned by one thread at a time.
 *
 * <p>Most documents that reach the bar soon fall below it, so they <em>wait</em> in no order, and
 * only their scores move the bar. They are <em>settled</em> into a sorted list once many tie with
 * it, or at the end. Only that reads their ids' ranks, and it compares ids only between segments.
 */
public final class TopScores {

  /** So many more documents than are wanted may reach the bar before they are settled. */
  private static final int SPARE_TIES = 14;

  /** For more hits, the bar moves only once half as many as the excess are new. */
  private static final int PROMPT_HITS = 64;

  private static final int FEW_HITS = 1000;

  private final int limit;
  private final ScoreFloor floor;
  private final @Nullable ScoreFloor earlierPages;
  private final WaitingHits waiting = new WaitingHits();
  private List<ScoredDoc> settled = List.of();
  private @Nullable Segment open;
  private float barScore;
  private int ties;

  // The open segment's documents that win a tie with the bar, and those that an earlier page had
  // if they tie with its last hit. Each is null until it is needed.
  private @Nullable IdLimit tieWinners;
  private @Nullable IdLimit tiesShown;

  /** How many documents have been searched for these hits. */
  long searched;

  public TopScores(int limit, ScoreFloor floor) {
    this(limit, floor, null);
  }

  /** The best hits after those that {@code earlierPages} admits. */
  public TopScores(int limit, ScoreFloor floor, @Nullable ScoreFloor earlierPages) {
    this.earlierPages = earlierPages;
    this.limit = limit;
    this.floor = floor;
    barScore = limit == 0 ? Float.POSITIVE_INFINITY : floor.score();
  }

  /** The best first. */
  public List<ScoredDoc> hits() {
    settleWaiting();
    return settled;
  }

  int limit() {
    return limit;
  }

  /**
   * Whether it pays to remember which hits have been offered, so that they may come in any order.
   */
  boolean wantsFew() {
    return limit <= FEW_HITS;
  }

  /**
   * Whether a document that is not among the hits may be offered again, even with too low a score.
   */
  boolean forgetsLosers() {
    return earlierPages == null;
  }

  boolean isAtFloor() {
    return hasFloor() && barScore == floor.score();
  }

  /** Whether the floor's id decides the ties with the bar. */
  boolean isAtFloorsId() {
    return isAtFloor() && floor.lastId() != null;
  }

  boolean hasFloor() {
    return floor.score() > 0;
  }

  /** How many scored documents have lost a tie with the bar. */
  int ties() {
    return ties;
  }

  public float barScore() {
    return barScore;
  }

  /** Keeps the window's documents that would be wanted with exactly the bar's score. */
  void retainTieWinners(Scope scope, DocWindow window, Workspace space) {
    IdLimit winners = latestTieWinners(scope.segment());
    if (winners != null) {
      winners.retain(window, scope, space);
    }
  }

  /** Keeps those of a batch that would not. The scope has about so many more like them. */
  void retainTieLosers(Scope scope, DocBatch batch, Workspace space, double likeThese) {
    IdLimit winners = latestTieWinners(scope.segment());
    if (winners == null) {
      batch.size = 0;
    } else {
      winners.removeFrom(batch, scope, space, likeThese);
    }
  }

  private @Nullable IdLimit latestTieWinners(Segment segment) {
    enter(segment);
    if (waiting.size() - limit >= Math.max(0, (limit - PROMPT_HITS) / 4)) {
      settleWaiting();
    }
    return tieWinners(segment);
  }

  /** Keeps the batch's documents that would be wanted with the scores that it has for them. */
  void retainWanted(Segment segment, DocBatch batch) {
    enter(segment);
    batch.retainFrom(barScore);
    IdLimit winners = tieWinners(segment);
    if (winners == null) {
      return;
    }
    touchRanks(segment.idOrder(), batch);
    int kept = 0;
    for (int i = 0; i < batch.size; i++) {
      if (batch.scores[i] > barScore || winners.admits(batch.docs[i])) {
        batch.docs[kept] = batch.docs[i];
        batch.scores[kept++] = batch.scores[i];
      }
    }
    ties += batch.size - kept;
    batch.size = kept;
  }

  /** Takes what is wanted of a batch with exact scores. */
  void offer(Segment segment, DocBatch batch) {
    retainWanted(segment, batch);
    if (earlierPages != null) {
      removeShown(segment, batch, earlierPages);
    }
    if (batch.size == 0) {
      return;
    }
    waiting.add(segment, batch);
    if (waiting.unsorted() > (limit - PROMPT_HITS) / 2) {
      raiseBar();
    }
    if (waiting.size() > limit + SPARE_TIES + limit / 2L || waiting.isFull()) {
      ties += Math.max(0, waiting.size() - limit);
      settleWaiting();
    }
  }

  /** The first rank of a written segment that no earlier page has had with this score, or -1. */
  int firstRankNotShown(Segment segment, float score) {
    enter(segment);
    if (earlierPages == null || score < earlierPages.score()) {
      return 0;
    }
    IdLimit shown = score == earlierPages.score() ? tiesShown(segment, earlierPages) : null;
    return shown == null ? -1 : shown.count();
  }

  /** The end of a written segment's ranks that are wanted with this score. */
  int endOfWantedRanks(Segment segment, float score) {
    enter(segment);
    settleWaiting();
    IdLimit winners = score == barScore ? tieWinners(segment) : null;
    return score < barScore ? 0 : winners == null ? segment.size() : winners.count();
  }

  /** Takes wanted hits that are in order. */
  public void settle(List<ScoredDoc> hits) {
    settleWaiting();
    merge(hits);
  }

  @SuppressWarnings("ReferenceEquality") // A buffer compares by content, which is slow.
  private void enter(Segment segment) {
    if (segment != open) {
      open = segment;
      tieWinners = null;
      tiesShown = null;
    }
  }

  private void removeShown(Segment segment, DocBatch batch, ScoreFloor pages) {
    IdLimit ties = tiesShown(segment, pages);
    int kept = 0;
    for (int i = 0; i < batch.size; i++) {
      double score = batch.scores[i];
      if (score < pages.score()
          || (score == pages.score() && ties != null && !ties.admits(batch.docs[i]))) {
        batch.docs[kept] = batch.docs[i];
        batch.scores[kept++] = score;
      }
    }
    batch.size = kept;
  }

  /** Ties need their ranks. In a loop of its own, the cache misses overlap. */
  private void touchRanks(@Nullable IdOrder order, DocBatch batch) {
    int loaded = 0;
    for (int i = 0; order != null && i < batch.size; i++) {
      loaded += order.rank(batch.scores[i] > barScore ? 0 : batch.docs[i]);
    }
    Prefetcher.keep(loaded);
  }

  private void raiseBar() {
    if (limit > 0 && waiting.size() >= limit) {
      float last = waiting.keepBest(limit);
      tieWinners = last == barScore ? tieWinners : null;
      barScore = last;
    }
  }

  private void settleWaiting() {
    if (!waiting.areAllSettled()) {
      raiseBar();
      merge(waiting.toHits(limit));
    }
  }

  private void merge(List<ScoredDoc> hits) {
    settled = Bisection.merge(settled, hits, ScoredDoc::compare, limit);
    waiting.reset(settled);
    tieWinners = null;
    raiseBar();
  }

  /** Null if all may. */
  private @Nullable IdLimit tieWinners(Segment segment) {
    if (tieWinners == null && limit > 0) {
      tieWinners =
          settled.size() == limit && settled.getLast().score() == barScore
              ? settled.getLast().limitIn(segment)
              : floor.score() == barScore ? limitOf(segment, floor) : null;
    }
    return tieWinners;
  }

  /** Null if all were. */
  private @Nullable IdLimit tiesShown(Segment segment, ScoreFloor pages) {
    if (tiesShown == null) {
      tiesShown = limitOf(segment, pages);
    }
    return tiesShown;
  }

  private static @Nullable IdLimit limitOf(Segment segment, ScoreFloor place) {
    return place.lastId() == null ? null : IdLimit.upTo(segment, place.lastId().getBytes(UTF_8));
  }
}
