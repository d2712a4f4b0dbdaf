package quillstone.microbench;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Task;

/** An index of the workload's documents. Thread-safe. */
interface Contender {
  /** The best scores, and the number of matches if it was asked for. */
  record Answer(List<Float> scores, long total) {}

  String name();

  /** Null if it cannot run such a task. */
  @Nullable Answer search(Task.Rank task, ShardSet shards);
}
