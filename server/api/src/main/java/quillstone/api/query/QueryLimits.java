package quillstone.api.query;

import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.QueryVisitor;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.http.Values;
import quillstone.model.search.LuceneRewrite;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;

/** Bounds a query, which every shard will have to run. */
final class QueryLimits {
  private static final int MAX_DEPTH = 64;
  private static final int MAX_TEXT_CHARS = 32_000;

  private static final int MAX_OPTION_CHARS = 256;
  private static final int MAX_NESTING_SIGNS = 256;

  /** Each is looked up in the dictionary of every segment of every shard. */
  private static final int MAX_WILDCARDS = 256;

  /** What fuzzy terms and the ends of phrases may come to: 50 terms for each of those. */
  private static final int MAX_DRAFT_TERMS = 50 * MAX_WILDCARDS;

  /** Far from the overflow of a float, however many clauses add up. */
  private static final double MAX_TOTAL_BOOST = 1e18;

  private int wildcards;
  private int draftTerms;

  /** The query that is built, in the form that shards score, unless it is past a limit. */
  static Query normalized(Supplier<Query> build) {
    return new QueryLimits().next(build);
  }

  /** For one that no shard runs, and that nothing is scored by. */
  static Query asBuilt(Supplier<Query> build) {
    try {
      return build.get();
    } catch (IndexSearcher.TooManyClauses _) {
      throw tooManyClauses();
    }
  }

  /** As {@link #normalized}, for one of several queries, which share the limits on patterns. */
  Query next(Supplier<Query> build) {
    try {
      Query query = build.get();
      check(query, 0, 1);
      return LuceneRewrite.of(query);
    } catch (IndexSearcher.TooManyClauses _) {
      throw tooManyClauses();
    }
  }

  static ApiException tooManyClauses() {
    return new ApiException(
        400,
        "too_many_clauses",
        "a query may have at most " + IndexSearcher.getMaxClauseCount() + " terms and clauses");
  }

  /** An option that is read again for each field, or null if it is absent. */
  static @Nullable String shortOption(Values options, String name) {
    String text = options.text(name);
    if (text != null && text.length() > MAX_OPTION_CHARS) {
      throw ApiException.badRequest(
          options.describe(name) + " may have at most " + MAX_OPTION_CHARS + " characters");
    }
    return text;
  }

  /**
   * Refuses a query string that is too much for Lucene's parsers.
   *
   * @param nestingSigns characters at which the parser may recurse, before there is a query whose
   *     depth can be measured
   */
  static String checkedText(String text, String nestingSigns) {
    if (text.length() > MAX_TEXT_CHARS || count(text, nestingSigns) > MAX_NESTING_SIGNS) {
      throw ApiException.badRequest(
          "a query string may have at most %d characters and %d of the signs [%s]"
              .formatted(MAX_TEXT_CHARS, MAX_NESTING_SIGNS, nestingSigns));
    }
    return text;
  }

  private static int count(String text, String signs) {
    int count = 0;
    for (int i = 0; i < text.length(); i++) {
      count += signs.indexOf(text.charAt(i)) < 0 ? 0 : 1;
    }
    return count;
  }

  /** What one of Lucene's parsers built. Operators that alternate nest with no parentheses. */
  static Query checkedParse(org.apache.lucene.search.Query parsed) {
    parsed.visit(new DepthCheck(0));
    return LuceneRewrite.fromLucene(parsed);
  }

  private static void checkDepth(int depth) {
    if (depth > MAX_DEPTH) {
      throw ApiException.badRequest("a query may nest at most " + MAX_DEPTH + " deep");
    }
  }

  private void check(Query query, int depth, double boost) {
    checkDepth(depth);
    if (boost > MAX_TOTAL_BOOST) {
      throw ApiException.badRequest("boosts may multiply to at most " + MAX_TOTAL_BOOST);
    }
    if (query instanceof Query.Wildcard
        || query instanceof Query.Regexp
        || query instanceof Query.Fuzzy
        || query instanceof Query.TermRange
        || query instanceof Query.Ranges) {
      countWildcard();
    }
    switch (query) {
      case Query.Proximity near -> checkAll(ProximityRule.wordsOf(near.rule()), depth, boost);
      case Query.Draft(QueryDraft.OpenProximity(Query.Proximity near)) -> check(near, depth, boost);
      case Query.Draft(QueryDraft draft) -> checkDraft(draft);
      case Query.Bool bool -> {
        checkAll(bool.must(), depth, boost);
        checkAll(bool.should(), depth, boost);
        checkAll(bool.filter(), depth, boost);
        checkAll(bool.mustNot(), depth, boost);
      }
      case Query.DisMax disMax -> checkAll(disMax.clauses(), depth, boost);
      case Query.Boost(Query inner, float factor) ->
          check(inner, depth + 1, boost * Math.max(1, factor));
      case Query.ConstantScore(Query inner) -> check(inner, depth + 1, boost);
      default -> {}
    }
  }

  private void countWildcard() {
    if (++wildcards > MAX_WILDCARDS) {
      throw ApiException.badRequest(
          "a query may have at most %d prefixes, wildcards, fuzzy terms and ranges of terms"
              .formatted(MAX_WILDCARDS));
    }
  }

  private void checkDraft(QueryDraft draft) {
    if (!QueryDraft.patternsOf(draft).isEmpty()) {
      countWildcard();
    }
    draftTerms += QueryDraft.sizeOf(draft);
    if (draftTerms > MAX_DRAFT_TERMS) {
      throw ApiException.badRequest(
          "a query may stand for at most %d terms: lower [max_expansions], or name fewer fields"
              .formatted(MAX_DRAFT_TERMS));
    }
  }

  private void checkAll(List<Query> clauses, int depth, double boost) {
    for (int i = 0; i < clauses.size(); i++) {
      check(clauses.get(i), depth + 1, boost);
    }
  }

  private static final class DepthCheck extends QueryVisitor {
    private final int steps;

    DepthCheck(int steps) {
      this.steps = steps;
    }

    @Override
    public QueryVisitor getSubVisitor(Occur occur, org.apache.lucene.search.Query parent) {
      // A Boolean query takes up to two steps to reach a clause.
      checkDepth(steps / 2);
      return new DepthCheck(steps + 1);
    }
  }
}
