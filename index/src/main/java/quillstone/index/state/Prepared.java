package quillstone.index.state;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Bodies;
import quillstone.index.disk.Row;
import quillstone.index.disk.Summary;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.schema.Mapping;
import quillstone.postings.analysis.AnalyzedDocument;
import quillstone.postings.analysis.DocumentAnalyzer;

/**
 * A change with its costly work done, so that the ledger's lock is held only to append it.
 *
 * @param document null for a deletion record
 */
public record Prepared(Key key, Row row, byte[] packedBody, @Nullable AnalyzedDocument document) {
  public static Prepared of(Change change, Mapping mapping, DocumentAnalyzer analyzer)
      throws IOException {
    byte[] packedBody = Bodies.pack(change.body());
    if (change.action() != Action.PUT) {
      return new Prepared(change.key(), Row.deletion(change.version()), packedBody, null);
    }
    AnalyzedDocument document = analyzer.analyze(change.body());
    int[] lengths = new int[mapping.fields().size()];
    for (int field = 0; field < lengths.length; field++) {
      lengths[field] = document.length(mapping.fields().get(field).name());
    }
    var row = new Row(change.version(), true, lengths, Summary.of(change.body()));
    return new Prepared(change.key(), row, packedBody, document);
  }
}
