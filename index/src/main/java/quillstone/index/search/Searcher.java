package quillstone.index.search;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import quillstone.index.state.Ledger;
import quillstone.index.state.Snapshot;
import quillstone.index.upkeep.Pace;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Allowance;
import quillstone.model.schema.Archive;
import quillstone.model.store.ShardSearcher;

/** Searches the shards of a ledger. */
public final class Searcher implements ShardSearcher, AutoCloseable {
  private final Ledger ledger;
  private final Pace pace;
  private final Scheduler scheduler;
  private final Execution.Context context;

  /**
   * @param onFailure hears of shards whose search failed for no plain reason
   */
  public Searcher(
      Archive archive,
      Ledger ledger,
      Pace pace,
      Consumer<ShardSet> onFailure,
      int threads,
      double costlyCores,
      MeterRegistry meters) {
    this.ledger = ledger;
    this.pace = pace;
    scheduler = new Scheduler(threads, costlyCores, meters);
    context =
        new Execution.Context(
            archive,
            Allowance.shareOfHeap(),
            onFailure,
            meters.counter("quillstone.index.searches.lucene"));
  }

  @Override
  public void search(List<? extends Job> jobs) {
    pace.noteSearch();
    var batch = new ArrayList<Execution>(jobs.size());
    // Pinned here, not when a job's turn comes: by then a shard that the caller proved fresh may
    // have been dropped and created again, empty.
    try (Snapshot snapshot = ledger.pin()) {
      ShardSet derived = snapshot.derived().shards();
      for (Job job : jobs) {
        if (derived.containsAll(job.shards())) {
          add(batch, job, job.shards(), snapshot);
          continue;
        }
        ShardSet slow = job.shards().minus(derived);
        add(batch, job, job.shards().minus(slow), snapshot);
        add(batch, job, slow.intersect(snapshot.held()), snapshot);
        ShardSet notHeld = slow.minus(snapshot.held());
        if (!notHeld.isEmpty()) {
          job.decline(notHeld);
        }
      }
    }
    scheduler.submit(batch);
  }

  @Override
  public void close() {
    scheduler.close();
  }

  private void add(List<Execution> batch, Job job, ShardSet shards, Snapshot snapshot) {
    if (!shards.isEmpty()) {
      batch.add(new Execution(context, job, shards, snapshot.pinAgain()));
    }
  }
}
