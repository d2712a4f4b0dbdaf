package quillstone.scatter.message;

import quillstone.model.cluster.ShardSet;
import quillstone.model.cluster.ShardTally;
import quillstone.model.search.Finding;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Task;

/**
 * Joins the parts of one task as they come, and keeps the result within the limit on text. In a
 * wide cluster most parts have found nothing, and such a part makes no garbage here.
 */
public final class PartMerger {
  private final Task task;
  private final ShardTally shards;
  private Finding finding;
  private ScoreFloor floor = ScoreFloor.NONE;
  private long addedTextBytes;

  /** Every part must be of these shards. */
  public PartMerger(Task task, ShardSet all) {
    this.task = task;
    shards = new ShardTally(all);
    finding = Finding.empty(task);
  }

  public Part merged() {
    return new Part(shards.done(), finding, floor);
  }

  public int shardCount() {
    return shards.doneCount();
  }

  /** The highest of any part. */
  public ScoreFloor floor() {
    return floor;
  }

  /** As {@link Part#bar}. */
  public ScoreFloor bar() {
    return new Part(ShardSet.EMPTY, finding).bar(task);
  }

  public void add(Part part) {
    boolean first = shards.doneCount() == 0;
    // The invariant is that of Part.plus.
    if (!shards.tryTickOff(part.shards())) {
      throw new IllegalStateException("shards " + shards.done() + " overlap " + part.shards());
    }
    if (first) {
      finding = part.finding();
    } else if (!addsNothing(part.finding())) {
      finding = Finding.merge(task, finding, part.finding());
    }
    floor = floor.max(part.floor());
    addedTextBytes += part.finding().textBytes();
    // Measuring what is left of it reads every hit, and a wide cluster sends a hundred parts.
    if (addedTextBytes > Finding.MAX_TEXT_BYTES) {
      finding = merged().withinTextLimit().finding();
    }
  }

  private boolean addsNothing(Finding other) {
    return other instanceof Finding.Ranked theirs
        && theirs.total() == 0
        && theirs.hits().isEmpty()
        && theirs.facets().isEmpty()
        && (theirs.totalExact() || (finding instanceof Finding.Ranked ours && !ours.totalExact()));
  }
}
