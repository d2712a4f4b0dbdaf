package quillstone.store;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import quillstone.index.io.BlockPool;
import quillstone.model.cluster.HealthProblem;

/** What an operator sees of the memory for segments. */
public final class PoolStatus {
  private static final String BUDGET = "quillstone.index.memory.budget.bytes";

  private PoolStatus() {}

  /** Each of the stores that share a pool may call it. */
  public static void register(BlockPool pool, MeterRegistry meters) {
    if (meters.find(BUDGET).gauge() == null) {
      Gauge.builder(BUDGET, pool::budgetBytes).register(meters);
      Gauge.builder("quillstone.index.memory.used.bytes", pool::usedBytes).register(meters);
      Gauge.builder("quillstone.index.memory.pinned.bytes", pool::pinnedBytes).register(meters);
      FunctionCounter.builder("quillstone.index.memory.misses", pool, BlockPool::misses)
          .register(meters);
    }
  }

  public static List<HealthProblem> problems(BlockPool pool) {
    return pool.isOverfull()
        ? List.of(
            HealthProblem.yellow(
                "the index's dictionaries, columns and ids have outgrown the node's memory. Give it more memory or a smaller heap, or add nodes"))
        : List.of();
  }
}
