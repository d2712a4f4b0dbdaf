package quillstone.engine.match;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.Segment;
import quillstone.model.search.ScoreFloor;

/**
 * The best hits so far, by score and then by id. Its <em>bar</em> is the floor, or the last of the
 * hits once there are enough. Owned by one thread at a time.
 */
public final class TopScores {
  /** A hit, whose id is read when a tie first needs it. The worse of two is the lesser. */
  private static final class Entry implements Comparable<Entry> {
    final ScoredDoc hit;
    final float score;
    private byte @Nullable [] id;

    Entry(ScoredDoc hit) {
      this.hit = hit;
      score = hit.score();
    }

    byte[] id() {
      if (id == null) {
        id = hit.segment().id(hit.doc());
      }
      return id;
    }

    @Override
    public int compareTo(Entry other) {
      return score != other.score
          ? Float.compare(score, other.score)
          : Arrays.compareUnsigned(other.id(), id());
    }
  }

  private final int limit;
  private final boolean hasFloor;
  private final @Nullable ScoreFloor earlierPages;
  private final byte @Nullable [] floorId;
  private final PriorityQueue<Entry> worstFirst = new PriorityQueue<>();
  private float barScore;
  private boolean hasTied;

  /** How many documents have been searched for these hits. */
  long searched;

  public TopScores(int limit, ScoreFloor floor) {
    this(limit, floor, null);
  }

  /** The best hits after those that {@code earlierPages} admits. */
  public TopScores(int limit, ScoreFloor floor, @Nullable ScoreFloor earlierPages) {
    this.earlierPages = earlierPages;
    this.limit = limit;
    hasTied = floor.lastId() != null;
    hasFloor = floor.score() > 0;
    barScore = limit == 0 ? Float.POSITIVE_INFINITY : floor.score();
    floorId = floor.lastId() == null ? null : floor.lastId().getBytes(UTF_8);
  }

  /** The best first. */
  public List<ScoredDoc> hits() {
    var entries = new ArrayList<>(worstFirst);
    entries.sort(Collections.reverseOrder());
    var hits = new ArrayList<ScoredDoc>(entries.size());
    entries.forEach(entry -> hits.add(entry.hit));
    return hits;
  }

  boolean hasFloor() {
    return hasFloor;
  }

  /** Whether any document has tied with the bar so far. */
  boolean hasTied() {
    return hasTied;
  }

  float barScore() {
    return barScore;
  }

  /** Keeps the window's documents that would be wanted with exactly the bar's score. */
  void retainTieWinners(Segment segment, DocWindow window) {
    for (int doc = window.next(window.from()); doc >= 0; doc = window.next(doc + 1)) {
      if (!winsTie(segment, doc)) {
        window.removeRange(doc, Math.min(window.to(), segment.endOfAscendingIds(doc)));
      }
    }
  }

  /** Keeps the batch's documents that would be wanted with the scores that it has for them. */
  void retainWanted(Segment segment, DocBatch batch) {
    batch.retainFrom(barScore);
    int kept = 0;
    for (int i = 0, losingUpTo = 0; i < batch.size; i++) {
      int doc = batch.docs[i];
      if (batch.scores[i] > barScore || (doc >= losingUpTo && winsTie(segment, doc))) {
        batch.docs[kept] = doc;
        batch.scores[kept++] = batch.scores[i];
      } else if (doc >= losingUpTo) {
        losingUpTo = segment.endOfAscendingIds(doc);
      }
    }
    batch.size = kept;
  }

  /** Takes what is wanted of a batch with exact scores. */
  void offer(Segment segment, DocBatch batch) {
    retainWanted(segment, batch);
    for (int i = 0; i < batch.size; i++) {
      float score = (float) batch.scores[i];
      if ((score > barScore || (score == barScore && winsTie(segment, batch.docs[i])))
          && !isOnEarlierPage(segment, batch.docs[i], score)) {
        if (worstFirst.size() == limit) {
          worstFirst.remove();
        }
        worstFirst.add(new Entry(new ScoredDoc(segment, batch.docs[i], score)));
        barScore = worstFirst.size() == limit ? worstFirst.element().score : barScore;
      }
    }
  }

  private boolean isOnEarlierPage(Segment segment, int doc, float score) {
    return earlierPages != null
        && score >= earlierPages.score()
        && (score > earlierPages.score()
            || earlierPages.admits(score, new String(segment.id(doc), UTF_8)));
  }

  private boolean winsTie(Segment segment, int doc) {
    hasTied = true;
    byte[] barId = worstFirst.size() == limit ? worstFirst.element().id() : floorId;
    return barId == null || segment.compareId(doc, barId) <= 0;
  }
}
