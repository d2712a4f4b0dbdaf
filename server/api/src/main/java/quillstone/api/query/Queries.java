package quillstone.api.query;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.http.Values;
import quillstone.model.search.LuceneRewrite;
import quillstone.model.search.Query;

/** Ways of combining queries. */
final class Queries {
  static final Query ALL = new Query.MatchAll();
  static final Query NONE = new Query.MatchNone();
  static final int MAX_BOOST = 1_000_000;

  /** It is tried only at the first of a run of spaces. */
  private static final Pattern SPACED_SIGN = Pattern.compile("(?:(?<!\\s)\\s++)?<\\s*+");

  private Queries() {}

  static @Nullable String minimumOf(Values options) {
    return QueryLimits.shortOption(options, "minimum_should_match");
  }

  static Query boosted(Query query, float boost) {
    return boost == 1 ? query : new Query.Boost(query, boost);
  }

  /** All of the clauses, or any of them. */
  static Query joined(List<Query> clauses, boolean all) {
    if (clauses.size() == 1) {
      return clauses.getFirst();
    }
    return all
        ? new Query.Bool(clauses, List.of(), List.of(), List.of(), 0)
        : new Query.Bool(List.of(), clauses, List.of(), List.of(), 0);
  }

  /** Any of the clauses, with a score of 1. */
  static Query anyOf(List<Query> clauses) {
    return clauses.isEmpty() ? NONE : new Query.ConstantScore(joined(clauses, false));
  }

  static Query bestOf(List<Query> clauses, float tieBreaker) {
    return clauses.size() == 1 ? clauses.getFirst() : new Query.DisMax(clauses, tieBreaker);
  }

  /** The query as a part of what one of Lucene's parsers builds, where null is no clause. */
  static org.apache.lucene.search.@Nullable Query embed(@Nullable Query query) {
    return query == null ? null : LuceneRewrite.embed(query);
  }

  /** Applies {@code minimum_should_match} to a Boolean query, and leaves any other alone. */
  static Query withMinimum(Query query, @Nullable String spec) {
    if (spec == null || !(query instanceof Query.Bool bool)) {
      return query;
    }
    int minimum = Math.clamp(minimum(bool.should().size(), spec), 0, Integer.MAX_VALUE);
    return new Query.Bool(bool.must(), bool.should(), bool.filter(), bool.mustNot(), minimum);
  }

  /** Works out a spec such as 2, -1, 75% or {@code 2<-25% 9<-3} for this many clauses. */
  private static long minimum(int clauses, String spec) {
    try {
      if (!spec.contains("<")) {
        return plainMinimum(clauses, spec.trim());
      }
      long minimum = clauses;
      for (String condition : SPACED_SIGN.matcher(spec.trim()).replaceAll("<").split(" +", -1)) {
        String[] sides = condition.split("<", 2);
        if (clauses <= Integer.parseInt(sides[0])) {
          break;
        }
        minimum = plainMinimum(clauses, sides.length == 2 ? sides[1] : "");
      }
      return minimum;
    } catch (NumberFormatException e) {
      throw ApiException.badRequest(
          "[minimum_should_match] must be like 2, -1, 75% or 3<90%, not [" + spec + "]");
    }
  }

  private static long plainMinimum(int clauses, String spec) {
    boolean percent = spec.endsWith("%");
    long number = Integer.parseInt(spec, 0, spec.length() - (percent ? 1 : 0), 10);
    long count = percent ? clauses * number / 100 : number;
    return number < 0 ? clauses + count : count;
  }
}
