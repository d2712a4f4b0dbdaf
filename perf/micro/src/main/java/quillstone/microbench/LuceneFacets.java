package quillstone.microbench;

import com.carrotsearch.hppc.LongIntHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BytesRef;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Value;

/** Counts keywords and fixed intervals from the doc values of one segment, in one pass. */
final class LuceneFacets {
  private interface Counter {
    void count(int doc) throws IOException;

    FacetCounts finish() throws IOException;
  }

  private LuceneFacets() {}

  static List<FacetCounts> count(IndexSearcher searcher, Query query, List<Facet> facets)
      throws IOException {
    LeafReaderContext leaf = searcher.getLeafContexts().getFirst();
    var counters = new Counter[facets.size()];
    for (int i = 0; i < counters.length; i++) {
      String field = facets.get(i).field();
      counters[i] =
          facets.get(i) instanceof Facet.ByInterval(_, long millis)
              ? new Histogram(
                  DocValues.getSortedNumeric(leaf.reader(), field), millis, new LongIntHashMap())
              : Keywords.of(DocValues.getSortedSet(leaf.reader(), field));
    }
    Weight weight = searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE_NO_SCORES, 1);
    Scorer scorer = weight.scorer(leaf);
    DocIdSetIterator docs = scorer == null ? DocIdSetIterator.empty() : scorer.iterator();
    while (docs.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
      for (Counter counter : counters) {
        counter.count(docs.docID());
      }
    }
    var counts = new ArrayList<FacetCounts>();
    for (Counter counter : counters) {
      counts.add(counter.finish());
    }
    return counts;
  }

  private record Keywords(SortedSetDocValues values, int[] counts) implements Counter {
    static Keywords of(SortedSetDocValues values) {
      return new Keywords(values, new int[(int) values.getValueCount()]);
    }

    @Override
    public void count(int doc) throws IOException {
      for (int i = values.advanceExact(doc) ? values.docValueCount() : 0; i > 0; i--) {
        counts[(int) values.nextOrd()]++;
      }
    }

    @Override
    public FacetCounts finish() throws IOException {
      var buckets =
          new FacetCounts.Builder(false, (int) Arrays.stream(counts).filter(n -> n > 0).count());
      for (int ord = 0; ord < counts.length; ord++) {
        if (counts[ord] > 0) {
          BytesRef key = values.lookupOrd(ord);
          buckets.add(key.bytes, key.offset, key.offset + key.length, counts[ord]);
        }
      }
      return buckets.build();
    }
  }

  /** The hunt's documents have at most one date. */
  private record Histogram(SortedNumericDocValues values, long millis, LongIntHashMap counts)
      implements Counter {
    @Override
    public void count(int doc) throws IOException {
      if (values.advanceExact(doc)) {
        counts.addTo(Math.floorDiv(values.nextValue(), millis) * millis, 1);
      }
    }

    @Override
    public FacetCounts finish() {
      long[] keys = counts.keys().toArray();
      Arrays.sort(keys);
      var buckets = new FacetCounts.Builder(true, keys.length);
      for (long key : keys) {
        buckets.add(FacetCounts.keyOf(new Value.Numeric(key)), counts.get(key));
      }
      return buckets.build();
    }
  }
}
