package quillstone.search;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Task;

/**
 * Searches that are likely to cost about the same, and can wait about as long. There are some
 * thousands of kinds at most.
 *
 * @param features a bit for each thing that makes a search dearer
 * @param terms how many, as a power of 2
 * @param shards how many, as a power of 4
 * @param patience the seconds left, as a power of 8
 */
record SearchKind(int features, int terms, int shards, int patience) {
  private static final int MEASURES = 1;
  private static final int POSITIONS = 2;
  private static final int VISITS_ALL = 4;
  private static final int READS_BODIES = 8;
  private static final int SLOP = 16;
  private static final int EXPANDS = 32;
  private static final int TALLIES = 64;

  /** Up to 63 terms. */
  private static final int PLAIN_TERMS = 6;

  /** From 32 terms. */
  private static final int WORDY_TERMS = 6;

  static SearchKind of(Task task, int shards, long remainingNanos) {
    var census = new Census();
    switch (task) {
      case Task.Measure(List<Query.Term> terms) -> census.add(terms.size(), MEASURES);
      case Task.Rank rank -> census.count(rank.search());
      case Task.Read read -> census.add(read.keys().size(), READS_BODIES);
      case Task.Expand expand -> census.add(expand.size(), MEASURES | EXPANDS);
      case Task.Tally _ -> census.add(0, TALLIES);
    }
    return new SearchKind(
        census.features,
        bits(census.terms),
        bits(shards) / 2,
        Math.ceilDiv(bits(Math.max(0, remainingNanos) / SECONDS.toNanos(1)), 3));
  }

  boolean measures() {
    return features == MEASURES;
  }

  /** Whether it is known to be cheap as a rule, before any of it has been tried. */
  boolean isPlain() {
    return measures() || terms <= PLAIN_TERMS;
  }

  /** Whether it has as many terms as a paragraph. */
  boolean isWordy() {
    return terms >= WORDY_TERMS;
  }

  private static int bits(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }

  private static final class Census {
    int features;
    int terms;

    void add(int more, int feature) {
      terms += more;
      features |= feature;
    }

    void count(Search search) {
      boolean visitsAll =
          !search.sort().isEmpty() || !search.facets().isEmpty() || search.countUpTo() > 0;
      add(0, visitsAll ? VISITS_ALL : 0);
      add(0, search.fetch().highlights().isEmpty() ? 0 : READS_BODIES);
      count(search.query());
    }

    void count(Query query) {
      switch (query) {
        case Query.Term _,
            Query.Range _,
            Query.Exists _,
            Query.LaterFields _,
            Query.MatchAll _,
            Query.MatchNone _ ->
            add(1, 0);
        case Query.Bool bool -> {
          count(bool.must());
          count(bool.should());
          count(bool.filter());
          count(bool.mustNot());
        }
        case Query.DisMax best -> count(best.clauses());
        case Query.Boost boost -> count(boost.query());
        case Query.ConstantScore constant -> count(constant.query());
        case Query.Phrase phrase ->
            add(phrase.terms().size(), phrase.slop() > 0 ? SLOP : POSITIONS);
        case Query.Terms any -> add(any.texts().size(), 0);
        case Query.Ids ids -> add(ids.ids().size(), 0);
        case Query.Proximity near -> {
          add(0, POSITIONS | SLOP);
          count(ProximityRule.wordsOf(near.rule()));
        }
        case Query.Wildcard _,
            Query.Regexp _,
            Query.Fuzzy _,
            Query.TermRange _,
            Query.Ranges _,
            Query.HashedIds _,
            Query.LaterTerms _,
            Query.Draft _ ->
            add(1, EXPANDS);
      }
    }

    void count(List<Query> clauses) {
      for (Query clause : clauses) {
        count(clause);
      }
    }
  }
}
