package quillstone.bench.drive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import quillstone.bench.check.AnswerCheck;
import quillstone.bench.check.Audit;
import quillstone.bench.check.Ledger;
import quillstone.bench.check.SearchAnswer;
import quillstone.bench.check.Violation;
import quillstone.bench.cluster.Target;
import quillstone.bench.report.Engine;
import quillstone.bench.report.Findings;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.TextQuery;
import quillstone.client.Response;

/** Applies the checks to one run's answers, and keeps what they find. Safe for any thread. */
public final class Inspector {
  private static final int EXAMPLES_OF_A_KIND = 3;

  private final Target target;

  private final AnswerCheck check;
  private final Audit audit;
  private final LongAdder answers = new LongAdder();
  private final LongAdder probes = new LongAdder();
  private final LongAdder auditedUnderLoad = new LongAdder();
  private final LongAdder auditedAtRest = new LongAdder();
  private final Map<Violation.Kind, Long> violations = new EnumMap<>(Violation.Kind.class);
  private final List<Violation> examples = new ArrayList<>();
  private volatile boolean voided;

  public Inspector(Target target, Corpus corpus, Ledger ledger) {
    boolean quillstone = target.engine() == Engine.QUILLSTONE;
    this.target = target;

    this.check = new AnswerCheck(corpus, ledger, target.shards(), quillstone);
    this.audit = new Audit(corpus, ledger, quillstone);
  }

  public boolean voided() {
    return voided;
  }

  public synchronized Findings findings() {
    return new Findings(
        answers.sum(),
        probes.sum(),
        auditedUnderLoad.sum(),
        auditedAtRest.sum(),
        new EnumMap<>(violations),
        List.copyOf(examples));
  }

  /** Asks new queries of a cluster that takes no writes, and audits the answers. */
  public void auditAtRest(QueryMix queries, int count) throws IOException {
    target.settle();
    long sinceNanos = System.nanoTime();
    var samples = new ArrayList<Audit.Sample>();
    for (int i = 0; i < count; i++) {
      TextQuery query = queries.next();
      long sentNanos = System.nanoTime();
      // A refusal is not a wrong answer. The report shows how many were audited.
      Response response = target.searchAtRest(query.requestBody()).exceptionally(_ -> null).join();
      SearchAnswer answer =
          response != null && response.ok() ? inspect(response, query.page(), sentNanos) : null;
      if (answer != null && answer.isComplete()) {
        samples.add(new Audit.Sample(query, sentNanos, Long.MAX_VALUE, answer));
      }
    }
    note(audit.check(samples, sinceNanos));
    auditedAtRest.add(samples.size());
  }

  /** Audits those of a step's samples whose statistics can be bounded. */
  void auditUnderLoad(List<Audit.Sample> samples) {
    List<Audit.Sample> usable =
        samples.stream().filter(sample -> audit.canBoundSince(statisticsSince(sample))).toList();
    long sinceNanos = usable.stream().mapToLong(Inspector::statisticsSince).min().orElse(0);
    note(audit.check(usable, sinceNanos));
    auditedUnderLoad.add(usable.size());
  }

  /** Checks a successful response. Returns null if it is wrong in a way that counts. */
  @Nullable SearchAnswer inspect(Response response, TextQuery.Page page, long sentNanos) {
    answers.increment();
    try {
      SearchAnswer answer = SearchAnswer.parse(response.body());
      return note(check.check(answer, page, sentNanos)) ? answer : null;
    } catch (IOException e) {
      note(List.of(new Violation(Violation.Kind.MALFORMED_ANSWER, e.toString())));
      return null;
    }
  }

  /** Checks the response to a query for the title of a document that was just written. */
  void inspectProbe(Response response, long sentNanos, Ledger.Entry write) {
    probes.increment();
    SearchAnswer answer = inspect(response, TextQuery.Page.TITLES, sentNanos);
    if (answer != null) {
      note(check.checkFound(answer, write));
    }
  }

  /** Records violations, and returns whether none of them counts against the engine. */
  boolean note(List<Violation> found) {
    boolean excused = true;
    for (Violation violation : found) {
      record(violation);
      if (target.engine().isFaultedBy(violation.kind())) {
        excused = false;
        voided = true;
      }
    }
    return excused;
  }

  private synchronized void record(Violation violation) {
    if (violations.merge(violation.kind(), 1L, Long::sum) <= EXAMPLES_OF_A_KIND) {
      examples.add(violation);
    }
  }

  private static long statisticsSince(Audit.Sample sample) {
    return sample.sentNanos() - Audit.STATISTICS_AGE_NANOS;
  }
}
