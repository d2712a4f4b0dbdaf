package quillstone.replication.coordinator;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import quillstone.control.Controllers;
import quillstone.control.shards.Groups;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.EvidenceSource;
import quillstone.replication.ReplicationSettings;

/** Reads the marks for a batch of queries, or leaves the proof to the replicas' peers. */
public final class MarkReader implements EvidenceSource {
  /**
   * On a busy machine the controllers are often a little late, and just then a proof by a peer is
   * slowest, since it waits for all that the peer has yet to index. So controllers that answered
   * last time get this many times as long.
   */
  private static final int PATIENCE_WITH_THE_LIVE = 3;

  private final Controllers controllers;
  private final long patienceNanos;
  private final Counter byMarks;
  private final Counter byPeer;
  private volatile boolean answeredLastTime = true;

  public MarkReader(Controllers controllers, ReplicationSettings settings, MeterRegistry meters) {
    this.controllers = controllers;
    this.patienceNanos = settings.evidenceNanos();
    this.byMarks = meters.counter("quillstone.evidence", "by", "marks");
    this.byPeer = meters.counter("quillstone.evidence", "by", "peer");
  }

  @Override
  public CompletableFuture<Evidence> gather() {
    long waitNanos = answeredLastTime ? PATIENCE_WITH_THE_LIVE * patienceNanos : patienceNanos;
    // Only a linearizable read will do. A write is acknowledged after its mark is committed, and
    // the state that this node last heard of may be from before that.
    return controllers
        .read(waitNanos)
        .handle(
            (state, failure) -> {
              answeredLastTime = failure == null;
              if (failure != null) {
                byPeer.increment();
                return new Evidence.ByPeer();
              }
              byMarks.increment();
              Groups groups = state.groups();
              return new Evidence.ByMarks(groups.revision(), groups.marks());
            });
  }
}
