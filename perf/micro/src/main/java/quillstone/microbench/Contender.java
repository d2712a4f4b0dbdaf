package quillstone.microbench;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Task;

/** An index of the workload's documents. Thread-safe. */
interface Contender {
  /** The best scores, and the number of matches if it was asked for. */
  record Answer(List<Float> scores, long total) {}

  /** Another index, as a pilot searches it. */
  record WithoutFloor(Contender index) implements Contender {
    @Override
    public String name() {
      return "no floor";
    }

    @Override
    public Supplier<@Nullable Answer> prepare(Task.Rank task, ShardSet shards) {
      var unbounded = new Task.Rank(task.search(), task.statistics(), ScoreFloor.NONE);
      return index.prepare(unbounded, shards);
    }
  }

  String name();

  /** Returns the search that is timed, which gives null if it cannot run such a task. */
  Supplier<@Nullable Answer> prepare(Task.Rank task, ShardSet shards);
}
