package quillstone.bench.testing;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.Term;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.queryparser.classic.QueryParser;
import org.apache.lucene.queryparser.simple.SimpleQueryParser;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.QueryBuilder;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;

/** Reads the queries that the driver sends, with Lucene's own parsers. */
final class PlainQueries {
  static final Analyzer ANALYZER = Analyzers.of(Mapping.Analysis.FOLDED);

  private static final QueryBuilder TEXT = new QueryBuilder(ANALYZER);

  private PlainQueries() {}

  static Query parse(JsonNode json) {
    if (json.isEmpty()) {
      return MatchNoDocsQuery.INSTANCE;
    }
    String type = json.fieldNames().next();
    JsonNode body = json.get(type);
    String field = body.fieldNames().next();
    return switch (type) {
      case "multi_match" -> overFields(body, 0, each -> match(each, body, body.has("type")));
      case "match", "match_phrase" -> match(field, body.get(field), type.equals("match_phrase"));
      case "query_string" -> queryString(body);
      case "simple_query_string" -> simpleQueryString(body);
      case "bool" -> bool(body);
      case "term" -> new TermQuery(new Term(field, body.get(field).asText()));
      case "range" ->
          LongPoint.newRangeQuery(
              field,
              millis(body.at("/published/gte").asText()),
              millis(body.at("/published/lte").asText()));
      default -> throw new IllegalArgumentException(type);
    };
  }

  static long millis(String date) {
    return TimeUnit.DAYS.toMillis(LocalDate.parse(date).toEpochDay());
  }

  private static Query match(String field, JsonNode match, boolean phrase) {
    String words = match.get("query").asText();
    return phrase
        ? TEXT.createPhraseQuery(field, words, match.path("slop").asInt())
        : TEXT.createBooleanQuery(field, words, match.has("operator") ? Occur.MUST : Occur.SHOULD);
  }

  private static Query queryString(JsonNode clause) {
    Occur occur = defaultOperator(clause);
    var parser =
        new QueryParser("", ANALYZER) {
          @Override
          protected Query getFieldQuery(String none, String text, boolean quoted) {
            return overFields(clause, 0, field -> TEXT.createBooleanQuery(field, text, occur));
          }

          @Override
          protected Query getFieldQuery(String none, String text, int slop) {
            return overFields(clause, 0, field -> TEXT.createPhraseQuery(field, text, slop));
          }

          @Override
          protected Query getPrefixQuery(String none, String text) {
            return overFields(clause, 0, field -> new PrefixQuery(new Term(field, text)));
          }
        };
    parser.setDefaultOperator(
        occur == Occur.MUST ? QueryParser.AND_OPERATOR : QueryParser.OR_OPERATOR);
    try {
      return parser.parse(clause.get("query").asText());
    } catch (ParseException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private static Query simpleQueryString(JsonNode clause) {
    var parser =
        new SimpleQueryParser(ANALYZER, Map.of()) {
          @Override
          protected Query newDefaultQuery(String text) {
            return overFields(clause, 1, field -> TEXT.createBooleanQuery(field, text));
          }

          @Override
          protected Query newPhraseQuery(String text, int slop) {
            return overFields(clause, 0, field -> TEXT.createPhraseQuery(field, text, slop));
          }

          @Override
          protected Query newPrefixQuery(String text) {
            return overFields(clause, 1, field -> new PrefixQuery(new Term(field, text)));
          }
        };
    parser.setDefaultOperator(defaultOperator(clause));
    return parser.parse(clause.get("query").asText());
  }

  private static Occur defaultOperator(JsonNode clause) {
    return clause.has("default_operator") ? Occur.MUST : Occur.SHOULD;
  }

  private static Query overFields(JsonNode clause, float tie, Function<String, Query> inField) {
    List<Query> each =
        clause
            .get("fields")
            .valueStream()
            .map(JsonNode::asText)
            .map(
                field ->
                    field.equals("title^2")
                        ? new BoostQuery(inField.apply("title"), 2)
                        : inField.apply(field))
            .toList();
    return new DisjunctionMaxQuery(each, tie);
  }

  private static Query bool(JsonNode bool) {
    var query = new BooleanQuery.Builder();
    for (Occur occur : Occur.values()) {
      bool.path(occur.name().toLowerCase(Locale.ROOT)).forEach(c -> query.add(parse(c), occur));
    }
    return query.setMinimumNumberShouldMatch(bool.path("minimum_should_match").asInt()).build();
  }
}
