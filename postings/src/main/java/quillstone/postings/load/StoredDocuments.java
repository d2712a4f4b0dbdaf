package quillstone.postings.load;

import java.io.IOException;
import java.util.function.IntPredicate;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.BytesRef;

/**
 * One Lucene segment of one shard. Several threads may use it at once.
 *
 * @param reader has positions for text, terms for keywords and sorted-numeric values for numbers
 * @param live which documents count. The reader's own deletions are ignored.
 */
public record StoredDocuments(int shard, LeafReader reader, IntPredicate live, Ids ids) {
  /** Gives a document's id in UTF-8. */
  public interface Ids {
    BytesRef of(int document) throws IOException;
  }
}
