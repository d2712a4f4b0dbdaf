package quillstone.api.query;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.queries.intervals.Intervals;
import org.apache.lucene.search.IndexSearcher;
import quillstone.analysis.InvalidValueException;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.Readings;
import quillstone.model.search.LuceneIntervals;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.AnyOf;
import quillstone.model.search.ProximityRule.Near;
import quillstone.model.search.ProximityRule.Order;
import quillstone.model.search.ProximityRule.Widened;
import quillstone.model.search.ProximityRule.Word;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;

/** What {@code intervals}, the span queries and a search box's connectors share. */
final class ProximityRules {
  private ProximityRules() {}

  static Query intervals(Field field, ProximityRule rule) {
    requirePositions(field);
    List<Query> words = ProximityRule.wordsOf(rule);
    try {
      var _ =
          new LuceneIntervals(word -> Intervals.term(Integer.toString(words.indexOf(word))))
              .of(rule);
    } catch (IllegalArgumentException | IndexSearcher.TooManyClauses _) {
      if (Readings.hasThird(field) && isRow(rule)) {
        return sloppy(field, rule, 0);
      }
      throw new ApiException(
          400,
          "too_many_clauses",
          "a proximity query has too many ways to match: give fewer alternatives of several words, and fewer parts that may not overlap");
    }
    return query(field, rule);
  }

  /** A row of words and choices as a phrase, for a field of the third reading. */
  static Query sloppy(Field field, ProximityRule row, int slop) {
    return query(field, new Near(List.of(row), Order.SLOPPY, slop));
  }

  private static boolean isRow(ProximityRule rule) {
    return switch (rule) {
          case Word _, AnyOf _, Widened _ -> true;
          case Near(_, Order order, int gaps) ->
              gaps == 0 && (order == Order.ORDERED || order == Order.SLOPPY);
          default -> false;
        }
        && ProximityRule.partsOf(rule).stream().allMatch(ProximityRules::isRow);
  }

  /** Any rule but one of spans, with no check of its size. */
  static Query query(Field field, ProximityRule rule) {
    var query = new Query.Proximity(field.name(), rule, /* spans= */ false, 0);
    return ProximityRule.wordsOf(rule).stream().anyMatch(Query.Draft.class::isInstance)
        ? new Query.Draft(new QueryDraft.OpenProximity(query))
        : query;
  }

  static Query spans(Field field, ProximityRule rule) {
    requirePositions(field);
    return new Query.Draft(
        new QueryDraft.OpenProximity(
            new Query.Proximity(field.name(), rule, /* spans= */ true, 0)));
  }

  static void requirePositions(Field field) {
    if (field.type() != Mapping.Type.TEXT) {
      throw new InvalidValueException("only a text field knows how near its words are");
    }
    if (field.distinctTerms()) {
      throw new InvalidValueException("its [index_options] is [docs], so it knows no phrases");
    }
  }

  /** The rule for what {@link TextQueries} makes of a word, a prefix or a phrase. */
  static ProximityRule of(Field field, Query words) {
    return switch (words) {
      case Query.Phrase phrase ->
          row(
              field,
              phrase.terms().stream().<Query>map(it -> new Query.Term(phrase.field(), it)).toList(),
              phrase.positions());
      case Query.Proximity row -> row.rule();
      case Query.Bool all when !all.must().isEmpty() ->
          near(each(field, all.must()), Order.ORDERED, 0);
      case Query.Bool any -> anyOf(each(field, any.should()));
      case Query.DisMax any -> anyOf(each(field, any.clauses()));
      case Query.ConstantScore(Query inner) -> of(field, inner);
      case Query.Wildcard any when any.pattern().equals("*") ->
          throw ApiException.badRequest("a proximity query cannot look for any word at all");
      case Query.MatchNone _ -> nothing(field);
      default -> new Word(words);
    };
  }

  static ProximityRule nothing(Field field) {
    return new Word(new Query.Terms(field.name(), List.of()));
  }

  static ProximityRule near(List<ProximityRule> parts, Order order, int maxGaps) {
    return parts.size() == 1 ? parts.getFirst() : new Near(parts, order, maxGaps);
  }

  static ProximityRule anyOf(List<ProximityRule> parts) {
    return parts.size() == 1 ? parts.getFirst() : new AnyOf(parts);
  }

  /** The rule, with the places of so many stop words before it. */
  static ProximityRule after(int skipped, ProximityRule rule) {
    return skipped > 0 ? new Widened(rule, skipped, 0) : rule;
  }

  private static List<ProximityRule> each(Field field, List<Query> queries) {
    return queries.stream().map(query -> of(field, query)).toList();
  }

  /** The words at these positions. */
  static ProximityRule row(Field field, List<Query> words, List<Integer> positions) {
    var parts = new ArrayList<ProximityRule>();
    for (int i = 0; i < positions.size(); i++) {
      ProximityRule word = of(field, words.get(i));
      parts.add(after(i == 0 ? 0 : positions.get(i) - positions.get(i - 1) - 1, word));
    }
    return near(parts, Order.ORDERED, 0);
  }
}
