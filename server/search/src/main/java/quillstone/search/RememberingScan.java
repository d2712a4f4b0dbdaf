package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Task;
import quillstone.search.match.ListedHits;
import quillstone.search.match.ScoredDoc;
import quillstone.search.match.TopScores;
import quillstone.search.remember.RankingMemory;
import quillstone.search.remember.RankingMemory.Outcome;
import quillstone.search.remember.RankingSlot;
import quillstone.search.remember.RecalledRanking;

/**
 * Ranks a query that may have come before and may come again. It takes what is remembered, searches
 * only the segments and shards that this does not cover, and remembers the result.
 *
 * <p>It finds a few more hits than were asked for. So enough are mostly left after some have been
 * replaced, lie in a shard that is not asked for, or have moved with the statistics. If too few
 * are, it ranks everything.
 */
final class RememberingScan implements HitScan {
  private static final int HITS_PER_SPARE = 8;
  private static final int LEAST_SPARES = 2;

  /** Leaves room for the next floor to be a little lower. */
  private static final float FLOOR_MARGIN = 0.99f;

  private final SearchSetting setting;
  private final Task.Rank task;
  private final ShardSet wanted;
  private final RankingMemory memory;
  private final RankingSlot slot;

  /** The task, with its spare hits. */
  private final Task.Rank widened;

  private Attempt attempt;
  private List<HitCollector.Candidate> hits = List.of();

  /** A ranking of some shards, which finds nothing that its floor does not admit. */
  private final class Attempt {
    final ShardSet shards;
    final ScoreFloor floor;
    final Outcome outcome;
    final MatchScan scan;

    /** What is still to be searched once the scan is done. */
    @Nullable Runnable rest;

    Attempt(List<SegmentView> views, ShardSet shards, ScoreFloor floor, Outcome outcome) {
      this.shards = shards;
      this.floor = floor;
      this.outcome = outcome;
      scan =
          new MatchScan(
              setting, new Task.Rank(widened.search(), task.statistics(), floor), views, shards);
    }
  }

  private RememberingScan(
      SearchSetting setting,
      Task.Rank task,
      ShardSet wanted,
      RankingMemory memory,
      RankingSlot slot) {
    this.setting = setting;
    this.task = task;
    this.wanted = wanted;
    this.memory = memory;
    this.slot = slot;
    widened = widen(task);
    RecalledRanking recalled = slot.recall(setting.snapshot.views());
    attempt = recalled == null ? rankAll(Outcome.ABSENT) : startFrom(recalled);
  }

  /** Null if the search is not one to look for or to remember. */
  static @Nullable RememberingScan of(SearchSetting setting, Task.Rank task, ShardSet shards) {
    RankingMemory memory = setting.context.rankings();
    if (memory == null || TableStage.coversAll(setting)) {
      return null;
    }
    RankingSlot slot =
        memory.slotOf(setting.context.source(), task, shards, setting.snapshot.held());
    return slot == null ? null : new RememberingScan(setting, task, shards, memory, slot);
  }

  @Override
  public boolean scanSome() {
    if (attempt.scan.scanSome()) {
      return true;
    }
    List<ScoredDoc> found = attempt.scan.top().hits();
    Runnable rest = attempt.rest;
    if (rest != null) {
      attempt.rest = null;
      rest.run();
      return true;
    }
    boolean isFull = found.size() == widened.search().limit();
    hits = wantedOf(found);
    if (hits.size() < task.search().limit()
        && (isFull ? placeOf(found.getLast()) : attempt.floor).isAbove(task.floor())) {
      attempt = rankAll(Outcome.INSUFFICIENT);
      return true;
    }
    memory.count(attempt.outcome);

    float bar = isFull ? found.getLast().score() : attempt.floor.score();
    slot.keep(
        setting.snapshot.views(),
        attempt.shards,
        found,
        bar,
        isFull || attempt.floor.lastId() != null);
    return false;
  }

  @Override
  public boolean isWorthSplitting() {
    return attempt.outcome == Outcome.ABSENT && attempt.scan.isWorthSplitting();
  }

  @Override
  public List<HitCollector.Candidate> hits() {
    return hits;
  }

  @Override
  public Counts counts() {
    return Counts.NONE;
  }

  private static Task.Rank widen(Task.Rank task) {
    int limit = task.search().limit();
    return new Task.Rank(
        task.search().trial(limit + limit / HITS_PER_SPARE + LEAST_SPARES),
        task.statistics(),
        Math.min(task.floor().score(), FLOOR_MARGIN * task.floor().score()));
  }

  private Attempt rankAll(Outcome outcome) {
    return new Attempt(setting.snapshot.views(), wanted, widened.floor(), outcome);
  }

  private Attempt startFrom(RecalledRanking recalled) {
    // A higher floor of this search's own would cost the next one, which may have none, its hits.
    ScoreFloor floor = recalled.completeTo(() -> setting.plan().ceiling());
    if (floor.isAbove(task.floor()) && recalled.countFrom(floor.score()) < task.search().limit()) {
      return rankAll(Outcome.INSUFFICIENT);
    }
    // Shards that are not wanted now stay covered, since the next search will lack others.
    ShardSet shards = wanted.union(recalled.shards().intersect(setting.snapshot.held()));
    boolean rescores = !recalled.hasPresentScores();
    var started =
        new Attempt(
            recalled.uncovered(), shards, floor, rescores ? Outcome.RESCORED : Outcome.REUSED);
    List<ScoredDoc> known = recalled.liveHits();
    if (!shards.containsAll(recalled.shards())) {
      known.removeIf(hit -> !isIn(hit, shards));
    }
    TopScores top = started.scan.top();
    if (rescores) {
      recalled.covered().forEach(view -> ListedHits.offer(setting.plan(), view, known, top));
    } else {
      known.removeIf(hit -> !admits(floor, hit));
      top.settle(known);
    }
    ShardSet lacking = shards.minus(recalled.shards());
    if (!lacking.isEmpty()) {
      started.rest = () -> started.scan.goOnWith(recalled.covered(), lacking);
    }
    return started;
  }

  private List<HitCollector.Candidate> wantedOf(List<ScoredDoc> found) {
    boolean allWanted = wanted.equals(attempt.shards);
    var kept = new ArrayList<HitCollector.Candidate>(found.size());
    for (ScoredDoc hit : found) {
      if (kept.size() < task.search().limit()
          && admits(task.floor(), hit)
          && (allWanted || isIn(hit, wanted))) {
        kept.add(new HitCollector.Candidate(hit.segment(), hit.doc(), hit.score(), List.of()));
      }
    }
    return kept;
  }

  private static boolean isIn(ScoredDoc hit, ShardSet shards) {
    return shards.contains(hit.segment().shard(hit.doc()));
  }

  /** It reads the id only for a tie. */
  private static boolean admits(ScoreFloor floor, ScoredDoc hit) {
    return hit.score() == floor.score()
        ? !floor.isAbove(placeOf(hit))
        : hit.score() > floor.score();
  }

  private static ScoreFloor placeOf(ScoredDoc hit) {
    return new ScoreFloor(hit.score(), new String(hit.id(), UTF_8));
  }
}
