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
  private final Controllers controllers;
  private final long patienceNanos;
  private final Counter byMarks;
  private final Counter byPeer;

  public MarkReader(Controllers controllers, ReplicationSettings settings, MeterRegistry meters) {
    this.controllers = controllers;
    this.patienceNanos = settings.evidenceNanos();
    this.byMarks = meters.counter("quillstone.evidence", "by", "marks");
    this.byPeer = meters.counter("quillstone.evidence", "by", "peer");
  }

  @Override
  public CompletableFuture<Evidence> gather() {
    // Only a linearizable read will do. A write is acknowledged after its mark is committed, and
    // the state that this node last heard of may be from before that.
    return controllers
        .read(patienceNanos)
        .handle(
            (state, failure) -> {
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
