package quillstone.microbench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import quillstone.bench.workload.TextQuery;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Task;
import quillstone.search.match.ScoredDoc;

/**
 * The jobs that one of 27 nodes with three copysets gets under slow shards. For each query the
 * cluster has 14 jobs of whole copysets, of which the first two find a floor for the others, and 9
 * hedges of one shard with a higher floor.
 */
record ClusterJobs(EngineIndex index, int copysets) {
  /** The node has one in so many of the collection's documents. */
  static final int LEAVES = 9;

  // The collection's 20th hit is about the node's second, and the floor of a first wave its sixth.
  private static final int HEDGE_RANK = 2;
  private static final int WAVE_RANK = 6;

  private static final int FIRST_WAVE_ONE_IN = 7;
  private static final int FIRST_WAVE_HITS = 11;
  private static final int HEDGES = 9;

  /** How many copysets each of a query's first jobs has. */
  private static final int[] WIDTHS = {1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 3, 3, 3, 3};

  Comparison.Job draw(TextQuery query, Task.Rank task, Random random) {
    ShardSet all = index.archive().shards();
    int job = random.nextInt(WIDTHS.length + HEDGES);
    if (job >= WIDTHS.length) {
      ShardSet one = ShardSet.of(random.nextInt(all.size()));
      return new Comparison.Job(query, withFloor(task, HEDGE_RANK), one);
    }
    var groups = new ArrayList<>(all.cut(copysets));
    Collections.shuffle(groups, random);
    List<ShardSet> asked = groups.subList(0, Math.min(groups.size(), WIDTHS[job]));
    Task.Rank sent =
        random.nextInt(FIRST_WAVE_ONE_IN) == 0
            ? new Task.Rank(
                task.search().trial(FIRST_WAVE_HITS), task.statistics(), ScoreFloor.NONE)
            : withFloor(task, WAVE_RANK);
    return new Comparison.Job(query, sent, ShardSet.unionOf(asked, shards -> shards));
  }

  /** As from a coordinator, the floor has an id only where it ties. */
  private Task.Rank withFloor(Task.Rank task, int rank) {
    List<ScoredDoc> hits = index.hits(task, index.archive().shards());
    if (hits.size() <= rank) {
      return task;
    }
    ScoredDoc last = hits.get(rank - 1);
    String id = last.score() == hits.get(rank).score() ? new String(last.id(), UTF_8) : null;
    return new Task.Rank(task.search(), task.statistics(), new ScoreFloor(last.score(), id));
  }
}
