package quillstone.postings;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.store.ByteBuffersDirectory;
import quillstone.model.document.Change;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;
import quillstone.postings.load.StoredDocuments;
import quillstone.postings.segment.Label;

/** Documents as Lucene's own indexer writes them. */
final class LuceneShards {
  private LuceneShards() {}

  /** A few segments in which some documents also have a dead copy. */
  static List<StoredDocuments> of(Mapping mapping, List<Change> documents, RandomGenerator random)
      throws IOException {
    var stored = new ArrayList<StoredDocuments>();
    for (int from = 0, to; from < documents.size(); from = to) {
      to = random.nextInt(from, documents.size()) + 1;
      var rows = new ArrayList<Change>();
      var live = new ArrayList<Boolean>();
      for (Change change : documents.subList(from, to)) {
        for (int copies = random.nextInt(5) == 0 ? 2 : 1; copies > 0; copies--) {
          rows.add(change);
          live.add(copies == 1);
        }
      }
      stored.add(
          new StoredDocuments(
              index(mapping, rows),
              live::get,
              row -> Label.of(rows.get(row).key(), Node.payload(rows.get(row)))));
    }
    return stored;
  }

  private static LeafReader index(Mapping mapping, List<Change> rows) throws IOException {
    var parser = new SourceParser(mapping);
    var directory = new ByteBuffersDirectory();
    try (var writer = new IndexWriter(directory, new IndexWriterConfig(Analyzers.of(mapping)))) {
      for (Change change : rows) {
        var document = new Document();
        parser.parse(change.body(), sink(document));
        writer.addDocument(document);
      }
    }
    return DirectoryReader.open(directory).leaves().getFirst().reader();
  }

  private static SourceParser.Sink sink(Document document) {
    return new SourceParser.Sink() {
      @Override
      public void text(Mapping.Field field, String value) {
        document.add(
            field.type() == Mapping.Type.TEXT
                ? new TextField(field.name(), value, Field.Store.NO)
                : new StringField(field.name(), value, Field.Store.NO));
      }

      @Override
      public void number(Mapping.Field field, long value) {
        document.add(new SortedNumericDocValuesField(field.name(), value));
      }
    };
  }
}
