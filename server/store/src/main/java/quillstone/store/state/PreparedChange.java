package quillstone.store.state;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quillstone.index.analysis.AnalyzedDocument;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Version;
import quillstone.store.Summary;
import quillstone.store.disk.StoredVersion;
import quillstone.store.disk.VersionKey;

/**
 * A change with its costly work done, so that no lock is held for that.
 *
 * @param document null for a tombstone
 */
public record PreparedChange(
    Key key, Version version, StoredVersion.InHeap content, @Nullable AnalyzedDocument document) {
  public static PreparedChange of(Change change, DocumentAnalyzer analyzer) throws IOException {
    return analyzed(change, change.action() == Action.PUT ? analyzer.analyze(change.body()) : null);
  }

  static PreparedChange analyzed(Change change, @Nullable AnalyzedDocument document)
      throws IOException {
    byte[] summary = document == null ? new byte[0] : Summary.of(change.body());
    return new PreparedChange(
        change.key(), change.version(), new StoredVersion.InHeap(summary, change.body()), document);
  }

  /** A put that hides the id's older versions and can be read by id, but has no terms. */
  static PreparedChange unindexed(Key key, Version version, byte[] body) {
    var content = new StoredVersion.InHeap(new byte[0], body);
    return new PreparedChange(key, version, content, AnalyzedDocument.EMPTY);
  }

  /** The result does not keep the analyzed document in the heap. */
  StoredVersion stored(int doc) {
    return new StoredVersion(VersionKey.of(key), version, doc, content);
  }
}
