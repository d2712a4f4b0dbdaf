package quillstone.scatter.inquiry;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;
import quillstone.model.search.Query;

/** Describes a query by its clauses and fields, with none of its words, ids or values. */
final class QueryShape {
  /** The log keeps only the start of a long line. */
  private static final int MAX_CLAUSES = 16;

  private QueryShape() {}

  static String of(Query query) {
    return switch (query) {
      case Query.Term term -> "term(" + term.field() + ")";
      case Query.Phrase phrase -> "phrase(" + phrase.field() + ", " + phrase.terms().size() + ")";
      case Query.Terms terms -> "terms(" + terms.field() + ", " + terms.texts().size() + ")";
      case Query.Range range -> "range(" + range.field() + ")";
      case Query.TermRange range -> "range(" + range.field() + ")";
      case Query.Wildcard wildcard -> "wildcard(" + wildcard.field() + ")";
      case Query.Ids ids -> "ids(" + ids.ids().size() + ")";
      case Query.Ranges ranges -> "ranges(" + ranges.field() + ", " + ranges.mins().size() + ")";
      case Query.Regexp regexp -> "regexp(" + regexp.field() + ")";
      case Query.Proximity near -> (near.spans() ? "spans(" : "intervals(") + near.field() + ")";
      case Query.Fuzzy fuzzy -> "fuzzy(" + fuzzy.pattern().field() + ")";
      case Query.LaterFields _ -> "later_fields";
      case Query.LaterTerms _ -> "later_terms";
      case Query.HashedIds _ -> "slice";
      case Query.Draft _ -> "draft";
      case Query.Exists _ -> "exists";
      case Query.MatchAll _ -> "match_all";
      case Query.MatchNone _ -> "match_none";
      case Query.Boost boost -> of(boost.query());
      case Query.ConstantScore constant -> of(constant.query());
      case Query.DisMax best -> list("dis_max", best.clauses());
      case Query.Bool bool ->
          Stream.of(
                  list("must", bool.must()),
                  list("should", bool.should()),
                  list("filter", bool.filter()),
                  list("must_not", bool.mustNot()))
              .filter(part -> !part.isEmpty())
              .collect(joining(" ", "bool(", ")"));
    };
  }

  private static String list(String name, List<Query> clauses) {
    if (clauses.isEmpty()) {
      return "";
    }
    String end = clauses.size() > MAX_CLAUSES ? ", " + clauses.size() + " in all]" : "]";
    return clauses.stream()
        .limit(MAX_CLAUSES)
        .map(QueryShape::of)
        .collect(joining(", ", name + "[", end));
  }
}
