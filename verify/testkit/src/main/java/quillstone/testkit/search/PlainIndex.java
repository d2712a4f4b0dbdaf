package quillstone.testkit.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field.Store;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.search.WildcardQuery;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;
import quillstone.model.search.LuceneRewrite;
import quillstone.model.search.Query;

/** One ordinary Lucene index in memory, with its own statistics. */
public final class PlainIndex {
  private final List<String> ids = new ArrayList<>();
  private final IndexSearcher searcher;

  public PlainIndex(Mapping mapping, Collection<Change> changes) throws IOException {
    var directory = new ByteBuffersDirectory();
    try (var writer = new IndexWriter(directory, new IndexWriterConfig(Analyzers.of(mapping)))) {
      for (Change change : changes) {
        if (change.action() == Action.PUT) {
          ids.add(change.key().id());
          writer.addDocument(document(mapping, change));
        }
      }
    }
    searcher = new IndexSearcher(DirectoryReader.open(directory));
    searcher.setSimilarity(new BM25Similarity(mapping.k1(), mapping.b()));
  }

  /** The score of every match, by id. */
  public Map<String, Float> scores(Query query) throws IOException {
    var scores = new TreeMap<String, Float>();
    var lucene = LuceneRewrite.toLucene(query, PlainIndex::leaf);
    for (ScoreDoc hit : searcher.search(lucene, ids.size()).scoreDocs) {
      scores.put(ids.get(hit.doc), hit.score);
    }
    return scores;
  }

  private static Document document(Mapping mapping, Change change) {
    var document = new Document();
    document.add(new KeywordField("_id", change.key().id(), Store.NO));
    new SourceParser(mapping)
        .parse(
            change.body(),
            new SourceParser.Sink() {
              @Override
              public void text(Mapping.Field field, String value) {
                document.add(
                    field.type() == Mapping.Type.TEXT
                        ? new TextField(field.name(), value, Store.NO)
                        : new KeywordField(field.name(), value, Store.NO));
              }

              @Override
              public void number(Mapping.Field field, long value) {
                document.add(new LongField(field.name(), value, Store.NO));
              }
            });
    return document;
  }

  private static org.apache.lucene.search.Query leaf(Query query) {
    return switch (query) {
      case Query.Term term -> new TermQuery(new Term(term.field(), term.text()));
      case Query.Phrase phrase -> Phrases.toLucene(phrase);
      case Query.Terms terms -> anyOf(terms.field(), terms.texts());
      case Query.Ids ids -> anyOf("_id", ids.ids());
      case Query.Range range -> LongField.newRangeQuery(range.field(), range.min(), range.max());
      case Query.TermRange range ->
          TermRangeQuery.newStringRange(
              range.field(), range.from(), range.to(), range.fromIncluded(), range.toIncluded());
      case Query.Wildcard like -> new WildcardQuery(new Term(like.field(), like.pattern()));
      case Query.Exists exists -> new FieldExistsQuery(exists.field());
      default -> throw new IllegalArgumentException("not a leaf: " + query);
    };
  }

  private static TermInSetQuery anyOf(String field, List<String> texts) {
    return new TermInSetQuery(field, texts.stream().map(BytesRef::new).toList());
  }
}
