package quillstone.store;

import quillstone.model.document.Version;

/** What is kept of a document beside its terms. It is readable while its snapshot is open. */
public interface StoredDocument {
  int shard();

  /** In UTF-8. The caller must not change it. */
  byte[] id();

  Version version();

  /** Its short members: see {@link Summary}. */
  byte[] summary();

  /** Reads and unpacks the whole source. */
  byte[] body();

  /** The length of {@link #body}, which takes no reading. */
  int bodyBytes();
}
