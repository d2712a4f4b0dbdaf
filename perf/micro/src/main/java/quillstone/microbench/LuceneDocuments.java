package quillstone.microbench;

import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.TextField;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;

/** Turns sources into Lucene's documents, with doc values for keywords and numbers. */
final class LuceneDocuments {
  private LuceneDocuments() {}

  static Document of(SourceParser parser, byte[] source) {
    var document = new Document();
    parser.parse(
        source,
        new SourceParser.Sink() {
          @Override
          public void text(Mapping.Field field, String value) {
            document.add(
                field.type() == Mapping.Type.TEXT
                    ? new TextField(field.name(), value, Field.Store.NO)
                    : new KeywordField(field.name(), value, Field.Store.NO));
          }

          @Override
          public void number(Mapping.Field field, long value) {
            document.add(new LongField(field.name(), value, Field.Store.NO));
          }
        });
    return document;
  }
}
