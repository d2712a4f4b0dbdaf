package quillstone.store.disk;

import quillstone.model.document.Head;
import quillstone.model.document.Version;
import quillstone.store.StoredDocument;

/**
 * One version of one id, in memory or in a file.
 *
 * @param doc a document's number in its source's index, or {@link #TOMBSTONE}
 */
public record StoredVersion(VersionKey key, Version version, int doc, Content content)
    implements StoredDocument {
  public static final int TOMBSTONE = -1;

  /** A version's text, which is read only when it is asked for. */
  public sealed interface Content permits InHeap, VersionTable.InFile {
    byte[] summary();

    /** The source or the receipt. The caller must not change it. */
    byte[] body();

    int bodyBytes();
  }

  public record InHeap(byte[] summary, byte[] body) implements Content {
    @Override
    public int bodyBytes() {
      return body.length;
    }
  }

  public boolean isDocument() {
    return doc != TOMBSTONE;
  }

  @Override
  public int shard() {
    return key.shard();
  }

  @Override
  public byte[] id() {
    return key.id();
  }

  @Override
  public byte[] summary() {
    return content.summary();
  }

  @Override
  public byte[] body() {
    return content.body();
  }

  @Override
  public int bodyBytes() {
    return content.bodyBytes();
  }

  public Head head() {
    return new Head(key.toKey(), version, isDocument());
  }
}
