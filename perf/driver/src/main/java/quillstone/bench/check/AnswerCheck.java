package quillstone.bench.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import quillstone.bench.check.SearchAnswer.Bucket;
import quillstone.bench.check.SearchAnswer.Hit;
import quillstone.bench.check.Violation.Kind;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.TextQuery;
import quillstone.bench.workload.TextQuery.Page;

/** The checks that are cheap enough for every answer. Safe for any thread. */
public final class AnswerCheck {
  private final Corpus corpus;
  private final TitleCheck titles;
  private final Ledger ledger;
  private final int shards;
  private final boolean quillstone;

  /** Only Quillstone is held to its coverage, and to ties by id. */
  public AnswerCheck(Corpus corpus, Ledger ledger, int shards, boolean quillstone) {
    this.corpus = corpus;
    this.titles = new TitleCheck(corpus);
    this.ledger = ledger;
    this.shards = shards;
    this.quillstone = quillstone;
  }

  /** What is wrong with the answer to a query that was not sent before this time. */
  public List<Violation> check(SearchAnswer answer, Page page, long sentNanos) {
    var found = new ArrayList<Violation>(0);
    List<Hit> hits = answer.hits();
    BitSet wrongTitles = titles.wrongAmong(hits);
    for (int i = 0; i < hits.size(); i++) {
      Hit hit = hits.get(i);
      Kind kind =
          hit.namesRevision()
              ? ledger.judge(hit.number(), hit.revision(), sentNanos)
              : Kind.UNWRITTEN_HIT;
      if (kind == null && wrongTitles.get(i)) {
        kind = Kind.WRONG_TITLE;
      }
      if (kind == null && !isInPlace(hits, i, page)) {
        kind = Kind.WRONG_ORDER;
      }
      if (kind == null && !areMarked(hit.snippets())) {
        kind = Kind.WRONG_SNIPPET;
      }
      if (kind != null) {
        found.add(new Violation(kind, "at rank " + (i + 1) + ": " + hit));
      }
    }
    if (page != Page.TITLES && answer.isComplete() && !areCountsConsistent(answer)) {
      found.add(
          new Violation(
              Kind.WRONG_COUNT,
              "%d hits of %d, with sources %s and %d others, and years %s"
                  .formatted(
                      hits.size(),
                      answer.total(),
                      answer.sources(),
                      answer.inOtherSources(),
                      answer.years())));
    }
    if (answer.shards() != shards || (quillstone && !isCoverageConsistent(answer))) {
      found.add(
          new Violation(
              Kind.WRONG_COVERAGE,
              "%s with timed_out=%b, and of %d shards %d successful and %d failed"
                  .formatted(
                      answer.coverage(),
                      answer.timedOut(),
                      answer.shards(),
                      answer.successful(),
                      answer.failed())));
    }
    return found;
  }

  /**
   * Checks that a query for a document's title, sent after the put was acknowledged, found it. It
   * need not have if 20 others match better or if the document has been written again.
   */
  public List<Violation> checkFound(SearchAnswer answer, Ledger.Entry write) {
    boolean due =
        write.action() == Ledger.Action.PUT
            && answer.isComplete()
            && answer.hits().size() < TextQuery.TOP
            && ledger.isNewest(write);
    if (due && answer.hits().stream().noneMatch(hit -> hit.number() == write.number())) {
      String detail = Corpus.id(write.number()) + " at revision " + write.revision();
      return List.of(new Violation(Kind.NEW_VERSION_NOT_FOUND, detail));
    }
    return List.of();
  }

  private boolean isInPlace(List<Hit> hits, int index, Page page) {
    Hit hit = hits.get(index);
    for (int i = 0; i < index; i++) {
      if (hits.get(i).number() == hit.number()) {
        return false;
      }
    }
    boolean byDate = page == Page.NEWEST_FIRST;
    boolean keyIsRight =
        byDate
            ? hit.sortValue() == Hit.sortValueOf(corpus.publishedDay(hit.number()))
            : hit.score() >= 0;
    if (index == 0 || !keyIsRight) {
      return keyIsRight;
    }
    Hit above = hits.get(index - 1);
    int order =
        byDate
            ? Long.compare(hit.sortValue(), above.sortValue())
            : Float.compare(hit.score(), above.score());
    return index < TextQuery.TOP
        && (order < 0 || (order == 0 && (!quillstone || above.id().compareTo(hit.id()) < 0)));
  }

  private static boolean areMarked(List<String> snippets) {
    for (String snippet : snippets) {
      if (!snippet.contains("<em>")) {
        return false;
      }
    }
    return true;
  }

  /** Whether the hits, the total and the facets can all be of one set of matches. */
  private static boolean areCountsConsistent(SearchAnswer answer) {
    List<Bucket> sources = answer.sources();
    long inSources = answer.inOtherSources();
    for (int i = 0; i < sources.size(); i++) {
      if (i == Page.SOURCES || (i > 0 && !sources.get(i - 1).precedes(sources.get(i)))) {
        return false;
      }
      inSources += sources.get(i).count();
    }
    long dated = 0;
    for (Bucket year : answer.years()) {
      dated += year.count();
    }
    return answer.hits().size() == Math.min(TextQuery.TOP, answer.total())
        && inSources == answer.total()
        && dated <= answer.total();
  }

  private boolean isCoverageConsistent(SearchAnswer answer) {
    SearchAnswer.Coverage coverage = answer.coverage();
    if (coverage == null) {
      return false;
    }
    try {
      BitSet covered = shardsIn(coverage.covered());
      BitSet others = shardsIn(coverage.missing());
      boolean partial = !others.isEmpty();
      others.flip(0, shards);
      return covered.equals(others)
          && coverage.partial() == partial
          && answer.timedOut() == partial
          && answer.successful() == covered.cardinality()
          && answer.failed() == shards - answer.successful()
          && areAllIn(covered, answer.hits());
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      return false;
    }
  }

  private static boolean areAllIn(BitSet shards, List<Hit> hits) {
    for (Hit hit : hits) {
      if (!shards.get(hit.shard())) {
        return false;
      }
    }
    return true;
  }

  /** Reads a list such as {@code 0-411,413}. */
  private BitSet shardsIn(String ranges) {
    var set = new BitSet(shards);
    for (String range : ranges.isEmpty() ? new String[0] : ranges.split(",", -1)) {
      int dash = range.indexOf('-');
      int last = Integer.parseInt(range.substring(dash + 1));
      int first = dash < 0 ? last : Integer.parseInt(range.substring(0, dash));
      set.set(first, Objects.checkIndex(last, shards) + 1);
    }
    return set;
  }
}
