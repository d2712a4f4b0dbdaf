package quillstone.microbench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.ConstantScoreScorerSupplier;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TopDocs;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.NumberRange;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.LuceneLeaves;
import quillstone.model.search.LuceneRewrite;
import quillstone.model.search.Query;
import quillstone.model.search.Task;

/** Lucene's queries over our own segment. Ranges use the segment's bitmaps. */
final class LeafReaderIndex implements Contender {
  private final SegmentLeafReader reader;
  private final IndexSearcher searcher;

  LeafReaderIndex(SegmentLeafReader reader) {
    this.reader = reader;
    searcher = new IndexSearcher(reader);
    searcher.setQueryCache(null);
  }

  @Override
  public String name() {
    return "reader";
  }

  @Override
  public Answer search(Task.Rank task, ShardSet shards) {
    int limit = task.search().limit();
    boolean counts = task.search().countUpTo() > 0;
    try {
      TopDocs top =
          searcher.search(
              LuceneRewrite.toLucene(task.search().query(), this::leaf),
              new TopScoreDocCollectorManager(limit, counts ? Integer.MAX_VALUE : limit));
      return new Answer(
          Arrays.stream(top.scoreDocs).map(hit -> hit.score).toList(),
          counts ? top.totalHits.value() : 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private org.apache.lucene.search.Query leaf(Query query) {
    return switch (query) {
      case Query.Term term -> LuceneLeaves.term(term);
      case Query.Phrase phrase -> LuceneLeaves.phrase(phrase);
      case Query.Wildcard(String field, String pattern) ->
          new PrefixQuery(new Term(field, pattern.substring(0, pattern.length() - 1)));
      case Query.Range range -> new RangeQuery(range);
      default -> throw new IllegalArgumentException("not in the workload: " + query);
    };
  }

  private final class RangeQuery extends org.apache.lucene.search.Query {
    private final Query.Range range;

    RangeQuery(Query.Range range) {
      this.range = range;
    }

    @Override
    public Weight createWeight(IndexSearcher unused, ScoreMode mode, float boost) {
      return new ConstantScoreWeight(this, boost) {
        @Override
        public ScorerSupplier scorerSupplier(LeafReaderContext context) {
          int size = reader.maxDoc();
          NumberRange docs = reader.field(range.field()).column().range(range.min(), range.max());
          var window = new DocWindow(0, size);
          if (docs.estimate() > 0) {
            window.addRange(0, size);
            docs.retain(window);
          }
          var bits = new BitSetIterator(new FixedBitSet(window.bits(), size), docs.estimate());
          return ConstantScoreScorerSupplier.fromIterator(bits, score(), mode, size);
        }

        @Override
        public boolean isCacheable(LeafReaderContext context) {
          return false;
        }
      };
    }

    @Override
    public void visit(QueryVisitor visitor) {
      visitor.visitLeaf(this);
    }

    @Override
    public String toString(String field) {
      return range.toString();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof RangeQuery query && range.equals(query.range);
    }

    @Override
    public int hashCode() {
      return range.hashCode();
    }
  }
}
