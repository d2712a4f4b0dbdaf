package quillstone.search.match;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.TernaryLongHeap;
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
 * <p>The hits of the written segment that is being searched are a heap of <em>keys</em>, each a
 * score above the complement of an id's rank. They are <em>settled</em> into a sorted list when
 * another segment begins, so ids are compared only between segments. Until then they raise the bar
 * only if they are enough by themselves.
 */
public final class TopScores {
  private static final int FIRST_HEAP_SIZE = 32;

  private final int limit;
  private final ScoreFloor floor;
  private final @Nullable ScoreFloor earlierPages;
  private final TernaryLongHeap keys = new TernaryLongHeap(FIRST_HEAP_SIZE);
  private List<ScoredDoc> settled = new ArrayList<>();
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
    settleKeys();
    return settled;
  }

  int limit() {
    return limit;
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
  void retainTieWinners(Segment segment, DocWindow window) {
    enter(segment);
    IdLimit winners = tieWinners(segment);
    if (winners != null) {
      winners.retain(window);
    }
  }

  /** Keeps the batch's documents that would be wanted with the scores that it has for them. */
  void retainWanted(Segment segment, DocBatch batch) {
    enter(segment);
    batch.retainFrom(barScore);
    touchRanks(segment.idOrder(), batch);
    int kept = 0;
    for (int i = 0; i < batch.size; i++) {
      if (batch.scores[i] > barScore || winsTie(segment, batch.docs[i])) {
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
    IdOrder order = segment.idOrder();
    if (batch.size > 0 && order != null) {
      addKeys(order, batch);
    } else if (batch.size > 0) {
      var hits = new ArrayList<ScoredDoc>(batch.size);
      for (int i = 0; i < batch.size; i++) {
        hits.add(new ScoredDoc(segment, batch.docs[i], (float) batch.scores[i]));
      }
      hits.sort(ScoredDoc::compare);
      settle(hits);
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
    IdLimit winners = score == barScore ? tieWinners(segment) : null;
    return score < barScore ? 0 : winners == null ? segment.size() : winners.count();
  }

  /** Takes wanted hits that are in order. No keys may be waiting. */
  public void settle(List<ScoredDoc> hits) {
    settled = Bisection.merge(settled, hits, ScoredDoc::compare, limit);
    if (limit > 0 && settled.size() == limit) {
      raiseBar(settled.getLast().score());
    }
  }

  @SuppressWarnings("ReferenceEquality") // A buffer compares by content, which is slow.
  private void enter(Segment segment) {
    if (segment != open) {
      settleKeys();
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

  /** The ranks are read in a loop of their own, so that their cache misses overlap. */
  private void addKeys(IdOrder order, DocBatch batch) {
    int[] ranks = batch.indexes;
    for (int i = 0; i < batch.size; i++) {
      ranks[i] = order.rank(batch.docs[i]);
    }
    for (int i = 0; i < batch.size; i++) {
      float score = (float) batch.scores[i];
      long key =
          ((long) NumericUtils.floatToSortableInt(score) << 32) | (Integer.MAX_VALUE - ranks[i]);
      if (keys.size() < limit) {
        keys.push(key);
      } else if (key > keys.top()) {
        keys.updateTop(key);
      }
    }
    if (keys.size() == limit) {
      raiseBar(scoreOf(keys.top()));
    }
  }

  private void raiseBar(float score) {
    barScore = score;
    tieWinners = null;
  }

  private void settleKeys() {
    if (keys.size() > 0) {
      long[] sorted = new long[keys.size()];
      Arrays.setAll(sorted, i -> keys.get(i + 1));
      Arrays.sort(sorted);
      keys.clear();
      var hits = new ArrayList<ScoredDoc>(sorted.length);
      for (int i = sorted.length - 1; i >= 0; i--) {
        hits.add(new ScoredDoc(requireNonNull(open), docOf(sorted[i]), scoreOf(sorted[i])));
      }
      settle(hits);
    }
  }

  private boolean winsTie(Segment segment, int doc) {
    IdLimit winners = tieWinners(segment);
    return winners == null || winners.admits(doc);
  }

  /** Null if all do. */
  private @Nullable IdLimit tieWinners(Segment segment) {
    if (tieWinners == null && limit > 0) {
      tieWinners =
          keys.size() == limit
              ? IdLimit.first(segment, rankOf(keys.top()))
              : settled.size() == limit
                  ? IdLimit.upTo(segment, settled.getLast().id())
                  : limitOf(segment, floor);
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

  private int docOf(long key) {
    return requireNonNull(requireNonNull(open).idOrder()).doc(rankOf(key));
  }

  private static int rankOf(long key) {
    return Integer.MAX_VALUE - (int) key;
  }

  private static float scoreOf(long key) {
    return NumericUtils.sortableIntToFloat((int) (key >> 32));
  }
}
