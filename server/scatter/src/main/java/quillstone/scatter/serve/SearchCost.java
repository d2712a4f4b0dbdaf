package quillstone.scatter.serve;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The time that a leaf has needed for each shard, over its last few hundred jobs. Thread-safe. */
public final class SearchCost {
  private static final double KEPT = 1 - 1.0 / 256;

  /** A huge query or a stall counts for no more than this. */
  private static final long MAX_JOB_NANOS = MILLISECONDS.toNanos(30);

  private double nanos;
  private double shards;

  public synchronized void add(int jobShards, long jobNanos) {
    nanos = KEPT * nanos + Math.min(jobNanos, MAX_JOB_NANOS);
    shards = KEPT * shards + jobShards;
  }

  public synchronized long shardNanos() {
    return (long) (nanos / Math.max(1, shards));
  }
}
