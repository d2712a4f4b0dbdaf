package quillstone.scatter.inquiry;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.EvidenceSource;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Answer;
import quillstone.model.search.Gate;
import quillstone.model.search.Search;
import quillstone.scatter.ScatterSettings;
import quillstone.scatter.census.CommonWords;
import quillstone.scatter.dispatch.Dispatcher;

/**
 * Admits queries, and gathers the evidence for those that arrive between two ticks. Owned by the
 * coordinator's loop.
 */
public final class QueryBatcher {
  private static final Answer OVERLOADED =
      new Answer.Overloaded("more searches are waiting than the cluster can finish in time");

  /** Queries with less time than this give up on the marks apart from the others. */
  private static final long HURRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Loop loop;
  private final Dispatcher dispatcher;
  private final EvidenceReader reader;
  private final Admission admission;
  private final ArrivalQueue arrivals;
  private final StallMargin margin;
  private final Surveyor surveyor;
  private final QueryRun.Context context;
  private List<QueryRun> batch = new ArrayList<>();

  public QueryBatcher(
      Loop loop,
      Dispatcher dispatcher,
      EvidenceSource evidenceSource,
      CommonWords commonWords,
      ScatterSettings settings,
      MeterRegistry meters) {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.reader = new EvidenceReader(loop, evidenceSource);
    this.arrivals = new ArrivalQueue(loop);
    this.margin = new StallMargin(loop.nanos());
    var outcomes = new Outcomes(meters);
    this.admission = new Admission(loop, dispatcher::queueNanos, dispatcher::leaves, outcomes);
    var memory = Allowance.of(HeapShare.MERGED_FINDINGS);
    this.surveyor = new Surveyor(loop, memory, dispatcher, commonWords, meters);
    this.context =
        new QueryRun.Context(
            loop,
            memory,
            dispatcher,
            new FloorGuesser(loop, memory, dispatcher, settings.pilotLeaves()),
            new TextPolicy(),
            outcomes);
    loop.execute(() -> dispatcher.beforeEachTick(this::closeBatch));
  }

  public Gate gate() {
    return admission;
  }

  /** Any thread may call it. A refusal costs the loop nothing. */
  public CompletableFuture<Answer> submit(
      Search search, boolean freshStatistics, long latestNanos) {
    // While searches are refused, the caller keeps a wider margin already.
    long deadlineNanos =
        latestNanos - (admission.isRefusing() ? 0 : margin.nanos(latestNanos - loop.nanos()));
    var answer = new CompletableFuture<Answer>();
    admission.submit(
        deadlineNanos,
        // A query with little time may need a tick sooner than the one that is coming.
        deadlineNanos - loop.nanos() < HURRY_NANOS ? loop : arrivals,
        ticket -> {
          batch.add(new QueryRun(context, search, freshStatistics, ticket, answer));
          dispatcher.requestTick(deadlineNanos - loop.nanos());
          arrivals.expectTick();
        },
        () -> answer.complete(OVERLOADED));
    return answer;
  }

  /** The tick waits a little for the evidence, so that the batch need not wait for the next. */
  private void closeBatch(Runnable tick) {
    margin.note(dispatcher.latenessNanos(), loop.nanos());
    admission.noteHeldUp(dispatcher.outlook().heldUp());
    arrivals.onTick();
    if (batch.isEmpty()) {
      tick.run();
      return;
    }
    List<QueryRun> queries = batch;
    batch = new ArrayList<>();
    // Invariant: the evidence is gathered after every query of the batch has arrived. Older
    // evidence could lack the mark of a write that was acknowledged before one of them.
    EvidenceReader.Read read = reader.read();
    var ticking = new Once<Boolean>(_ -> tick.run());
    ticking.orAfter(loop, Math.min(dispatcher.tickNanos(), leastTimeLeft(queries)) / 2, false);
    long nowNanos = loop.nanos();
    var hurried = new ArrayList<QueryRun>();
    queries.removeIf(query -> query.deadlineNanos() - nowNanos < HURRY_NANOS && hurried.add(query));
    sendWhenGathered(hurried, read);
    sendWhenGathered(queries, read);
    // Behind the tasks that send the queries, in whichever order the future runs them.
    loop.when(read.gathering(), _ -> loop.execute(() -> ticking.accept(true)), _ -> {});
  }

  private void sendWhenGathered(List<QueryRun> queries, EvidenceReader.Read read) {
    if (!queries.isEmpty()) {
      var sending =
          new Once<Evidence>(
              evidence -> surveyor.prepare(queries, reader.startingWith(evidence, read)));
      // Asking a peer is always a valid proof, so a query with little time need not wait for marks.
      sending.orAfter(loop, leastTimeLeft(queries) / 2, new Evidence.ByPeer());
      loop.when(read.gathering(), sending, _ -> sending.accept(new Evidence.ByPeer()));
    }
  }

  private long leastTimeLeft(List<QueryRun> queries) {
    long nowNanos = loop.nanos();
    long leastNanos = Long.MAX_VALUE;
    for (QueryRun query : queries) {
      leastNanos = Math.min(leastNanos, query.deadlineNanos() - nowNanos);
    }
    return leastNanos;
  }
}
