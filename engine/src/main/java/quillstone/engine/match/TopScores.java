package quillstone.engine.match;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.Segment;
import quillstone.model.search.ScoreFloor;

/**
 * The best hits so far, by score and then by id. Its <em>bar</em> is the floor, or the last of the
 * hits once there are enough. Owned by one thread at a time.
 */
public final class TopScores {
  private final int limit;
  private final PriorityQueue<ScoredDoc> worstFirst = new PriorityQueue<>((a, b) -> compare(b, a));
  private final boolean hasFloor;
  private float barScore;

  /** How many documents have been searched for these hits. */
  long searched;

  /** The greatest id that is wanted at the bar's score. It is read when a tie first needs it. */
  private byte @Nullable [] barId;

  public TopScores(int limit, ScoreFloor floor) {
    this.limit = limit;
    hasFloor = floor.score() > 0;
    barScore = limit == 0 ? Float.POSITIVE_INFINITY : floor.score();
    barId = floor.lastId() == null ? null : floor.lastId().getBytes(UTF_8);
  }

  /** The best first. */
  public List<ScoredDoc> hits() {
    var hits = new ArrayList<>(worstFirst);
    hits.sort(TopScores::compare);
    return hits;
  }

  boolean hasFloor() {
    return hasFloor;
  }

  float barScore() {
    return barScore;
  }

  /** Whether the document would be wanted if it had exactly the bar's score. */
  boolean winsTie(Segment segment, int doc) {
    if (barId == null && worstFirst.size() == limit) {
      ScoredDoc last = worstFirst.element();
      barId = last.segment().id(last.doc());
    }
    return barId == null || segment.compareId(doc, barId) <= 0;
  }

  void offer(Segment segment, int doc, float score) {
    if (score > barScore || (score == barScore && winsTie(segment, doc))) {
      if (worstFirst.size() == limit) {
        worstFirst.remove();
      }
      worstFirst.add(new ScoredDoc(segment, doc, score));
      if (worstFirst.size() == limit) {
        barScore = worstFirst.element().score();
        barId = null;
      }
    }
  }

  private static int compare(ScoredDoc a, ScoredDoc b) {
    return a.score() != b.score()
        ? Float.compare(b.score(), a.score())
        : a.segment().compareId(a.doc(), b.segment().id(b.doc()));
  }
}
