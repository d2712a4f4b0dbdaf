package quillstone.bench.drive;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quillstone.bench.check.Audit;
import quillstone.bench.check.Ledger;
import quillstone.bench.check.SearchAnswer;
import quillstone.bench.check.Violation;
import quillstone.bench.cluster.Target;
import quillstone.bench.report.Engine;
import quillstone.bench.report.Outcome;
import quillstone.bench.report.Overdue;
import quillstone.bench.report.Step;
import quillstone.bench.workload.Clause;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.Document;
import quillstone.bench.workload.Filter;
import quillstone.bench.workload.HugeQuery;
import quillstone.bench.workload.QueryClass;
import quillstone.bench.workload.TextQuery;
import quillstone.bench.workload.WriteMix;
import quillstone.client.Client;
import quillstone.client.NoAnswerException;
import quillstone.client.Response;

/** Sends single queries and writes for the pacer, and judges their answers on clients' threads. */
final class Traffic {
  /** One write in this many is followed by a query for its title, on top of the offered rate. */
  private static final int WRITES_PER_PROBE = 10;

  private static final int PROBE_WORDS = 8;
  private static final int COMMON_TITLE_WORDS = 3;
  private static final int MAX_RETARGETS = 16;

  /** Hears how a search ended. The answer is null if none came, or it was refused or wrong. */
  private interface Judged {
    void accept(Diagnosis ending, @Nullable SearchAnswer answer, long sentNanos);
  }

  private final Target target;
  private final Corpus corpus;
  private final Ledger ledger;
  private final WriteMix writes;
  private final Inspector inspector;
  private final Stalls stalls = Stalls.watch();
  private long writesSent;

  Traffic(Target target, Corpus corpus, Ledger ledger, WriteMix writes, Inspector inspector) {
    this.target = target;
    this.corpus = corpus;
    this.ledger = ledger;
    this.writes = writes;
    this.inspector = inspector;
  }

  void query(QuerySupply.Ready ready, long dueNanos, boolean audited, Recorder recorder) {
    TextQuery query = ready.query();
    search(
        ready.body(),
        query.page(),
        dueNanos,
        recorder,
        (ending, answer, sentNanos) -> {
          Outcome outcome = ending.outcome();
          long latencyNanos = ending.latencyNanos();
          double coverage = outcome == Outcome.PARTIAL ? 0 : 1;
          if (answer != null) {
            coverage = answer.successful() / (double) answer.shards();
            if (!answer.hits().isEmpty()) {
              writes.sawTopHit(answer.hits().getFirst().number());
            }
            if (audited && answer.isComplete()) {
              recorder.sample(new Audit.Sample(query, sentNanos, ledger.writesBegun(), answer));
            }
          }
          Overdue overdue = stalls.blame(dueNanos, sentNanos, dueNanos + latencyNanos);
          if (!overdue.equals(Overdue.NONE)) {
            recorder.overdue(overdue);
          }
          if (outcome != Outcome.GOOD) {
            recorder.missedQuery(dueNanos, ending.ofQuery());
          }
          recorder.query(query.queryClass(), outcome, dueNanos, latencyNanos, coverage);
        });
  }

  void hugeQuery(long dueNanos, Recorder recorder) {
    search(
        HugeQuery.requestBody(corpus),
        TextQuery.Page.TITLES,
        dueNanos,
        recorder,
        (ending, _, _) -> recorder.hugeQuery(ending.outcome(), ending.latencyNanos()));
  }

  private void search(
      byte[] body, TextQuery.Page page, long dueNanos, Recorder recorder, Judged then) {
    long sentNanos = System.nanoTime();
    recorder.sent(false, sentNanos - dueNanos);
    var _ =
        target
            .search(body)
            .whenComplete(
                (response, failure) -> {
                  long latencyNanos = System.nanoTime() - dueNanos;
                  SearchAnswer answer =
                      response != null && response.ok()
                          ? inspector.inspect(response, page, sentNanos)
                          : null;
                  Outcome outcome = outcome(response, answer, latencyNanos);
                  long ownNanos =
                      outcome == Outcome.GOOD
                          ? 0
                          : stalls.ownNanos(dueNanos, sentNanos, dueNanos + latencyNanos);
                  then.accept(
                      new Diagnosis(outcome, response, failure, latencyNanos, ownNanos),
                      answer,
                      sentNanos);
                });
  }

  /** Sends the next write of the mix, or else a takedown. */
  void write(boolean takedown, long dueNanos, Recorder recorder) {
    Ledger.Entry entry = begin(takedown ? writes.retarget(WriteMix.Kind.TAKEDOWN) : writes.next());
    boolean probed = writesSent++ % WRITES_PER_PROBE == 0;
    long sentNanos = System.nanoTime();
    recorder.sent(true, sentNanos - dueNanos);
    var _ =
        send(entry)
            .whenComplete(
                (response, failure) -> {
                  long nowNanos = System.nanoTime();
                  Ledger.Status status = status(entry, response, failure);
                  ledger.end(entry, status, nowNanos);
                  if (probed && status == Ledger.Status.ACKNOWLEDGED) {
                    probe(entry);
                  }
                  Outcome outcome =
                      switch (status) {
                        case ACKNOWLEDGED -> timely(nowNanos - dueNanos);
                        case REFUSED -> Outcome.REFUSED;
                        case UNKNOWN, IN_FLIGHT -> Outcome.FAILED;
                      };
                  if (outcome != Outcome.GOOD) {
                    long ownNanos = stalls.ownNanos(dueNanos, sentNanos, nowNanos);
                    var ending =
                        new Diagnosis(outcome, response, failure, nowNanos - dueNanos, ownNanos);
                    recorder.missedWrite(dueNanos, ending.ofWrite());
                  }
                  recorder.write(outcome, dueNanos, nowNanos - dueNanos);
                });
  }

  private Ledger.Entry begin(WriteMix.Write wanted) {
    WriteMix.Write write = wanted;
    for (int tries = 0; ; tries++) {
      Ledger.Action action =
          switch (write.kind()) {
            case UPDATE, CREATE -> Ledger.Action.PUT;
            case DELETE -> Ledger.Action.DELETE;
            case TAKEDOWN -> Ledger.Action.TAKEDOWN;
          };

      Ledger.Entry entry = ledger.begin(write.number(), action);
      if (entry != null) {
        return entry;
      }
      write = tries < MAX_RETARGETS ? writes.retarget(write.kind()) : writes.create();
    }
  }

  private CompletableFuture<Response> send(Ledger.Entry entry) {
    Client client = target.client();
    String id = Corpus.id(entry.number());
    long version = entry.revision() + 1L;
    return switch (entry.action()) {
      case PUT -> client.put(id, corpus.source(entry.number(), entry.revision()), version);
      case TAKEDOWN ->
          target.engine() == Engine.QUILLSTONE
              ? client.takedown(id, "benchmark")
              : client.delete(id, version);
      case DELETE -> client.delete(id, version);
    };
  }

  private Ledger.Status status(
      Ledger.Entry entry, @Nullable Response response, @Nullable Throwable failure) {
    if (response == null) {
      boolean unsent = failure instanceof NoAnswerException lost && !lost.sent();
      return unsent ? Ledger.Status.REFUSED : Ledger.Status.UNKNOWN;
    }
    return switch (response.status()) {
      case 200, 201 -> Ledger.Status.ACKNOWLEDGED;
      case 404 ->
          entry.action() == Ledger.Action.DELETE
              ? Ledger.Status.ACKNOWLEDGED
              : Ledger.Status.UNKNOWN;
      case 409, 410 -> {
        String detail = "is the ledger this cluster's? " + response.text();
        inspector.note(List.of(new Violation(Violation.Kind.WRONG_CONFLICT, detail)));
        yield Ledger.Status.REFUSED;
      }
      // Only Quillstone promises that these wrote nothing.
      case 400, 413, 429, 503 ->
          target.engine() == Engine.QUILLSTONE ? Ledger.Status.REFUSED : Ledger.Status.UNKNOWN;
      default -> Ledger.Status.UNKNOWN;
    };
  }

  /** Asks for words that every revision's title has, so that a stale one would show as well. */
  private void probe(Ledger.Entry write) {
    Document document = corpus.document(write.number(), 0);
    List<Clause.Word> words =
        Arrays.stream(document.title())
            .distinct()
            .limit(PROBE_WORDS)
            .mapToObj(term -> new Clause.Word(term, corpus.word(term)))
            .toList();
    if (words.isEmpty()) {
      return;
    }
    var clause = new Clause(Clause.Occur.MUST, Clause.Match.ALL, words);
    Integer day = document.publishedDay();
    // So many share a title such as "Order" that the document would not be among the top 20.
    Filter sameDay =
        day != null && words.size() <= COMMON_TITLE_WORDS ? new Filter.Published(day, day) : null;
    byte[] body = new TextQuery(QueryClass.AND, List.of(clause), sameDay).requestBody();
    long sentNanos = System.nanoTime();
    var _ =
        target
            .search(body)
            .thenAccept(
                response -> {
                  if (response.ok()) {
                    inspector.inspectProbe(response, sentNanos, write);
                  }
                });
  }

  private static Outcome outcome(
      @Nullable Response response, @Nullable SearchAnswer answer, long latencyNanos) {
    if (response == null) {
      return Outcome.FAILED;
    }
    if (answer == null) {
      // An answer that covers no shard comes as an error, and is no less partial for that.
      return response.ok()
          ? Outcome.WRONG
          : response.status() == 503 && response.hasCoverage() ? Outcome.PARTIAL : Outcome.REFUSED;
    }
    return answer.isComplete() ? timely(latencyNanos) : Outcome.PARTIAL;
  }

  private static Outcome timely(long latencyNanos) {
    return latencyNanos <= Step.DEADLINE_NANOS ? Outcome.GOOD : Outcome.LATE;
  }
}
