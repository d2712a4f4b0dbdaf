package quillstone.engine.store.disk;

import java.util.function.Supplier;
import quillstone.engine.store.StoredDocument;
import quillstone.model.document.Head;
import quillstone.model.document.Version;

/**
 * One version of one id, in memory or in a file.
 *
 * @param doc a document's number in its source's index, or {@link #TOMBSTONE}
 * @param packedBody reads the body as {@link Bodies#pack} left it, which has {@code packedBytes}
 */
public record StoredVersion(
    VersionKey key,
    Version version,
    int doc,
    byte[] summary,
    int packedBytes,
    Supplier<byte[]> packedBody)
    implements StoredDocument {
  public static final int TOMBSTONE = -1;

  public boolean isDocument() {
    return doc != TOMBSTONE;
  }

  @Override
  public byte[] body() {
    return Bodies.unpack(packedBody.get());
  }

  public Head head() {
    return new Head(key.toKey(), version, isDocument());
  }
}
