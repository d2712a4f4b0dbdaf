package quillstone.index.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.BytesRef;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;

/** Lucene's BM25 on the collection's statistics instead of a leaf's. One search owns it. */
final class GivenStatistics extends Similarity {
  private record Clause(float boost, String field, List<BytesRef> terms) {}

  private final BM25Similarity bm25;

  /** Making a scorer fills a table of 256 lengths, and every leaf asks for the same scorers. */
  private final Map<Clause, SimScorer> scorers = new HashMap<>();

  GivenStatistics(Mapping mapping, Statistics statistics) {
    bm25 =
        new BM25Similarity(mapping.k1(), mapping.b()) {
          @Override
          public Explanation idfExplain(CollectionStatistics field, TermStatistics term) {
            var given = new Query.Term(field.field(), term.term().utf8ToString());
            return Explanation.match(statistics.idf(given), "idf");
          }

          @Override
          protected float avgFieldLength(CollectionStatistics field) {
            return statistics.averageLength(field.field());
          }
        };
  }

  @Override
  public SimScorer scorer(float boost, CollectionStatistics field, TermStatistics... terms) {
    var texts = new ArrayList<BytesRef>(terms.length);
    for (TermStatistics term : terms) {
      texts.add(term.term());
    }
    return scorers.computeIfAbsent(
        new Clause(boost, field.field(), texts), _ -> bm25.scorer(boost, field, terms));
  }
}
