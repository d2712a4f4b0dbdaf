package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.EvidenceSource;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Answer;
import quillstone.model.search.Search;
import quillstone.scatter.dispatch.Dispatcher;

/** Admits queries, and sends them on their way in batches. Owned by the coordinator's loop. */
public final class Reception {
  /** An idle coordinator may send this many batches before windows begin to hold queries back. */
  private static final int BURST_BATCHES = 2;

  /** Evidence seldom takes longer, even on a busy node. */
  private static final long EVIDENCE_NANOS = MILLISECONDS.toNanos(10);

  private static final Answer OVERLOADED =
      new Answer.Overloaded("more searches are waiting than the cluster can finish in time");

  private final Loop loop;
  private final Dispatcher dispatcher;
  private final EvidenceSource evidenceSource;
  private final Admission admission;
  private final Surveyor surveyor;
  private final Inquiry.Context context;
  private List<Inquiry> batch = new ArrayList<>();
  private long nextBatchNanos;
  private Loop.Timer closing = () -> {};

  public Reception(
      Loop loop, Dispatcher dispatcher, EvidenceSource evidenceSource, MeterRegistry meters) {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.evidenceSource = evidenceSource;
    this.admission = new Admission(loop.nanos());
    var memory = Allowance.shareOfHeap();
    this.surveyor = new Surveyor(loop, memory, dispatcher, meters);
    this.context =
        new Inquiry.Context(
            loop,
            memory,
            dispatcher,
            new Pilot(loop, memory, dispatcher),
            new TextPolicy(),
            new Outcomes(meters));
    this.nextBatchNanos = loop.nanos();
  }

  public void receive(
      Search search,
      boolean freshStatistics,
      long arrivedNanos,
      long deadlineNanos,
      CompletableFuture<Answer> answer) {
    long nowNanos = loop.nanos();
    admission.observe(dispatcher.bulkNanos(), nowNanos);
    Admission.Ticket ticket = admission.admit(arrivedNanos, deadlineNanos, nowNanos);
    if (ticket == null) {
      context.outcomes().shed();
      answer.complete(OVERLOADED);
      return;
    }
    batch.add(new Inquiry(context, search, freshStatistics, ticket, answer));
    // A window follows each batch rather than precedes it, so a lone query never waits.
    long waitNanos = nextBatchNanos - nowNanos;
    if (waitNanos <= 0 || waitNanos > (deadlineNanos - nowNanos) / 4) {
      loop.execute(this::closeBatch);
    } else if (batch.size() == 1) {
      closing = loop.schedule(waitNanos, this::closeBatch);
      dispatcher.departures().expectBatch(nextBatchNanos + EVIDENCE_NANOS);
    }
  }

  private void closeBatch() {
    if (batch.isEmpty()) {
      return;
    }
    closing.cancel();
    List<Inquiry> inquiries = batch;
    batch = new ArrayList<>();
    long nowNanos = loop.nanos();
    long windowNanos = dispatcher.batchGapNanos();
    nextBatchNanos =
        nowNanos
            + Math.clamp(nextBatchNanos - nowNanos, -BURST_BATCHES * windowNanos, 0)
            + windowNanos;

    // Invariant: the evidence is gathered after every query of the batch has arrived. Older
    // evidence could lack the mark of a write that was acknowledged before one of them.
    CompletableFuture<Evidence> gathering = evidenceSource.gather();
    if (gathering.state() == CompletableFuture.State.SUCCESS) {
      send(inquiries, gathering.resultNow());
      return;
    }
    // Asking a peer is always a valid proof, so a query with little time need not wait for marks.
    var evidence = new CompletableFuture<Evidence>();
    Runnable fallBack = () -> evidence.complete(new Evidence.ByPeer());
    long soonestNanos = Long.MAX_VALUE;
    for (Inquiry inquiry : inquiries) {
      soonestNanos = Math.min(soonestNanos, inquiry.deadlineNanos() - nowNanos);
    }
    Loop.Timer patience = loop.schedule(soonestNanos / 2, fallBack);
    loop.when(gathering, evidence::complete, _ -> fallBack.run());
    loop.when(
        evidence,
        gathered -> {
          patience.cancel();
          send(inquiries, gathered);
        },
        _ -> {});
  }

  private void send(List<Inquiry> inquiries, Evidence evidence) {
    surveyor.prepare(inquiries, evidence);
    dispatcher.departures().leave();
    if (batch.isEmpty()) {
      dispatcher.departures().expectBatch(loop.nanos());
    }
  }
}
