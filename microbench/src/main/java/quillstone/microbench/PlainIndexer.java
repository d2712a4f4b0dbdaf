package quillstone.microbench;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.store.MMapDirectory;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;

/** Writes a shard as one Lucene segment, its best case, with the documents in their order. */
final class PlainIndexer {
  private static final SourceParser PARSER = new SourceParser(Mapping.DEFAULT);

  private PlainIndexer() {}

  /** Builds the shard's index unless an earlier run has, and opens it. */
  static DirectoryReader open(Layout layout, int shard, Path folder) throws IOException {
    var directory = new MMapDirectory(folder.resolve(Integer.toString(shard)));
    // Otherwise page faults would count as searching.
    directory.setPreload(MMapDirectory.ALL_FILES);
    if (!DirectoryReader.indexExists(directory)) {
      var policy = new LogDocMergePolicy();
      policy.setMergeFactor(100);
      var config =
          new IndexWriterConfig(Analyzers.of(Mapping.DEFAULT))
              .setRAMBufferSizeMB(256)
              .setMergePolicy(policy)
              .setMergeScheduler(new SerialMergeScheduler())
              .setCommitOnClose(false);
      try (var writer = new IndexWriter(directory, config)) {
        for (long number : layout.numbersIn(shard).toArray()) {
          writer.addDocument(document(layout.corpus().source(number, 0)));
        }
        writer.forceMerge(1);
        writer.commit();
      }
    }
    return DirectoryReader.open(directory);
  }

  private static Document document(byte[] source) {
    var document = new Document();
    PARSER.parse(
        source,
        new SourceParser.Sink() {
          @Override
          public void text(Mapping.Field field, String value) {
            document.add(
                field.type() == Mapping.Type.TEXT
                    ? new TextField(field.name(), value, Field.Store.NO)
                    : new StringField(field.name(), value, Field.Store.NO));
          }

          @Override
          public void number(Mapping.Field field, long value) {
            document.add(new LongField(field.name(), value, Field.Store.NO));
          }
        });
    return document;
  }
}
