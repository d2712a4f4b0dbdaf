package quillstone.microbench;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LongField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.CollectorManager;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.search.SortedSetSortField;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.search.TopDocs;
import org.apache.lucene.search.TopFieldCollectorManager;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.search.WildcardQuery;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.BytesRef;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.LuceneLeaves;
import quillstone.model.search.LuceneRewrite;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/**
 * One merged Lucene segment of the live documents, with doc values and no query cache. They are in
 * order of id, so that Lucene breaks ties as we do, at no cost.
 */
final class HuntReference implements Closeable {
  private static final SourceParser PARSER = new SourceParser(HuntCorpus.MAPPING);

  private final DirectoryReader reader;
  private final LeafReader segment;
  private final IndexSearcher searcher;

  /** Builds the index unless an earlier run has. */
  HuntReference(HuntCorpus corpus, Path folder) throws IOException {
    var directory = new MMapDirectory(folder);
    directory.setPreload(MMapDirectory.ALL_FILES);
    if (!DirectoryReader.indexExists(directory)) {
      var config =
          new IndexWriterConfig(Analyzers.of(HuntCorpus.MAPPING))
              .setRAMBufferSizeMB(256)
              .setMergePolicy(new LogDocMergePolicy())
              .setCommitOnClose(false);
      try (var writer = new IndexWriter(directory, config)) {
        for (int number = 0; number < corpus.size(); number++) {
          if (corpus.isLive(number)) {
            writer.addDocument(document(HuntCorpus.id(number), corpus.source(number)));
          }
        }
        writer.forceMerge(1);
        writer.commit();
      }
    }
    reader = DirectoryReader.open(directory);
    segment = reader.leaves().getFirst().reader();
    searcher = new IndexSearcher(reader);
    searcher.setQueryCache(null);
  }

  /** The body's words that are only letters, the commonest first. */
  List<String> vocabulary() throws IOException {
    var words = new ArrayList<Map.Entry<String, Integer>>();
    TermsEnum terms = segment.terms("body").iterator();
    for (BytesRef term = terms.next(); term != null; term = terms.next()) {
      words.add(Map.entry(term.utf8ToString(), terms.docFreq()));
    }
    return words.stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(Map.Entry::getKey)
        .filter(word -> word.chars().allMatch(letter -> letter >= 'a' && letter <= 'z'))
        .toList();
  }

  HuntAnswer search(Search search) throws IOException {
    var query = LuceneRewrite.toLucene(search.query(), HuntReference::leaf);
    if (search.limit() == 0) {
      List<FacetCounts> facets = LuceneFacets.count(searcher, query, search.facets());
      long total = search.countUpTo() > 0 ? searcher.count(query) : 0;
      return new HuntAnswer(List.of(), List.of(), total, facets);
    }
    SortedSetDocValues allIds = DocValues.getSortedSet(segment, SortKey.ID);
    TopDocs top = searcher.search(query, collector(search, allIds));
    var ids = new ArrayList<String>();
    var scores = new ArrayList<Float>();
    for (ScoreDoc hit : top.scoreDocs) {
      ids.add(allIds.lookupOrd(hit.doc).utf8ToString());
      if (search.sort().isEmpty()) {
        scores.add(hit.score);
      }
    }
    return new HuntAnswer(
        ids, scores, search.countUpTo() > 0 ? top.totalHits.value() : 0, List.of());
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private static CollectorManager<?, ? extends TopDocs> collector(
      Search search, SortedSetDocValues ids) throws IOException {
    int limit = search.limit();
    int counted = search.countUpTo() > 0 ? Integer.MAX_VALUE : limit;
    List<Value> after = search.after();
    List<SortKey> keys = search.sort();
    int lastDoc =
        after == null
            ? 0
            : (int) ids.lookupTerm(new BytesRef(((Value.Text) after.getLast()).value()));
    if (keys.isEmpty()
        || (keys.getFirst().field().equals(SortKey.SCORE)
            && keys.getLast().field().equals(SortKey.ID))) {
      ScoreDoc last =
          after == null ? null : new ScoreDoc(lastDoc, ((Value.Score) after.getFirst()).value());
      return new TopScoreDocCollectorManager(limit, last, counted);
    }
    if (after == null) {
      return new TopFieldCollectorManager(sort(keys), limit, counted);
    }
    long date = after.getFirst() instanceof Value.Numeric(long value) ? value : Long.MIN_VALUE;
    var last = new FieldDoc(lastDoc, Float.NaN, new Object[] {date});
    return new TopFieldCollectorManager(sort(keys.subList(0, 1)), limit, last, counted);
  }

  private static Sort sort(List<SortKey> keys) {
    return new Sort(keys.stream().map(HuntReference::sortField).toArray(SortField[]::new));
  }

  private static SortField sortField(SortKey key) {
    if (key.field().equals(SortKey.SCORE)) {
      return SortField.FIELD_SCORE;
    }
    boolean down = key.descending();
    Mapping.Field field = HuntCorpus.MAPPING.field(key.field());
    if (field == null || field.type().isTextual()) {
      return new SortedSetSortField(
          key.field(),
          down,
          down ? SortedSetSelector.Type.MAX : SortedSetSelector.Type.MIN,
          down ? SortField.STRING_FIRST : SortField.STRING_LAST);
    }
    return new SortedNumericSortField(
        key.field(),
        SortField.Type.LONG,
        down,
        down ? SortedNumericSelector.Type.MAX : SortedNumericSelector.Type.MIN,
        down ? Long.MIN_VALUE : Long.MAX_VALUE);
  }

  private static org.apache.lucene.search.Query leaf(Query query) {
    return switch (query) {
      case Query.Term term -> LuceneLeaves.term(term);
      case Query.Phrase phrase -> LuceneLeaves.phrase(phrase);
      case Query.Terms terms -> LuceneLeaves.anyOf(terms);
      case Query.Ids ids -> LuceneLeaves.anyOf(new Query.Terms(SortKey.ID, ids.ids()));
      case Query.Exists exists -> new FieldExistsQuery(exists.field());
      case Query.Wildcard(String field, String pattern) ->
          pattern.matches("[^*?\\\\]+\\*")
              ? new PrefixQuery(new Term(field, pattern.substring(0, pattern.length() - 1)))
              : new WildcardQuery(new Term(field, pattern));
      case Query.Range(String field, long min, long max) ->
          LongField.newRangeQuery(field, min, max);
      case Query.Ranges(String field, List<Long> mins, List<Long> maxes) when mins.equals(maxes) ->
          LongField.newSetQuery(field, mins.stream().mapToLong(Long::longValue).toArray());
      case Query.TermRange range ->
          TermRangeQuery.newStringRange(
              range.field(), range.from(), range.to(), range.fromIncluded(), range.toIncluded());
      default -> throw new IllegalArgumentException("not a leaf: " + query);
    };
  }

  private static Document document(String id, byte[] source) {
    Document document = LuceneDocuments.of(PARSER, source);
    document.add(new KeywordField(SortKey.ID, id, Field.Store.NO));
    return document;
  }
}
