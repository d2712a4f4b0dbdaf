package quillstone.model.search;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.QueryVisitor;

/**
 * Lucene flattens nested clauses and merges repeated ones before it searches, which can move a
 * score's last bits. Every parsed query is rewritten here first, so that all rankers score the same
 * form.
 */
public final class LuceneRewrite {
  private static final IndexSearcher NO_DOCUMENTS = noDocuments();

  private LuceneRewrite() {}

  /** A query that matches the same documents, in the shape that Lucene would search. */
  public static Query of(Query query) {
    Query plain = PlainRewrite.of(query);
    return plain == null ? byLucene(query) : plain;
  }

  static Query byLucene(Query query) {
    try {
      return fromLucene(NO_DOCUMENTS.rewrite(toLucene(query, Leaf::new)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The query as a clause for one of Lucene's parsers, which {@link #fromLucene} gives back. They
   * look only at the clauses of a Boolean query, so all else is left as it is, in a leaf.
   */
  public static org.apache.lucene.search.Query embed(Query query) {
    return query instanceof Query.Bool bool ? join(bool, Leaf::new) : new Leaf(query);
  }

  /** The query's structure as Lucene's, around the leaves that the function builds. */
  public static org.apache.lucene.search.Query toLucene(
      Query query, Function<Query, org.apache.lucene.search.Query> leaves) {
    return switch (query) {
      case Query.Bool bool -> join(bool, clause -> toLucene(clause, leaves));
      case Query.DisMax(List<Query> clauses, float tieBreaker) ->
          new DisjunctionMaxQuery(
              clauses.stream().map(clause -> toLucene(clause, leaves)).toList(), tieBreaker);
      case Query.Boost(Query inner, float boost) -> new BoostQuery(toLucene(inner, leaves), boost);
      case Query.ConstantScore(Query inner) -> new ConstantScoreQuery(toLucene(inner, leaves));
      case Query.MatchAll _ -> MatchAllDocsQuery.INSTANCE;
      case Query.MatchNone _ -> MatchNoDocsQuery.INSTANCE;
      default -> leaves.apply(query);
    };
  }

  private static BooleanQuery join(
      Query.Bool bool, Function<Query, org.apache.lucene.search.Query> convert) {
    var builder = new BooleanQuery.Builder();
    bool.must().forEach(clause -> builder.add(convert.apply(clause), Occur.MUST));
    bool.should().forEach(clause -> builder.add(convert.apply(clause), Occur.SHOULD));
    bool.filter().forEach(clause -> builder.add(convert.apply(clause), Occur.FILTER));
    bool.mustNot().forEach(clause -> builder.add(convert.apply(clause), Occur.MUST_NOT));
    return builder.setMinimumNumberShouldMatch(bool.minimumShouldMatch()).build();
  }

  /** The reverse of {@link #embed}, for any structure that is built of embedded queries. */
  public static Query fromLucene(org.apache.lucene.search.Query query) {
    return switch (query) {
      case BooleanQuery bool ->
          new Query.Bool(
              fromLucene(bool.getClauses(Occur.MUST)),
              fromLucene(bool.getClauses(Occur.SHOULD)),
              fromLucene(bool.getClauses(Occur.FILTER)),
              fromLucene(bool.getClauses(Occur.MUST_NOT)),
              bool.getMinimumNumberShouldMatch());
      case DisjunctionMaxQuery disMax ->
          new Query.DisMax(fromLucene(disMax.getDisjuncts()), disMax.getTieBreakerMultiplier());
      case BoostQuery boost -> new Query.Boost(fromLucene(boost.getQuery()), boost.getBoost());
      case ConstantScoreQuery constant -> new Query.ConstantScore(fromLucene(constant.getQuery()));
      case MatchAllDocsQuery _ -> new Query.MatchAll();
      case MatchNoDocsQuery _ -> new Query.MatchNone();
      case Leaf leaf -> leaf.query;
      default -> throw new IllegalStateException("Lucene rewrote a query to " + query.getClass());
    };
  }

  private static List<Query> fromLucene(Collection<org.apache.lucene.search.Query> clauses) {
    if (clauses.isEmpty()) {
      return List.of();
    }
    var queries = new ArrayList<Query>(clauses.size());
    for (org.apache.lucene.search.Query clause : clauses) {
      queries.add(fromLucene(clause));
    }
    return queries;
  }

  private static IndexSearcher noDocuments() {
    try {
      return new IndexSearcher(new MultiReader());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A query that Lucene can compare but not look into. */
  private static final class Leaf extends org.apache.lucene.search.Query {
    private final Query query;

    Leaf(Query query) {
      this.query = query;
    }

    @Override
    public String toString(String field) {
      return query.toString();
    }

    @Override
    public void visit(QueryVisitor visitor) {
      visitor.visitLeaf(this);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Leaf leaf && query.equals(leaf.query);
    }

    @Override
    public int hashCode() {
      return query.hashCode();
    }
  }
}
