package quillstone.http.query;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.QueryVisitor;
import org.jspecify.annotations.Nullable;
import quillstone.http.server.ApiException;
import quillstone.model.search.Query;

/** One of our queries, as a leaf of the Boolean structure that Lucene's parsers build. */
final class Embedded extends org.apache.lucene.search.Query {
  private static final int MAX_CHARS = 32_000;

  /** Lucene's parsers recurse at each, before there is a query whose depth can be measured. */
  private static final int MAX_PARENTHESES = 512;

  private final Query query;

  private Embedded(Query query) {
    this.query = query;
  }

  /** Refuses text that is too much for Lucene's parsers. */
  static String checked(String text) {
    if (text.length() > MAX_CHARS || text.chars().filter(c -> c == '(').count() > MAX_PARENTHESES) {
      throw ApiException.badRequest(
          "a query string may have at most %d characters and %d pairs of parentheses"
              .formatted(MAX_CHARS, MAX_PARENTHESES));
    }
    return text;
  }

  /** A list of words stays open to the parser, which joins it with the clauses around it. */
  static org.apache.lucene.search.@Nullable Query wrap(@Nullable Query query) {
    if (!(query instanceof Query.Bool words)) {
      return query == null ? null : new Embedded(query);
    }
    var builder = new BooleanQuery.Builder();
    words.must().forEach(word -> builder.add(new Embedded(word), Occur.MUST));
    words.should().forEach(word -> builder.add(new Embedded(word), Occur.SHOULD));
    return builder.build();
  }

  static Query unwrap(org.apache.lucene.search.Query parsed) {
    return unwrap(parsed, 0);
  }

  private static Query unwrap(org.apache.lucene.search.Query parsed, int depth) {
    Simplifier.checkDepth(depth);
    return switch (parsed) {
      case Embedded embedded -> embedded.query;
      case BoostQuery boost ->
          new Query.Boost(unwrap(boost.getQuery(), depth + 1), boost.getBoost());
      case BooleanQuery bool when bool.clauses().isEmpty() -> Queries.NONE;
      case BooleanQuery bool ->
          Queries.allowingPureNegative(
              new Query.Bool(
                  clauses(bool, Occur.MUST, depth),
                  clauses(bool, Occur.SHOULD, depth),
                  List.of(),
                  clauses(bool, Occur.MUST_NOT, depth),
                  0));
      case MatchAllDocsQuery _ -> Queries.ALL;
      case MatchNoDocsQuery _ -> Queries.NONE;
      default -> throw new IllegalStateException("the parser built a " + parsed.getClass());
    };
  }

  private static List<Query> clauses(BooleanQuery bool, Occur occur, int depth) {
    var clauses = new ArrayList<Query>();
    for (var clause : bool.clauses()) {
      if (clause.occur() == occur) {
        clauses.add(unwrap(clause.query(), depth + 1));
      }
    }
    return clauses;
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String field) {
    return query.toString();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Embedded embedded && query.equals(embedded.query);
  }

  @Override
  public int hashCode() {
    return query.hashCode();
  }
}
