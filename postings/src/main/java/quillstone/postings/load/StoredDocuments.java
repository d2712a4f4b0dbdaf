package quillstone.postings.load;

import java.io.IOException;
import quillstone.postings.segment.Label;

/** Documents of one shard, numbered from 0. Several threads may use it at once. */
public interface StoredDocuments {
  int size();

  /** Whether the document is live, and was not found among the {@link SavedRows}. */
  boolean isWanted(int document);

  Label label(int document) throws IOException;

  byte[] source(int document) throws IOException;
}
