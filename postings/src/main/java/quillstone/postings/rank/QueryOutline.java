package quillstone.postings.rank;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quillstone.model.search.Query;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.segment.Word;

/** A first walk over a query, which decides whether it is ranked here and lists its words. */
final class QueryOutline {
  static final int MAX_DEPTH = 8;

  /** Each leaf's pass may probe every other, so a very long query is better left to Lucene. */
  private static final int MAX_LEAVES = 128;

  private final FieldNumbers fields;
  private final int segments;
  private final Map<Query.Term, Lookup> lookups = new HashMap<>();
  private int leaves;
  private boolean scoresText;

  QueryOutline(FieldNumbers fields, int segments) {
    this.fields = fields;
    this.segments = segments;
  }

  /** Without a scoring text, all matches would tie and no bound could pass over any. */
  boolean accepts(Query query) {
    return visit(query, true, 0) && leaves <= MAX_LEAVES && (scoresText || leaves == 0);
  }

  Lookup[] lookups() {
    return lookups.values().toArray(Lookup[]::new);
  }

  Lookup lookup(String field, String text) {
    return lookups.computeIfAbsent(
        new Query.Term(field, text), _ -> new Lookup(Word.of(fields.of(field), text), segments));
  }

  private boolean visit(Query query, boolean scoring, int depth) {
    if (depth > MAX_DEPTH) {
      return false;
    }
    return switch (query) {
      case Query.Term(String field, String text) -> words(field, List.of(text), scoring);
      case Query.Terms(String field, List<String> texts) -> words(field, texts, false);
      case Query.Phrase phrase -> isExact(phrase) && words(phrase.field(), phrase.terms(), scoring);
      case Query.Range range ->
          ++leaves <= MAX_LEAVES && fields.isNumeric(fields.of(range.field()));
      case Query.Bool bool ->
          visit(bool.must(), scoring, depth)
              && visit(bool.should(), scoring, depth)
              && visit(bool.filter(), false, depth)
              && visit(bool.mustNot(), false, depth);
      case Query.DisMax(List<Query> clauses, float tie) ->
          tie >= 0 && tie <= 1 && visit(clauses, scoring, depth);
      case Query.Boost(Query inner, float boost) ->
          isModerate(boost) && visit(inner, scoring && boost > 0, depth + 1);
      case Query.ConstantScore(Query inner) ->
          (!scoring || inner instanceof Query.Term) && visit(inner, false, depth + 1);
      case Query.MatchNone _ -> true;
      case Query.TermRange _, Query.Wildcard _, Query.Ids _, Query.Exists _, Query.MatchAll _ ->
          false;
    };
  }

  private boolean visit(List<Query> clauses, boolean scoring, int depth) {
    for (Query clause : clauses) {
      if (!visit(clause, scoring, depth + 1)) {
        return false;
      }
    }
    return true;
  }

  private boolean words(String name, List<String> texts, boolean scoring) {
    int field = fields.of(name);
    leaves += texts.size();
    if (leaves > MAX_LEAVES || !(fields.isText(field) || fields.isKeyword(field))) {
      return false;
    }
    scoresText |= scoring && fields.isText(field);
    for (String text : texts) {
      var _ = lookup(name, text);
    }
    return true;
  }

  private boolean isExact(Query.Phrase phrase) {
    List<Integer> positions = phrase.positions();
    for (int i = 1; i < positions.size(); i++) {
      if (positions.get(i) <= positions.get(i - 1)) {
        return false;
      }
    }
    return phrase.slop() == 0 && fields.isText(fields.of(phrase.field()));
  }

  /** Nested to any allowed depth, such boosts neither overflow a float nor leave it subnormal. */
  private static boolean isModerate(float boost) {
    return boost == 0 || (boost >= 1e-3f && boost <= 1e3f);
  }
}
