package quillstone.index.search;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreScorerSupplier;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.RoaringDocIdSet;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Key;

/** The documents with these ids. Ids are not Lucene terms: each leaf finds them in its rows. */
final class IdsQuery extends Query {
  private final Map<Integer, List<Key>> keysByShard;

  IdsQuery(List<String> ids, int shardCount) {
    keysByShard =
        ids.stream().distinct().map(id -> Key.of(id, shardCount)).collect(groupingBy(Key::shard));
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) {
    Leaf leaf = ((LuceneQuery.LeafSearcher) searcher).leaf();
    return new ConstantScoreWeight(this, boost) {
      @Override
      public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext context) throws IOException {
        int[] documents = leaf.documents(keysByShard);
        if (documents.length == 0) {
          return null;
        }
        int maxDoc = context.reader().maxDoc();
        var set = new RoaringDocIdSet.Builder(maxDoc);
        for (int document : documents) {
          set.add(document);
        }
        return ConstantScoreScorerSupplier.fromIterator(
            set.build().iterator(), score(), mode, maxDoc);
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
    return "ids" + keysByShard.values();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof IdsQuery query && keysByShard.equals(query.keysByShard);
  }

  @Override
  public int hashCode() {
    return keysByShard.hashCode();
  }
}
