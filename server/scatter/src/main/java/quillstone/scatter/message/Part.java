package quillstone.scatter.message;

import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Task;

/**
 * What one task found in exactly these shards.
 *
 * @param floor the hits after it may be left out. It was a guess, or came from another part that
 *     may never be counted, so the coordinator checks {@link #isExact}.
 */
public record Part(ShardSet shards, Finding finding, ScoreFloor floor) {
  /** A part that leaves nothing out. */
  public Part(ShardSet shards, Finding finding) {
    this(shards, finding, ScoreFloor.NONE);
  }

  /** The part that covers no shard. */
  public static Part none(Task task) {
    return new Part(ShardSet.EMPTY, Finding.empty(task));
  }

  public List<Hit> hits() {
    return finding instanceof Finding.Ranked ranked ? ranked.hits() : List.of();
  }

  /** About how much heap it takes, where that may be much. It decodes nothing. */
  public long heapBytes() {
    return hits() instanceof EncodedHits ? 0 : finding.heapBytes();
  }

  /** The floor that a further hit must reach to get into this part's list. */
  public ScoreFloor bar(Task task) {
    List<Hit> hits = hits();
    return task instanceof Task.Rank rank
            && rank.search().sort().isEmpty()
            && !hits.isEmpty()
            && hits.size() == rank.search().limit()
        ? ScoreFloor.at(hits.getLast())
        : ScoreFloor.NONE;
  }

  /** Whether all that the floor left out ranks below a full list of hits. */
  public boolean isExact(Task task) {
    return !floor.isAbove(bar(task)) || finding instanceof Finding.Rejected;
  }

  /** Joins two parts of one task. */
  public Part plus(Part other, Task task) {
    // Invariant: a shard counts once. Two answers for one shard may come from different snapshots,
    // so joining them would count documents twice and could list two versions of one id.
    if (shards.intersects(other.shards)) {
      throw new IllegalStateException("shards " + shards + " overlap " + other.shards);
    }
    if (shards.isEmpty()) {
      return other;
    }
    return new Part(
        shards.union(other.shards),
        Finding.merge(task, finding, other.finding),
        floor.max(other.floor));
  }

  /** This part, or a rejection if it carries too much text. */
  public Part withinTextLimit() {
    return finding.textBytes() <= Finding.MAX_TEXT_BYTES
        ? this
        : new Part(shards, Finding.Rejected.TOO_MUCH_TEXT);
  }
}
