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
 * @param floor hits that score below this may be left out, because another part had enough above
 *     it. That part may never be counted, so the coordinator checks.
 */
public record Part(ShardSet shards, Finding finding, boolean cut, float floor) {
  /** A part that leaves out nothing that its task asked for. */
  public Part(ShardSet shards, Finding finding) {
    this(shards, finding, false, 0);
  }

  /** The part that covers no shard. */
  public static Part none(Task task) {
    return new Part(ShardSet.EMPTY, Finding.empty(task));
  }

  public List<Hit> hits() {
    return finding instanceof Finding.Ranked ranked ? ranked.hits() : List.of();
  }

  /** The score that a further hit must reach to get into this part's list, or 0. */
  public float bar(Task task) {
    List<Hit> hits = hits();
    return task instanceof Task.Rank rank
            && rank.search().sort().isEmpty()
            && !hits.isEmpty()
            && hits.size() == rank.search().limit()
        ? hits.getLast().score()
        : 0;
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
        new Part(
            shards.union(other.shards),
            Finding.merge(task, finding, other.finding),
            false,
            Math.max(floor, other.floor));
    return task instanceof Task.Rank rank
        ? joined.knownAfter(this, rank).knownAfter(other, rank)
        : joined;
  }

  /** Keeps at most this many hits. A length of 0 keeps all. */
  public Part shortenedTo(int length) {
    return length > 0 && finding instanceof Finding.Ranked ranked && hits().size() >= length
        ? new Part(shards, ranked.withHits(hits().subList(0, length)), true, floor)
        : this;
  }

  /** This part, or a rejection if it carries too much text. */
  public Part withinTextLimit() {
    return finding.textBytes() <= Finding.MAX_TEXT_BYTES
        ? this
        : new Part(shards, Finding.Rejected.TOO_MUCH_TEXT);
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
