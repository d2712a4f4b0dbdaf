package quillstone.index.search;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.similarities.Similarity;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Archive;
import quillstone.model.search.LuceneLeaves;
import quillstone.model.search.LuceneRewrite;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;

/**
 * A query made ready to run on any leaf.
 *
 * <p>Invariant: a document's score does not depend on the leaf that it is in, or replicas would
 * break ties differently. So it runs as it is written: Lucene would rewrite it by what a leaf
 * holds.
 */
final class LuceneQuery {
  private final Archive archive;
  private final BooleanSupplier abandoned;
  private final Similarity similarity;
  private final org.apache.lucene.search.Query query;

  LuceneQuery(Archive archive, Query query, Statistics statistics, BooleanSupplier abandoned) {
    this.archive = archive;
    this.abandoned = abandoned;
    this.similarity = new GivenStatistics(archive.mapping(), statistics);
    this.query = LuceneRewrite.toLucene(summedAlike(query), this::leafQuery);
  }

  /** Null if nothing in the leaf matches. */
  @Nullable BulkScorer scorer(Leaf leaf, ScoreMode mode) throws IOException {
    var searcher = new LeafSearcher(leaf);
    searcher.setSimilarity(similarity);
    searcher.setQueryCache(null);
    return searcher.createWeight(query, mode, 1).bulkScorer(leaf.reader().getContext());
  }

  private org.apache.lucene.search.Query leafQuery(Query leaf) {
    return switch (leaf) {
      case Query.Term term -> LuceneLeaves.term(term);
      case Query.Phrase phrase -> LuceneLeaves.phrase(phrase);
      case Query.Terms terms -> constantScore(LuceneLeaves.anyOf(terms));
      case Query.Wildcard wildcard -> constantScore(new BoundedExpansion(wildcard, abandoned));
      // A keyword may have a value for every document, and its doc values need no expansion.
      case Query.TermRange range when SortValues.isKeyword(archive.mapping(), range.field()) ->
          SortedSetDocValuesField.newSlowRangeQuery(
              range.field(),
              BoundedExpansion.bytes(range.from()),
              BoundedExpansion.bytes(range.to()),
              range.fromIncluded(),
              range.toIncluded());
      case Query.TermRange range -> constantScore(new BoundedExpansion(range, abandoned));
      case Query.Range(String field, long min, long max) ->
          SortedNumericDocValuesField.newSlowRangeQuery(field, min, max);
      case Query.Ids(List<String> ids) -> new IdsQuery(ids, archive.shardCount());
      case Query.Exists(String field) -> new FieldExistsQuery(field);
      default -> throw new IllegalArgumentException("not a leaf: " + leaf);
    };
  }

  private static org.apache.lucene.search.Query constantScore(MultiTermQuery query) {
    try {
      return query.rewrite(new IndexSearcher(new MultiReader()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Where a leaf has just enough of the should clauses, Lucene adds them up with the must clauses,
   * and otherwise apart from them. Grouping both makes it round alike everywhere.
   */
  private static Query summedAlike(Query query) {
    return switch (query) {
      case Query.Bool bool -> {
        List<Query> must = summedAlike(bool.must());
        List<Query> should = summedAlike(bool.should());
        int minimum = bool.minimumShouldMatch();
        if (must.isEmpty() || minimum == 0) {
          yield new Query.Bool(must, should, bool.filter(), bool.mustNot(), minimum);
        }
        List<Query> groups =
            List.of(
                new Query.Bool(must, List.of(), List.of(), List.of(), 0),
                new Query.Bool(List.of(), should, List.of(), List.of(), minimum));
        yield new Query.Bool(groups, List.of(), bool.filter(), bool.mustNot(), 0);
      }
      case Query.DisMax(List<Query> clauses, float tieBreaker) ->
          new Query.DisMax(summedAlike(clauses), tieBreaker);
      case Query.Boost(Query inner, float boost) -> new Query.Boost(summedAlike(inner), boost);
      default -> query;
    };
  }

  private static List<Query> summedAlike(List<Query> clauses) {
    return clauses.stream().map(LuceneQuery::summedAlike).toList();
  }

  /** A searcher of one leaf, through which {@link IdsQuery} reaches that leaf's ids. */
  static final class LeafSearcher extends IndexSearcher {
    private final Leaf leaf;

    LeafSearcher(Leaf leaf) {
      super(leaf.reader());
      this.leaf = leaf;
    }

    Leaf leaf() {
      return leaf;
    }
  }
}
