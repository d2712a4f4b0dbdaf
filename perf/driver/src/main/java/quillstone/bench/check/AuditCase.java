package quillstone.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quillstone.bench.check.PlainScorer.Counted;
import quillstone.bench.check.SearchAnswer.Hit;
import quillstone.bench.check.Violation.Kind;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.Document;
import quillstone.bench.workload.TextQuery;
import quillstone.bench.workload.TextQuery.Page;

/** One answer under audit. Any thread may offer it documents. */
final class AuditCase {
  private final Audit.Sample sample;
  private final List<Hit> hits;
  private final Page page;
  private final boolean tiesById;
  private final PlainScorer lowest;
  private final PlainScorer highest;
  private final PlainScorer skewed;
  private final CountBounds counts = new CountBounds();

  // The last hit's document and its lowest score. Neither changes once the case is built.
  private @Nullable Counted last;
  private double lastLowest;

  private volatile @Nullable Violation violation;

  AuditCase(
      Audit.Sample sample,
      Corpus corpus,
      TermSlots slots,
      FieldBounds title,
      FieldBounds body,
      boolean tiesById) {
    TextQuery query = sample.query();
    this.sample = sample;
    this.hits = sample.answer().hits();
    this.page = query.page();
    this.tiesById = tiesById;
    lowest = new PlainScorer(query, slots, title.lowest(), body.lowest());
    highest = new PlainScorer(query, slots, title.highest(), body.highest());
    skewed = new PlainScorer(query, slots, title.lowest().skewed(), body.lowest().skewed());
    for (Hit hit : hits) {
      Document document = corpus.document(hit.number(), hit.revision());
      last = Counted.of(document, slots);
      lastLowest = lowest.score(last);
      double high = highest.score(last);
      if (lastLowest == PlainScorer.NO_MATCH) {
        fail(Kind.NOT_EXACT, hit + " does not match");
      } else if (page != Page.NEWEST_FIRST
          && Math.abs(
                  hit.score()
                      - Math.clamp((double) hit.score(), lastLowest, Math.max(lastLowest, high)))
              > highest.roundingOf(high)) {
        fail(Kind.NOT_EXACT, hit + " should score from " + lastLowest + " to " + high);
      } else if (page != Page.TITLES) {
        boolean due = lowest.score(Counted.of(document.withoutBody(), slots)) < 0;
        SnippetCheck.problem(hit, query, corpus, due)
            .ifPresent(problem -> fail(Kind.WRONG_SNIPPET, hit + " " + problem));
      }
    }
  }

  Audit.Sample sample() {
    return sample;
  }

  /** Takes one document, as each of the revisions that the query may have seen. */
  void offer(long number, List<Counted> revisions) {
    if (revisions.size() > 1 && page == Page.TITLES) {
      return;
    }
    Document matching = null;
    int matches = 0;
    double score = PlainScorer.NO_MATCH;
    for (Counted revision : revisions) {
      score = Audit.isAbsent(revision) ? PlainScorer.NO_MATCH : lowest.score(revision);
      if (score > PlainScorer.NO_MATCH) {
        matching = revision.document();
        matches++;
      }
    }
    if (matching == null) {
      return;
    }
    if (page != Page.TITLES) {
      counts.add(matching, matches == revisions.size());
    }
    if (revisions.size() == 1
        && belongs(number, score, revisions.getFirst())
        && hits.stream().noneMatch(hit -> hit.number() == number)) {
      String end = hits.isEmpty() ? "none" : hits.getLast().toString();
      String missing = Corpus.id(number) + " is missing, scoring " + score + " or more";
      fail(Kind.NOT_EXACT, missing + "; last is " + end);
    }
  }

  /** What is wrong with the answer, once every document has been offered. */
  Optional<Violation> verdict() {
    if (violation == null && page != Page.TITLES) {
      counts.problem(sample.answer()).ifPresent(problem -> fail(Kind.WRONG_COUNT, problem));
    }
    return Optional.ofNullable(violation);
  }

  private boolean belongs(long number, double score, Counted counted) {
    if (last == null || hits.size() < TextQuery.TOP) {
      return true;
    }
    if (page == Page.NEWEST_FIRST) {
      long millis = Hit.sortValueOf(counted.document().publishedDay());
      long lastMillis = hits.getLast().sortValue();
      return millis > lastMillis || (millis == lastMillis && winsTie(number));
    }
    return score - highest.roundingOf(score) > hits.getLast().score()
        || (score == lastLowest && winsTie(number) && ties(counted, last));
  }

  private boolean winsTie(long number) {
    return tiesById && Corpus.id(number).compareTo(hits.getLast().id()) < 0;
  }

  /**
   * Scores that stay equal however the weights are moved come from equal counts and lengths. Whole
   * numbers come from prefixes alone, and are not rounded.
   */
  private boolean ties(Counted a, Counted b) {
    return highest.score(a) == highest.score(b)
        && (lastLowest == Math.rint(lastLowest) || skewed.score(a) == skewed.score(b));
  }

  private void fail(Kind kind, String why) {
    String request = new String(sample.query().requestBody(), UTF_8);
    violation = new Violation(kind, why + ", for " + request);
  }
}
