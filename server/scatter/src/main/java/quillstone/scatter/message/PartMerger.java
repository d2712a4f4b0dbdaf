package quillstone.scatter.message;

import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.cluster.ShardTally;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.model.wire.MalformedException;

/**
 * Joins the parts of one task, and keeps the result within the limit on text. In a wide cluster
 * most parts have found little or nothing. Those are only counted as they come, and their hits wait
 * in {@link PendingHits} until the result is looked at.
 */
public final class PartMerger {
  private static final Finding MALFORMED = new Finding.Rejected("a node sent malformed hits");

  private final Task task;
  private final ShardTally shards;

  /** How many hits are wanted if scores alone choose them, and otherwise 0. */
  private final int limitByScore;

  private final PendingHits pendingHits = new PendingHits();
  private boolean hasPending;
  private long pendingTotal;
  private boolean pendingExact = true;
  private Finding finding;
  private ScoreFloor floor = ScoreFloor.NONE;
  private ScoreFloor bar = ScoreFloor.NONE;
  private long addedTextBytes;

  /** Every part must be of these shards. */
  public PartMerger(Task task, ShardSet all) {
    this.task = task;
    shards = new ShardTally(all);
    finding = Finding.empty(task);
    limitByScore =
        task instanceof Task.Rank(Search search, _, _)
                && search.sort().isEmpty()
                && search.collapse() == null
                && search.facets().isEmpty()
            ? search.limit()
            : 0;
  }

  public Part merged() {
    settle();
    return new Part(shards(), finding, floor);
  }

  /** Those of all parts. */
  public ShardSet shards() {
    return shards.done();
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
    settle();
    return bar;
  }

  /** A bar that {@link #bar} has given, or would have. It merges nothing. */
  public ScoreFloor knownBar() {
    return bar;
  }

  public void add(Part part) {
    boolean first = shards.doneCount() == 0;
    // The invariant is that of Part.plus.
    if (!shards.tryTickOff(part.shards())) {
      throw new IllegalStateException("shards " + shards.done() + " overlap " + part.shards());
    }
    floor = floor.max(part.floor());
    if (limitByScore > 0
        && part.finding() instanceof Finding.Ranked ranked
        && pendingHits.tryAdd(ranked.hits(), bar.score())) {
      hasPending = true;
      pendingTotal += ranked.total();
      pendingExact &= ranked.totalExact();
      return;
    }
    Finding found = decoded(part.finding());
    addedTextBytes += found.textBytes();
    adopt(first ? found : Finding.merge(task, finding, found));
  }

  private static Finding decoded(Finding found) {
    try {
      return found instanceof Finding.Ranked ranked && ranked.hits() instanceof EncodedHits hits
          ? ranked.withHits(hits.decoded())
          : found;
    } catch (MalformedException _) {
      return MALFORMED;
    }
  }

  private void settle() {
    if (!hasPending) {
      return;
    }
    try {
      List<Hit> held = finding instanceof Finding.Ranked ranked ? ranked.hits() : List.of();
      List<Hit> hits = pendingHits.takeBest(limitByScore, held);
      adopt(
          Finding.merge(
              task, finding, new Finding.Ranked(hits, pendingTotal, pendingExact, List.of())));
    } catch (MalformedException _) {
      adopt(MALFORMED);
    }
    hasPending = false;
    pendingTotal = 0;
  }

  private void adopt(Finding merged) {
    var part = new Part(ShardSet.EMPTY, merged);
    // Measuring what is left of the text reads every hit.
    part = addedTextBytes > Finding.MAX_TEXT_BYTES ? part.withinTextLimit() : part;
    finding = part.finding();
    bar = part.bar(task);
  }
}
