package quillstone.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import quillstone.bench.check.PlainScorer.Counted;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.Document;
import quillstone.bench.workload.TextQuery;

/**
 * Checks that answers are exact, in hits, order, totals and facets, by searching every document of
 * the corpus.
 *
 * <p>A server's statistics may date from any moment of a window before the query, and a write may
 * or may not show in a query that it overlaps. The audit bounds both, and reports only what is
 * wrong everywhere within the bounds. With no writes the bounds meet, and only rounding is
 * forgiven.
 */
public final class Audit {
  /** How old the statistics of an ordinary search may be. */
  public static final long STATISTICS_AGE_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final Document ABSENT = new Document(new int[0], new int[0], "", "", null);

  /**
   * A complete answer to a query that was not sent before this time.
   *
   * @param writesBegun the ledger's count of them, read after the answer arrived
   */
  public record Sample(TextQuery query, long sentNanos, long writesBegun, SearchAnswer answer) {}

  private final Corpus corpus;
  private final Ledger ledger;
  private final boolean tiesById;

  /** The ledger must hold the writes of every driver, and take none while an audit runs. */
  public Audit(Corpus corpus, Ledger ledger, boolean tiesById) {
    this.corpus = corpus;
    this.ledger = ledger;
    this.tiesById = tiesById;
  }

  /** Whether statistics can be bounded from this time on. They cannot during the bulk load. */
  public boolean canBoundSince(long sinceNanos) {
    return ledger.loadedNanos() < sinceNanos;
  }

  /** At most one violation for each sample, whose statistics date from this time or later. */
  public List<Violation> check(List<Sample> samples, long statisticsSinceNanos) {
    if (samples.isEmpty()) {
      return List.of();
    }
    var slots = new TermSlots(corpus, samples.stream().map(Sample::query).toList());
    Bounds bounds =
        everyNumber()
            .collect(
                () -> new Bounds(slots),
                (sums, number) -> sums.add(revisionsSince(number, statisticsSinceNanos), number),
                Bounds::add);
    List<AuditCase> cases =
        samples.parallelStream()
            .map(each -> new AuditCase(each, corpus, slots, bounds.title, bounds.body, tiesById))
            .toList();
    long firstSentNanos = samples.stream().mapToLong(Sample::sentNanos).min().orElseThrow();
    ThreadLocal<Revisions> counted = ThreadLocal.withInitial(() -> new Revisions(slots));
    everyNumber().forEach(number -> offer(number, firstSentNanos, cases, counted.get()));
    return cases.stream().flatMap(each -> each.verdict().stream()).toList();
  }

  private LongStream everyNumber() {
    return LongStream.range(0, ledger.firstUnused()).parallel();
  }

  private List<Integer> revisionsSince(long number, long sinceNanos) {
    return ledger.revisionsDuring(number, sinceNanos, Long.MAX_VALUE);
  }

  private void offer(long number, long firstSentNanos, List<AuditCase> cases, Revisions counted) {
    List<Integer> all = revisionsSince(number, firstSentNanos);
    List<Counted> documents = counted.count(number, all);
    for (AuditCase each : cases) {
      if (all.size() == 1) {
        each.offer(number, documents);
      } else {
        Sample sample = each.sample();
        each.offer(
            number,
            ledger.revisionsDuring(number, sample.sentNanos(), sample.writesBegun()).stream()
                .map(revision -> documents.get(all.indexOf(revision)))
                .toList());
      }
    }
  }

  /** Whether this stands for a document that is not there. */
  @SuppressWarnings("ReferenceEquality") // A real document may be as empty.
  static boolean isAbsent(Counted counted) {
    return counted.document() == ABSENT;
  }

  private Document document(long number, int revision) {
    return revision == Ledger.ABSENT ? ABSENT : corpus.document(number, revision);
  }

  /** Counts the revisions of one document after another in the same tables. For one thread. */
  private final class Revisions {
    private final TermSlots slots;
    private final List<Counted> tables = new ArrayList<>();

    Revisions(TermSlots slots) {
      this.slots = slots;
    }

    List<Counted> count(long number, List<Integer> revisions) {
      var counted = new ArrayList<Counted>(revisions.size());
      for (int revision : revisions) {
        if (tables.size() == counted.size()) {
          tables.add(Counted.of(ABSENT, slots));
        }
        counted.add(tables.get(counted.size()).reusedFor(document(number, revision)));
      }
      return counted;
    }
  }

  private final class Bounds {
    final FieldBounds title;
    final FieldBounds body;

    Bounds(TermSlots slots) {
      title = new FieldBounds(slots);
      body = new FieldBounds(slots);
    }

    void add(List<Integer> revisions, long number) {
      List<Document> documents = revisions.stream().map(each -> document(number, each)).toList();
      title.add(documents.stream().map(Document::title).toList());
      body.add(documents.stream().map(Document::body).toList());
    }

    void add(Bounds other) {
      title.add(other.title);
      body.add(other.body);
    }
  }
}
