package quillstone.replication.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.model.runtime.Loop;
import quillstone.model.store.ShardStore;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.Retry;
import quillstone.replication.log.LogWriter;

/**
 * Checkpoints the index and deletes the log before it. Size bounds the disk used and the time to
 * restart. Age bounds how long the text of a deleted document stays in the log.
 */
public final class Trimmer {
  /** A log this many segments long means that checkpoints are not keeping up. */
  private static final int MAX_SEGMENTS = 8;

  private final Loop loop;
  private final Intake intake;
  private final LogWriter log;
  private final CompletableFuture<Void> keptFilesGone;
  private final History history;
  private final ShardStore store;
  private final ReplicationSettings settings;
  private List<Runnable> waiting = new ArrayList<>();
  private boolean trimming;
  private boolean holdsChanges;
  private long dueNanos;

  public Trimmer(
      Loop loop,
      Intake intake,
      LogWriter log,
      CompletableFuture<Void> keptFilesGone,
      History history,
      ShardStore store,
      ReplicationSettings settings) {
    this.loop = loop;
    this.intake = intake;
    this.log = log;
    this.keptFilesGone = keptFilesGone;
    this.history = history;
    this.store = store;
    this.settings = settings;
  }

  public boolean isFarBehind() {
    return log.bytes() / MAX_SEGMENTS > settings.checkpointBytes();
  }

  /** Notes that the log holds changes that no checkpoint has begun to cover. */
  public void changed() {
    if (!holdsChanges) {
      holdsChanges = true;
      // At random, so that a shard's three replicas do not all slow down at the same moment.
      long ageNanos = settings.checkpointNanos();
      dueNanos = loop.nanos() + ageNanos - loop.random().nextLong(ageNanos / 3 + 1);
    }
    trimIfDue();
  }

  /** Runs the task once no file, in the log or kept beside it, has anything taken before now. */
  public void trim(Runnable then) {
    var _ = keptFilesGone.thenRun(() -> trimNow(then));
  }

  /** The same for the log alone, which need not wait for any shard to recover. */
  public void trimNow(Runnable then) {
    intake.after(
        intake.ticketOfAllTaken(),
        () -> {
          waiting.add(then);
          trimIfDue();
        });
  }

  public void trimIfDue() {
    boolean old = holdsChanges && loop.nanos() - dueNanos >= 0;
    if (trimming || !(old || !waiting.isEmpty() || log.bytes() >= settings.checkpointBytes())) {
      return;
    }
    trimming = true;
    List<Runnable> covered = waiting;
    waiting = new ArrayList<>();
    holdsChanges = false;
    intake.startSegment(
        () ->
            Retry.untilDone(
                loop,
                "the index's checkpoint",
                store::checkpoint,
                () ->
                    history.settle(
                        store.shards().union(store.incomplete()),
                        () -> log.deleteSealed(() -> trimmed(covered)))));
  }

  private void trimmed(List<Runnable> covered) {
    trimming = false;
    covered.forEach(Runnable::run);
    if (!waiting.isEmpty()) {
      trimIfDue();
    }
  }
}
