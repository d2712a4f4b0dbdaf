package quillstone.index.search;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.Consumer;
import quillstone.index.state.Ledger;
import quillstone.index.state.Snapshot;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Archive;
import quillstone.model.store.ShardSearcher;

/** Searches the shards of a ledger. */
public final class Searcher implements ShardSearcher, AutoCloseable {
  private final Ledger ledger;
  private final Scheduler scheduler;
  private final Execution.Context context;

  /**
   * @param onFailure hears of shards whose search failed for no plain reason
   */
  public Searcher(
      Archive archive,
      Ledger ledger,
      Consumer<ShardSet> onFailure,
      int threads,
      MeterRegistry meters) {
    this.ledger = ledger;
    scheduler = new Scheduler(threads, meters);
    context = new Execution.Context(archive, onFailure);
  }

  @Override
  public void search(List<? extends Job> jobs) {
    for (Job job : jobs) {
      // Pinned here, not when the job's turn comes: by then a shard that the caller proved fresh
      // may have been dropped and created again, empty.
      Snapshot snapshot = ledger.pin();
      ShardSet notHeld = job.shards().minus(snapshot.held());
      if (!notHeld.isEmpty()) {
        job.decline(notHeld);
      }
      ShardSet shards = job.shards().minus(notHeld);
      if (shards.isEmpty()) {
        snapshot.close();
      } else {
        scheduler.submit(new Execution(context, job, shards, snapshot));
      }
    }
  }

  @Override
  public void close() {
    scheduler.close();
  }
}
