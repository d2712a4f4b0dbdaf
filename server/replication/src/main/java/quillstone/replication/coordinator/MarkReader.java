package quillstone.replication.coordinator;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

  private static final long LONG_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Controllers that have failed get that time again so often, in a read that nobody waits for. */
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** By this time after a coordinator, every live node has heard of a revision by heartbeat. */
  private static final long SPREAD_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Controllers controllers;
  private final LongSupplier nanos;
  private final long patienceNanos;
  private final Counter byMarks;
  private final Counter byPeer;
  private volatile boolean answeredLastTime = true;
  private long retriedNanos;

  /** The revision that nodes should know, and the next, which was first seen at that time. */
  private long commonRevision;

  private long spreadingRevision;
  private long spreadingSinceNanos;

  /** Most reads find the groups unchanged. */
  private @Nullable Groups lastGroups;

  private Evidence.ByMarks lastEvidence = new Evidence.ByMarks(0, List.of(), List.of());

  /** The clock bears only on the size of the evidence, and on how soon a replica can use it. */
  public MarkReader(
      Controllers controllers,
      LongSupplier nanos,
      ReplicationSettings settings,
      MeterRegistry meters) {
    this.controllers = controllers;
    this.nanos = nanos;
    this.patienceNanos = settings.evidenceNanos();
    this.retriedNanos = nanos.getAsLong() - RETRY_NANOS;
    this.byMarks = meters.counter("quillstone.evidence", "by", "marks");
    this.byPeer = meters.counter("quillstone.evidence", "by", "peer");
  }

  @Override
  public CompletableFuture<Evidence> gather() {
    boolean patient = answeredLastTime;
    if (!patient && takeRetry()) {
      // Otherwise controllers that are always a little late would never be heard again.
      var _ =
          controllers
              .readMarks(PATIENCE_WITH_THE_LIVE * patienceNanos)
              .thenRun(() -> answeredLastTime = true);
    }
    return read(patient ? PATIENCE_WITH_THE_LIVE * patienceNanos : patienceNanos)
        .thenApply(
            evidence -> {
              boolean answered = evidence instanceof Evidence.ByMarks;
              if (patient || answered) {
                answeredLastTime = answered;
              }
              return evidence;
            });
  }

  @Override
  public CompletableFuture<Evidence> gatherPatiently() {
    return read(LONG_PATIENCE_NANOS);
  }

  private CompletableFuture<Evidence> read(long waitNanos) {
    // Only a linearizable read will do. A write is acknowledged after its mark is committed, and
    // the state that this node last heard of may be from before that.
    return controllers
        .readMarks(waitNanos)
        .handle(
            (read, failure) -> {
              if (failure != null) {
                byPeer.increment();
                return withoutMarks();
              }
              byMarks.increment();
              return evidenceOf(read);
            });
  }

  @Override
  public Evidence withoutMarks() {
    return new Evidence.ByPeer(controllers.state().groups().revision());
  }

  private synchronized boolean takeRetry() {
    long nowNanos = nanos.getAsLong();
    boolean due = nowNanos - retriedNanos >= RETRY_NANOS;
    retriedNanos = due ? nowNanos : retriedNanos;
    return due;
  }

  private synchronized Evidence evidenceOf(Controllers.MarksRead read) {
    Groups groups = read.state().groups();
    long nowNanos = nanos.getAsLong();
    if (lastGroups == null || nowNanos - spreadingSinceNanos >= SPREAD_NANOS) {
      commonRevision = lastGroups == null ? groups.revision() : spreadingRevision;
      spreadingRevision = groups.revision();
      spreadingSinceNanos = nowNanos;
    }
    if (!groups.equals(lastGroups) || commonRevision != lastEvidence.mapRevision()) {
      lastEvidence = groups.evidence(commonRevision);
    }
    lastGroups = groups;
    return read.unapplied().isEmpty()
        ? lastEvidence
        : new Evidence.ByMarks(
            commonRevision,
            lastEvidence.newViews(),
            Stream.concat(lastEvidence.marks().stream(), read.unapplied().stream()).toList());
  }
}
