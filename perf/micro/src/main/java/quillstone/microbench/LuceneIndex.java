package quillstone.microbench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.Supplier;
import org.apache.lucene.document.LongField;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.TopDocs;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Answer;
import quillstone.model.search.LuceneLeaves;
import quillstone.model.search.LuceneRewrite;
import quillstone.model.search.Query;
import quillstone.model.search.Task;

/** Lucene at its best: one merged segment with no shards, whose ties need not break by id. */
final class LuceneIndex implements Contender {

  private final int shardCount;
  private final IndexReader reader;
  private final IndexSearcher searcher;

  LuceneIndex(Workload workload) throws IOException {
    shardCount = workload.shards();
    reader = LuceneIndexer.open(workload);
    searcher = new IndexSearcher(reader);
    searcher.setQueryCache(null);
  }

  @Override
  public String name() {
    return "Lucene";
  }

  @Override
  public Supplier<@Nullable Answer> prepare(Task.Rank task, ShardSet shards) {
    return () -> search(task, shards);
  }

  private @Nullable Answer search(Task.Rank task, ShardSet shards) {
    if (shards.size() < shardCount) {
      return null;
    }
    int limit = task.search().limit();
    boolean counts = task.search().countUpTo() > 0;
    try {
      TopDocs top =
          searcher.search(
              LuceneRewrite.toLucene(task.search().query(), LuceneIndex::leaf),
              new TopScoreDocCollectorManager(limit, counts ? Integer.MAX_VALUE : limit));
      return new Answer(
          Arrays.stream(top.scoreDocs).map(hit -> hit.score).toList(),
          counts ? top.totalHits.value() : 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static org.apache.lucene.search.Query leaf(Query query) {
    return switch (query) {
      case Query.Term term -> LuceneLeaves.term(term);
      case Query.Phrase phrase -> LuceneLeaves.phrase(phrase);
      case Query.Wildcard(String field, String pattern) ->
          new PrefixQuery(new Term(field, pattern.substring(0, pattern.length() - 1)));
      case Query.Range(String field, long min, long max) ->
          LongField.newRangeQuery(field, min, max);
      default -> throw new IllegalArgumentException("not in the workload: " + query);
    };
  }
}
