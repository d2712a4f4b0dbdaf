package quillstone.microbench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.document.LongField;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import quillstone.bench.workload.TextQuery;
import quillstone.model.search.Fetch;
import quillstone.model.search.LuceneRewrite;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;

/** Plain Lucene: each shard's own top hits on the collection's statistics, with no hit count. */
final class PlainShards {
  private static final List<String> TEXT_FIELDS = List.of("title", "body");

  private final List<LeafReader> shards;
  private final MultiReader whole;
  private final Map<String, Statistics.Field> fields = new HashMap<>();

  PlainShards(List<LeafReader> shards) throws IOException {
    this.shards = shards;
    whole = new MultiReader(shards.toArray(IndexReader[]::new), false);
    for (String field : TEXT_FIELDS) {
      fields.put(
          field, new Statistics.Field(whole.getDocCount(field), whole.getSumTotalTermFreq(field)));
    }
  }

  /** The task that a coordinator would send for the query. */
  Task.Rank task(TextQuery query) {
    var frequencies = new HashMap<Query.Term, Long>();
    query.clauses().stream()
        .flatMap(clause -> clause.words().stream())
        .flatMap(word -> TEXT_FIELDS.stream().map(field -> new Query.Term(field, word.text())))
        .forEach(term -> frequencies.put(term, frequency(term)));
    return new Task.Rank(
        Search.top(LuceneRewrite.of(query.analyzed()), TextQuery.TOP, Fetch.NOTHING),
        new Statistics(fields, frequencies),
        0);
  }

  /** The best scores of the first so many shards. */
  List<Float> topScores(Task.Rank task, int shardCount) {
    var query = LuceneRewrite.toLucene(task.search().query(), PlainShards::leaf);
    int limit = task.search().limit();
    var scores = new ArrayList<Float>();
    try {
      for (LeafReader shard : shards.subList(0, shardCount)) {
        var collector = new TopScoreDocCollectorManager(limit, limit);
        for (ScoreDoc hit : new Searcher(shard, task).search(query, collector).scoreDocs) {
          scores.add(hit.score);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    scores.sort(Comparator.reverseOrder());
    return scores.subList(0, Math.min(limit, scores.size()));
  }

  private long frequency(Query.Term term) {
    try {
      return whole.docFreq(new Term(term.field(), term.text()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static org.apache.lucene.search.Query leaf(Query query) {
    return switch (query) {
      case Query.Term(String field, String text) -> new TermQuery(new Term(field, text));
      case Query.Phrase phrase ->
          new PhraseQuery(phrase.field(), phrase.terms().toArray(String[]::new));
      case Query.Range(String field, long min, long max) ->
          LongField.newRangeQuery(field, min, max);
      default -> throw new IllegalArgumentException("not in the workload: " + query);
    };
  }

  private static final class Searcher extends IndexSearcher {
    private final Statistics statistics;

    Searcher(LeafReader shard, Task.Rank task) {
      super(shard);
      statistics = task.statistics();
      setQueryCache(null);
    }

    @Override
    public CollectionStatistics collectionStatistics(String name) {
      Statistics.Field field = requireNonNull(statistics.fields().get(name));
      long documents = field.documents();
      return new CollectionStatistics(name, documents, documents, field.terms(), documents);
    }

    @Override
    public TermStatistics termStatistics(Term term, int localFrequency, long localTotal) {
      long holders =
          requireNonNull(
              statistics.documentFrequencies().get(new Query.Term(term.field(), term.text())));
      return new TermStatistics(term.bytes(), holders, holders);
    }
  }
}
