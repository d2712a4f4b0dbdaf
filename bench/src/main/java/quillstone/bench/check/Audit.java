package quillstone.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import quillstone.bench.check.PlainScorer.Counted;
import quillstone.bench.check.SearchAnswer.Hit;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.Document;
import quillstone.bench.workload.TextQuery;

/**
 * Checks that answers are the exact top 20, by scoring every document of the corpus.
 *
 * <p>A server's statistics may date from any moment of a window before the query. The audit bounds
 * them over that window, and reports only what is wrong for all statistics within the bounds. With
 * no write in the window the bounds meet, and only rounding is forgiven.
 */
public final class Audit {
  /** How old the statistics of an ordinary search may be. */
  public static final long STATISTICS_AGE_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Servers score in floats, and this class in doubles. */
  private static final double ROUNDING = 1e-5;

  private static final Document ABSENT = new Document(new int[0], new int[0], "", "", null);

  /** A complete answer to a query that was not sent before this time. */
  public record Sample(TextQuery query, long sentNanos, List<Hit> hits) {}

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
    var slots = new IntIntHashMap();
    samples.stream()
        .flatMap(sample -> sample.query().clauses().stream())
        .flatMap(clause -> clause.words().stream())
        .forEach(word -> slots.putIfAbsent(word.term(), slots.size()));
    Bounds bounds =
        everyNumber()
            .collect(
                () -> new Bounds(slots),
                (sums, number) ->
                    sums.add(ledger.revisionsSince(number, statisticsSinceNanos), number),
                Bounds::add);
    List<Case> cases = samples.stream().map(sample -> new Case(sample, slots, bounds)).toList();
    ThreadLocal<Counter> counters = ThreadLocal.withInitial(() -> new Counter(slots));
    everyNumber().forEach(number -> offer(number, cases, counters.get()));
    return cases.stream().map(each -> each.violation).filter(Objects::nonNull).toList();
  }

  private LongStream everyNumber() {
    return LongStream.range(0, ledger.firstUnused()).parallel();
  }

  private void offer(long number, List<Case> cases, Counter counter) {
    Ledger.Settled settled = ledger.settled(number);
    if (settled != null) {
      Counted counted = counter.count(corpus.document(number, settled.revision()));
      for (Case each : cases) {
        if (settled.sinceNanos() < each.sample.sentNanos()) {
          each.offer(number, counted);
        }
      }
    }
  }

  private record Counter(TermCounts title, TermCounts body) {
    Counter(IntIntHashMap slots) {
      this(new TermCounts(slots), new TermCounts(slots));
    }

    Counted count(Document document) {
      return new Counted(document, title.read(document.title()), body.read(document.body()));
    }
  }

  private final class Bounds {
    final FieldBounds title;
    final FieldBounds body;

    Bounds(IntIntHashMap slots) {
      title = new FieldBounds(slots);
      body = new FieldBounds(slots);
    }

    void add(List<Integer> revisions, long number) {
      var titles = new ArrayList<int[]>();
      var bodies = new ArrayList<int[]>();
      for (int revision : revisions) {
        Document document = revision == Ledger.ABSENT ? ABSENT : corpus.document(number, revision);
        titles.add(document.title());
        bodies.add(document.body());
      }
      title.add(titles);
      body.add(bodies);
    }

    void add(Bounds other) {
      title.add(other.title);
      body.add(other.body);
    }
  }

  /** One sample under audit. Any thread may offer it documents. */
  private final class Case {
    final Sample sample;
    final PlainScorer lowest;
    final PlainScorer highest;
    final PlainScorer skewed;

    // The last hit's document and its lowest score. Neither changes once the case is built.
    @Nullable Counted last;
    double lastLowest;

    volatile @Nullable Violation violation;

    Case(Sample sample, IntIntHashMap slots, Bounds bounds) {
      this.sample = sample;
      TextQuery query = sample.query();
      lowest = new PlainScorer(query, slots, bounds.title.lowest(), bounds.body.lowest());
      highest = new PlainScorer(query, slots, bounds.title.highest(), bounds.body.highest());
      skewed =
          new PlainScorer(
              query, slots, bounds.title.lowest().skewed(), bounds.body.lowest().skewed());
      var counter = new Counter(slots);
      for (Hit hit : sample.hits()) {
        last = counter.count(corpus.document(hit.number(), hit.revision()));
        lastLowest = lowest.score(last);
        double high = highest.score(last);
        if (hit.score() < lastLowest * (1 - ROUNDING) || hit.score() > high * (1 + ROUNDING)) {
          fail(hit + " should score from " + lastLowest + " to " + high);
        }
      }
    }

    void offer(long number, Counted counted) {
      double score = lowest.score(counted);
      if (score > PlainScorer.NO_MATCH
          && belongs(number, score, counted)
          && sample.hits().stream().noneMatch(hit -> hit.number() == number)) {
        String end = sample.hits().isEmpty() ? "none" : sample.hits().getLast().toString();
        fail(Corpus.id(number) + " is missing, scoring " + score + " or more; last is " + end);
      }
    }

    private boolean belongs(long number, double score, Counted counted) {
      if (last == null || sample.hits().size() < TextQuery.TOP) {
        return true;
      }
      Hit lastHit = sample.hits().getLast();
      return score * (1 - ROUNDING) > lastHit.score()
          || (tiesById
              && score == lastLowest
              && ties(counted, last)
              && Corpus.id(number).compareTo(lastHit.id()) < 0);
    }

    /** Scores that stay equal however the weights are moved come from equal counts and lengths. */
    private boolean ties(Counted a, Counted b) {
      return highest.score(a) == highest.score(b) && skewed.score(a) == skewed.score(b);
    }

    private void fail(String why) {
      String request = new String(sample.query().requestBody(), UTF_8);
      violation = new Violation(Violation.Kind.NOT_EXACT, why + ", for " + request);
    }
  }
}
