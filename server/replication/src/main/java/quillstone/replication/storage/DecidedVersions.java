package quillstone.replication.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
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
 *
 * <p>The log keeps this too. What a start <em>recalls</em> from there counts only if a second
 * replica recalls the same, since one disk may have an index that is newer than its log, unnoticed.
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
  private ShardSet recalled = ShardSet.EMPTY;
  private LogPosition lastRebuild = LogPosition.START;

  /** No epoch up to this revision of the groups has begun since any of it was shown. */
  private long revision;

  private boolean grown;

  DecidedVersions(long boot) {
    this.boot = boot;
  }

  /** One that only follows a log as it is replayed. */
  public static DecidedVersions forReplay() {
    return new DecidedVersions(LogPosition.START.boot());
  }

  public void replay(Frame frame) {
    if (frame.decided() != null) {
      recall(frame.decided());
    }
    add(frame);
  }

  /** Begins anew from what an earlier process knew. Call it before any later frame is added. */
  public void recall(Frame.Decided earlier) {
    revision = earlier.revision();
    recalled = earlier.shards();
    loggedSince.clear();
    earlier.bounds().forEach(bound -> add(bound.shard(), bound.least(), /* offset= */ 0));
  }

  /** What a later process may recall, as of the last frame that was added. */
  public Frame.Decided summarize() {
    grown = false;
    ShardSet shards = known.union(recalled);
    var bounds = new ArrayList<Frame.Bound>();
    for (int shard : shards) {
      Stamp least = leastOf(shard);
      if (least != null) {
        bounds.add(new Frame.Bound(shard, least));
      }
    }
    return new Frame.Decided(revision, shards, bounds);
  }

  /** Whether it covers more than when it was last summarized. */
  boolean hasGrown() {
    return grown;
  }

  /** Call it before the index can show any of the frame. */
  void add(Frame frame) {
    for (Frame.Batch batch : frame.batches()) {
      for (Change change : batch.changes()) {
        add(change.key().shard(), change.version().stamp(), frame.position().offset());
      }
    }
    if (!frame.rebuilt().isEmpty()) {
      lastRebuild = frame.position();
      known = known.minus(frame.rebuilt());
      recalled = recalled.minus(frame.rebuilt());
      frame.rebuilt().forEach(loggedSince::remove);
    }
  }

  private void add(int shard, Stamp stamp, long offset) {
    ArrayDeque<Step> steps =
        loggedSince.computeIfAbsent(shard, _ -> new ArrayDeque<>(STEPS_PER_SHARD));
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
      grown |= !known.containsAll(shards);
      known = known.union(shards);
      recalled = recalled.minus(shards);
      for (int shard : shards) {
        ArrayDeque<Step> steps = loggedSince.get(shard);
        while (steps != null && !steps.isEmpty() && steps.getFirst().offset <= position.offset()) {
          steps.removeFirst();
          grown = true;
        }
      }
    }
  }

  /** An override may give up anything, and has every seat recover. */
  public void keepOnly(ShardSet serving) {
    known = known.intersect(serving);
  }

  /**
   * Forgets what it recalled from before an override or an accepted loss, as each begins an epoch.
   */
  public void noteEpochs(long latestRevision, List<Group> ownGroups) {
    if (!recalled.isEmpty()) {
      List<Group> unbroken = ownGroups.stream().filter(g -> g.epoch() <= revision).toList();
      recalled = recalled.intersect(ShardSet.unionOf(unbroken, Group::shards));
    }
    revision = latestRevision;
  }

  /** Takes a head that the index has just given. */
  public boolean covers(Head head) {
    return known.contains(head.key().shard()) && isBelowBound(head);
  }

  /** The same, by the word of an earlier process. */
  public boolean recalls(Head head) {
    return recalled.contains(head.key().shard()) && isBelowBound(head);
  }

  private boolean isBelowBound(Head head) {
    Stamp least = leastOf(head.key().shard());
    return least == null || head.version().stamp().compareRounds(least) < 0;
  }

  private @Nullable Stamp leastOf(int shard) {
    ArrayDeque<Step> steps = loggedSince.get(shard);
    return steps == null || steps.isEmpty() ? null : steps.getFirst().least;
  }
}
