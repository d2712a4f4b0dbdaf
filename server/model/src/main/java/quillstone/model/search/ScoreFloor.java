package quillstone.model.search;

import org.jspecify.annotations.Nullable;

/**
 * A place in the order by score, after which hits are not wanted.
 *
 * @param lastId of the hits with exactly this score, the greatest id that is wanted; null for all
 */
public record ScoreFloor(float score, @Nullable String lastId) {
  public static final ScoreFloor NONE = of(0);

  /** The floor that admits every hit with this score or more. */
  public static ScoreFloor of(float score) {
    return new ScoreFloor(score, null);
  }

  /** The floor that admits this hit and those before it. */
  public static ScoreFloor at(Hit hit) {
    return new ScoreFloor(hit.score(), hit.id());
  }

  public boolean admits(float hitScore, String id) {
    return hitScore > score
        || (hitScore == score && (lastId == null || HitOrder.compareText(id, lastId) <= 0));
  }

  /** Whether it leaves out some hit that the other admits. */
  public boolean isAbove(ScoreFloor other) {
    return other.lastId != null
        ? !admits(other.score, other.lastId)
        : score > other.score || (score == other.score && lastId != null);
  }

  public ScoreFloor max(ScoreFloor other) {
    return other.isAbove(this) ? other : this;
  }
}
