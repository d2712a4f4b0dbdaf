package quillstone.scatter.message;

import java.util.Collections;
import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.HitOrder;
import quillstone.model.search.Task;

/**
 * What one task found in exactly these shards.
 *
 * @param cut whether the hits stop at a short list's end. They are then the very best of these
 *     shards, but nothing is known of what follows the last.
 */
public record Part(ShardSet shards, Finding finding, boolean cut) {
  /** The part that covers no shard. */
  public static Part none(Task task) {
    return new Part(ShardSet.EMPTY, Finding.empty(task), false);
  }

  public List<Hit> hits() {
    return finding instanceof Finding.Ranked ranked ? ranked.hits() : List.of();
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
    var joined =
        new Part(shards.union(other.shards), Finding.merge(task, finding, other.finding), false);
    return task instanceof Task.Rank rank
        ? joined.knownAfter(this, rank).knownAfter(other, rank)
        : joined;
  }

  /** Keeps at most this many hits. A length of 0 keeps all. */
  public Part shortenedTo(int length) {
    return length > 0 && finding instanceof Finding.Ranked ranked && hits().size() >= length
        ? new Part(shards, ranked.withHits(hits().subList(0, length)), true)
        : this;
  }

  /** This part, or a rejection if it carries too much text. */
  public Part withinTextLimit() {
    return finding.textBytes() <= Finding.MAX_TEXT_BYTES
        ? this
        : new Part(shards, Finding.Rejected.TOO_MUCH_TEXT, false);
  }

  /** Drops the hits that an unseen hit of a cut list could beat. */
  private Part knownAfter(Part source, Task.Rank rank) {
    if (!source.cut) {
      return this;
    }
    var order = new HitOrder(rank.search().sort());
    int last = Collections.binarySearch(hits(), source.hits().getLast(), order);
    return shortenedTo(last >= 0 ? last + 1 : hits().size());
  }
}
