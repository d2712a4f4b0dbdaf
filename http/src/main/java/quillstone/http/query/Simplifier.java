package quillstone.http.query;

import static quillstone.http.query.Queries.NONE;

import java.util.ArrayList;
import java.util.List;
import quillstone.http.server.ApiException;
import quillstone.model.search.Query;

/** Drops what cannot affect a query's matches or scores, and holds the query to the limits. */
final class Simplifier {
  static final int MAX_CLAUSES = 1024;
  static final int MAX_DEPTH = 64;

  /** Each is looked up in the dictionary of every segment of every shard. */
  private static final int MAX_WILDCARDS = 64;

  /** Far from the overflow of a float, however many clauses add up. */
  private static final double MAX_TOTAL_BOOST = 1e18;

  private int clauses;
  private int wildcards;

  private Simplifier() {}

  static Query simplify(Query query) {
    return new Simplifier().visit(query, 0, 1);
  }

  static ApiException tooManyClauses() {
    return new ApiException(
        400, "too_many_clauses", "a query may have at most " + MAX_CLAUSES + " terms and clauses");
  }

  static void checkDepth(int depth) {
    if (depth > MAX_DEPTH) {
      throw ApiException.badRequest("a query may nest at most " + MAX_DEPTH + " deep");
    }
  }

  private Query visit(Query query, int depth, double boost) {
    checkDepth(depth);
    return switch (query) {
      case Query.Bool bool -> bool(bool, depth + 1, boost);
      case Query.DisMax(List<Query> options, float tieBreaker) -> {
        List<Query> kept = possible(options, depth + 1, boost);
        yield kept.isEmpty() ? NONE : Queries.bestOf(kept, tieBreaker);
      }
      case Query.Boost(Query inner, float factor) -> {
        double total = boost * Math.max(1, factor);
        if (total > MAX_TOTAL_BOOST) {
          throw ApiException.badRequest("boosts may multiply to at most " + MAX_TOTAL_BOOST);
        }
        Query kept = visit(inner, depth + 1, total);
        yield kept instanceof Query.MatchNone ? NONE : Queries.boosted(kept, factor);
      }
      case Query.ConstantScore(Query inner) -> {
        Query kept = visit(inner, depth + 1, boost);
        yield kept instanceof Query.MatchNone ? NONE : new Query.ConstantScore(unscored(kept));
      }
      case Query.MatchNone _ -> query;
      case Query.Wildcard _ -> {
        if (++wildcards > MAX_WILDCARDS) {
          throw ApiException.badRequest(
              "a query may have at most " + MAX_WILDCARDS + " prefixes and wildcards");
        }
        yield counted(query);
      }
      case Query.Term _,
          Query.Phrase _,
          Query.Terms _,
          Query.Range _,
          Query.Ids _,
          Query.Exists _,
          Query.MatchAll _ ->
          counted(query);
    };
  }

  private Query counted(Query leaf) {
    if (++clauses > MAX_CLAUSES) {
      throw tooManyClauses();
    }
    return leaf;
  }

  private Query bool(Query.Bool bool, int depth, double boost) {
    List<Query> must = possible(bool.must(), depth, boost);
    List<Query> should = possible(bool.should(), depth, boost);
    List<Query> filter = possible(bool.filter(), depth, boost);
    List<Query> mustNot = possible(bool.mustNot(), depth, boost);
    filter.replaceAll(Simplifier::unscored);
    mustNot.replaceAll(Simplifier::unscored);
    int minimum = bool.minimumShouldMatch();
    int positive = must.size() + should.size() + filter.size();
    if (must.size() < bool.must().size()
        || filter.size() < bool.filter().size()
        || should.size() < minimum
        || positive == 0) {
      return NONE;
    }
    if (positive == 1 && filter.isEmpty() && mustNot.isEmpty()) {
      return must.isEmpty() ? should.getFirst() : must.getFirst();
    }
    return new Query.Bool(must, should, filter, mustNot, minimum);
  }

  /** The clauses, simplified, without those that match nothing. */
  private List<Query> possible(List<Query> queries, int depth, double boost) {
    var kept = new ArrayList<Query>(queries.size());
    for (Query query : queries) {
      Query simple = visit(query, depth, boost);
      if (!(simple instanceof Query.MatchNone)) {
        kept.add(simple);
      }
    }
    return kept;
  }

  private static Query unscored(Query query) {
    return switch (query) {
      case Query.Boost boost -> unscored(boost.query());
      case Query.ConstantScore constant -> constant.query();
      default -> query;
    };
  }
}
