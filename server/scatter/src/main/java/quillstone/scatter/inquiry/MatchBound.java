package quillstone.scatter.inquiry;

import java.util.List;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;

/** The most documents that a query can match, by its terms' counts. Those may be a minute old. */
final class MatchBound {
  private static final double UNKNOWN = Double.POSITIVE_INFINITY;

  /** With no more pages of matches than this, a pilot would seldom find a floor. */
  private static final int FEW_PAGES = 2;

  private static final double RARE_SHARE = 0.001;

  private MatchBound() {}

  /** Whether its words are so rare that all its matches may as well be sent. */
  static boolean isRare(Search search, Statistics statistics) {
    if (!search.sort().isEmpty() || search.limit() == 0) {
      return false;
    }
    long documents = 0;
    for (Statistics.Field field : statistics.fields().values()) {
      documents = Math.max(documents, field.documents());
    }
    return of(search.query(), statistics)
        <= Math.min(FEW_PAGES * search.limit(), RARE_SHARE * documents);
  }

  /** The statistics must have every scored term that any document holds. */
  static double of(Query query, Statistics statistics) {
    return switch (query) {
      case Query.Term term -> statistics.documentFrequencies().getOrDefault(term, 0L);
      case Query.Phrase phrase -> {
        double least = UNKNOWN;
        for (String text : phrase.terms()) {
          least = Math.min(least, of(new Query.Term(phrase.field(), text), statistics));
        }
        yield least;
      }
      case Query.Bool bool -> of(bool, statistics);
      case Query.DisMax best -> sum(best.clauses(), statistics);
      case Query.Boost boost -> of(boost.query(), statistics);
      case Query.Ids ids -> ids.ids().size();
      case Query.MatchNone _, Query.LaterTerms _ -> 0;
      case Query.ConstantScore _,
          Query.Terms _,
          Query.Range _,
          Query.TermRange _,
          Query.Wildcard _,
          Query.Ranges _,
          Query.Proximity _,
          Query.Regexp _,
          Query.Fuzzy _,
          Query.LaterFields _,
          Query.HashedIds _,
          Query.Draft _,
          Query.Exists _,
          Query.MatchAll _ ->
          UNKNOWN;
    };
  }

  private static double of(Query.Bool bool, Statistics statistics) {
    boolean needsOptional =
        bool.minimumShouldMatch() > 0 || (bool.must().isEmpty() && bool.filter().isEmpty());
    double least = needsOptional ? sum(bool.should(), statistics) : UNKNOWN;
    for (Query clause : bool.must()) {
      least = Math.min(least, of(clause, statistics));
    }
    return least;
  }

  private static double sum(List<Query> clauses, Statistics statistics) {
    double sum = 0;
    for (Query clause : clauses) {
      sum += of(clause, statistics);
    }
    return sum;
  }
}
