package quillstone.store;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import quillstone.index.format.WrittenSegment;
import quillstone.index.io.BlockPool;
import quillstone.store.disk.SegmentFile;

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
      Gauge.builder("quillstone.index.table.bytes", pool.spare()::lentBytes).register(meters);
      FunctionCounter.builder("quillstone.index.memory.misses", pool, BlockPool::misses)
          .register(meters);
    }
  }

  /**
   * See {@link quillstone.model.store.ShardStore#memoryFill}. A quarter of the budget is left for
   * the result of a merge or an erasure, and a twelfth for puts that are under way.
   */
  static double fillOf(BlockPool pool, List<SegmentFile> files) {
    long pinned = 0;
    for (SegmentFile file : files) {
      WrittenSegment index = file.index();
      pinned += index == null ? 0 : index.pinnedBytes();
    }
    return pinned / allowedBytes(pool.budgetBytes());
  }

  static double allowedBytes(long budgetBytes) {
    return Math.max(1, budgetBytes * (2.0 / 3));
  }
}
