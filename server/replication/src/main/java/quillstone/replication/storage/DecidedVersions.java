package quillstone.replication.storage;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Stamp;
import quillstone.model.freshness.LogPosition;
import quillstone.replication.log.Frame;

/**
 * Tells which of this replica's versions were once on all three replicas, with no rival at either
 * peer. That stays true in every later view, whoever restarts or is away.
 *
 * <p>For each shard it keeps the least stamp that has been logged since the last position of which
 * this was shown. A version below that was logged earlier.
 */
public final class DecidedVersions {
  /** More would only let a busy shard's versions count a few seconds sooner. */
  private static final int STEPS_PER_SHARD = 8;

  /**
   * No change after the step before has a lower stamp, and the last that counts is at the offset.
   */
  private static final class Step {
    final Stamp least;
    long offset;

    Step(Stamp least) {
      this.least = least;
    }
  }

  private final long boot;
  private final Map<Integer, ArrayDeque<Step>> loggedSince = new HashMap<>();
  private ShardSet known = ShardSet.EMPTY;
  private LogPosition lastRebuild = LogPosition.START;

  DecidedVersions(long boot) {
    this.boot = boot;
  }

  /** Call it before the index can show any of the frame. */
  void add(Frame frame) {
    for (Frame.Batch batch : frame.batches()) {
      batch.changes().forEach(change -> add(change, frame.position().offset()));
    }
    if (!frame.rebuilt().isEmpty()) {
      lastRebuild = frame.position();
      known = known.minus(frame.rebuilt());
      frame.rebuilt().forEach(loggedSince::remove);
    }
  }

  private void add(Change change, long offset) {
    Stamp stamp = change.version().stamp();
    ArrayDeque<Step> steps =
        loggedSince.computeIfAbsent(change.key().shard(), _ -> new ArrayDeque<>(STEPS_PER_SHARD));
    while (!steps.isEmpty() && steps.getLast().least.compareRounds(stamp) > 0) {
      steps.removeLast();
    }
    if (steps.isEmpty()
        || (steps.size() < STEPS_PER_SHARD && steps.getLast().least.compareRounds(stamp) < 0)) {
      steps.add(new Step(stamp));
    }
    steps.getLast().offset = offset;
  }

  /** Notes that it holds for all that these shards had at the position. */
  public void advance(ShardSet shards, LogPosition position) {
    if (position.boot() == boot && !position.isBefore(lastRebuild)) {
      known = known.union(shards);
      for (int shard : shards) {
        ArrayDeque<Step> steps = loggedSince.get(shard);
        while (steps != null && !steps.isEmpty() && steps.getFirst().offset <= position.offset()) {
          steps.removeFirst();
        }
      }
    }
  }

  /** An override may give up anything, and has every seat recover. */
  public void keepOnly(ShardSet serving) {
    known = known.intersect(serving);
  }

  /** Takes a head that the index has just given. */
  public boolean covers(Head head) {
    ArrayDeque<Step> steps = loggedSince.get(head.key().shard());
    return known.contains(head.key().shard())
        && (steps == null
            || steps.isEmpty()
            || head.version().stamp().compareRounds(steps.getFirst().least) < 0);
  }
}
