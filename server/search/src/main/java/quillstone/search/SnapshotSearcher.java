package quillstone.search;

import java.util.ArrayList;
import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.ShardSearcher;
import quillstone.search.account.SearchHeap;
import quillstone.store.Snapshot;
import quillstone.store.SnapshotSource;

/** Searches the latest snapshot of a store. */
public final class SnapshotSearcher implements ShardSearcher {
  private final SearchScheduler scheduler;
  private volatile SearchContext context;

  public SnapshotSearcher(CollectionSpec collection, SnapshotSource source, SearchThreads threads) {
    context =
        new SearchContext(
            collection,
            source,
            SearchHeap.ofProcess(),
            threads.bucketTables.forAnotherCollection(),
            threads.tableRankings,
            threads.rankings);
    scheduler = threads.scheduler;
  }

  /**
   * Later searches go by this mapping, which must continue the last. One thread calls at a time.
   */
  public void extend(Mapping later) {
    SearchContext last = context;
    context = last.with(later);
  }

  @Override
  public void search(List<? extends Job> jobs) {
    var batch = new ArrayList<JobExecution>(jobs.size());
    context.source().countSearches(0, jobs.size());
    ShardSet unsearchable = context.source().unsearchable();
    // Pinned here, not when a job's turn comes: by then a shard that the caller proved fresh may
    // have been dropped and created again, empty.
    try (Snapshot snapshot = context.source().pin()) {
      unsearchable = unsearchable.union(context.source().unsearchable());
      ShardSet held = snapshot.held().minus(unsearchable);
      for (Job job : jobs) {
        ShardSet shards = job.shards();
        if (!held.containsAll(shards)) {
          job.decline(shards.minus(held));
          shards = shards.intersect(held);
        }
        if (!shards.isEmpty()) {
          batch.add(new JobExecution(context, job, shards, snapshot.pinAgain()));
        }
      }
    }
    scheduler.submit(inSequences(batch));
  }

  @Override
  public int parallelism() {
    return scheduler.parallelism();
  }

  /** Joins the neighbours that are pieces of one search. */
  private static List<ScheduledWork> inSequences(List<JobExecution> batch) {
    var joined = new ArrayList<ScheduledWork>(batch.size());
    for (int from = 0, to = 1; from < batch.size(); from = to++) {
      while (to < batch.size() && batch.get(to).ranksTheSameAs(batch.get(from))) {
        to++;
      }
      joined.add(to - from == 1 ? batch.get(from) : new JobSequence(batch.subList(from, to)));
    }
    return joined;
  }
}
